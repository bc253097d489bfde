package main

func init() {
	faults = append(faults, []fault{
		{name: "a wide read trusts its first survey", scenario: "TestAWideReadNoticesAWriteToAnIdleRange", edits: []edit{
			{"kv/txn/wide_instant.go", "len(keys.Subtract(p.spans, held)) > 0", "false"},
		}},
		{name: "a head may outgrow the keys that were held", scenario: "TestAHeadThatMovesIsHeldAgain", edits: []edit{
			{"kv/route/head.go", "len(keys.Subtract(beyond, rest)) == 0", "true"},
		}},
	}...)
}
