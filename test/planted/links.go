package main

func init() {
	faults = append(faults, []fault{
		{name: "a repair stays with a leader that cannot reach the new member", scenario: "TestRepairGoesRoundACutLink", edits: []edit{
			{"cluster/placement.remedy", " || s.unmet)", ")"},
		}},
		{name: "a relay passes on the copy of a try that it refused", unit: "TestARelayDoesNotPassOnTheCopyOfATryThatItRefused", edits: []edit{
			{"kv/route.Relay", "err := r.Admit(req); err != nil", "$0 && false"},
		}},
	}...)
}
