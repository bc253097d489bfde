package main

func init() {
	faults = append(faults, []fault{
		{name: "split: missing the batch that is being committed", scenario: "TestSplitJustAfterASpanDelete", takesPeers: true, edits: []edit{
			{"kv/replica/split.go", "r.env.Host.AwaitCommits()", ""},
		}},
		{name: "split: removing a replica that owes a half", unit: "TestRemovalWaitsForASplitToBeAppliedAgain", takesPeers: true, edits: []edit{
			{"kv/replica/replica.go", "if !r.MayOweAHalf(by) {", "if true {"},
		}},
		{name: "split: a restart does not know that it was committed", unit: "TestRemovalWaitsForASplitToBeAppliedAgain", takesPeers: true, edits: []edit{
			{"kv/replica/split.go", "r.group.Log().SaveCommit()", ""},
		}},
		{name: "split: starting a half that has been removed", unit: "TestHalfThatHasComeAndGoneStaysGone", takesPeers: true, edits: []edit{
			{"kv/replica/split.go", "; by != nil {", "; false {"},
		}},
	}...)
}
