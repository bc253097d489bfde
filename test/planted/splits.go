package main

func init() {
	faults = append(faults, []fault{
		{name: "split: missing the batch that is being committed", scenario: "TestSplitJustAfterASpanDelete", takesPeers: true, edits: []edit{
			{"kv/replica.applySplit", "r.env.Host.AwaitCommits()", ""},
		}},
		{name: "split: a restart forgets the span deletes that are left to divide", unit: "TestDivisionEndsWithEveryRecordInEveryHalf", takesPeers: true, edits: []edit{
			{"kv/replica.Load", "if s.dividingWith != nil {", "if false {"},
		}},
		{name: "split: reading span deletes that have yet to arrive", scenario: "TestSplitOfManySpanDeletes", takesPeers: true, edits: []edit{
			{"storage/mvcc.eachRecord", "if r.view.Dividing {", "if false {"},
		}},
		{name: "split: a snapshot without the span deletes that have yet to arrive", scenario: "TestSnapshotJustAfterASplitOfManySpanDeletes", takesPeers: true, edits: []edit{
			{"kv/store.sendSnapshot", "s.loop.shared.Dividing(desc.Id)", "false"},
		}},
		{name: "split: removing a replica that owes a half", unit: "TestRemovalWaitsForASplitToBeAppliedAgain", takesPeers: true, edits: []edit{
			{"kv/replica.Remove", "keys.Encloses(by.Span, r.desc.Span)", "true"},
		}},
		{name: "split: a restart does not know that it was committed", unit: "TestRemovalWaitsForASplitToBeAppliedAgain", takesPeers: true, edits: []edit{
			{"kv/replica.applySplit", "r.group.Log().SaveCommit()", ""},
		}},
		{name: "split: starting a half that has been removed", unit: "TestHalfThatHasComeAndGoneStaysGone", takesPeers: true, edits: []edit{
			{"kv/replica.applySplit", "; by != nil {", "; false {"},
		}},
	}...)
}
