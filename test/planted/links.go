package main

func init() {
	faults = append(faults, []fault{
		{name: "a repair stays with a leader that cannot reach the new member", scenario: "TestRepairGoesRoundACutLink", edits: []edit{
			{"cluster/placement.remedy", " || s.unmet)", ")"},
		}},
		{name: "a relay passes on the copy of a try that it refused", unit: "TestARelayDoesNotPassOnTheCopyOfATryThatItRefused", edits: []edit{
			{"kv/route.Relay", "err := r.Admit(req); err != nil", "$0 && false"},
		}},
		{name: "news of a dead node is not heard", unit: "TestRangesOfALostNodeAreFoundWithoutProbes", edits: []edit{
			{"kv/route.hearNews", "l.reported.Store(true)", ""},
		}},
		{name: "news of a dead node outweighs its own answers", unit: "TestWrongNewsCostsOneTry", edits: []edit{
			{"kv/route.isDown", "> trustFor", "> 0"},
		}},
		{name: "a node that the news calls dead is never tried", unit: "TestALeaderThatAllTheNewsCallsDownIsStillFound", edits: []edit{
			{"kv/route.next", "last = cmp.Or(last, node)", "last = cmp.Or(last, 0)"},
		}},
		{name: "a node that the news calls dead is still sought", unit: "TestANodeInTheNewsIsNotSought", edits: []edit{
			{"kv/route.hearNews", " && !slices.Contains(resp.Silent, leader)", ""},
		}},
		{name: "an unanswered try casts no doubt on a leader", unit: "TestCallsThatEndWithTheirFirstTryFindANewLeader", edits: []edit{
			{"kv/route.awaitsProbe", " || t.doubted.Load() == node", ""},
		}},
		{name: "a turn in an outage asks only about its own range", unit: "TestRangeThatReturnsAloneIsFoundPromptly", edits: []edit{
			{"kv/route.awaitTurn", "c.nameOthers(o.ranges[:min(len(o.ranges), kinds.MostOthers)])", "c.nameOthers(o.ranges[:min(0, kinds.MostOthers)])"},
		}},
		{name: "a follower says that it leads another range", scenario: "TestProbeIsToldOfAnotherRangesLeader", edits: []edit{
			{"kv/store.LeadsAny", "_, leased = r.Group().Lease()", "leased = true"},
		}},
	}...)
}
