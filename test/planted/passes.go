package main

func init() {
	faults = append(faults, []fault{
		{name: "collection trusts chunks that have been dropped", unit: "TestCollectionFollowsTheIndexOnlyWhereThatIsWhole", edits: []edit{
			{"storage/mvcc.listable", "s.After >= v.ChangeIndex.kept && ", ""},
		}},
		{name: "a step goes on with a merge that has passed its keys", unit: "TestSettlingLoadsTheIndexOnceAndSurvivesOtherPasses", edits: []edit{
			{"storage/mvcc.resumePass", " && bytes.Equal(p.from, w.From)", ""},
		}},
		{name: "a blob file takes no room for its end", unit: "TestDiskMayEndAnywhereInABlobFile", edits: []edit{
			{"storage/mvcc.reserve", "bytes+blobTailBytes", "bytes"},
		}},
		{name: "a moved replica's large values stay", unit: "TestSpaceOfARemovedReplicasLargeValuesComesBack", edits: []edit{
			{"storage/mvcc.reclaim", "m.BlobFiles.LiveCount > 0", "false"},
		}},
	}...)
}
