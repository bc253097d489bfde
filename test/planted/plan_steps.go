package main

func init() {
	faults = append(faults, []fault{
		{name: "steps: a failed page is not asked for again", unit: "TestNoSetbackCostsThePlan", unitIn: "cluster/rewind", edits: []edit{
			{"cluster/repair.repeats", "stepOf(ctx) != nil", "false"},
		}},
		{name: "steps: a key that goes back to its base is sent without it", unit: "TestAnUndoReadsTheBaseThatItGoesBackTo", unitIn: "cluster/repair", edits: []edit{
			{"storage/query.isBaseless", "stays || !mayGo", "stays || !mayGo || true"},
		}},
		{name: "steps: each range is told its pieces by itself", unit: "TestStagingCostsOneRequestForEachNode", unitIn: "harness/sim", edits: []edit{
			{"cluster/repair.newCourier", "p.env.Policy != nil &&", "false &&"},
		}},
		{name: "steps: a page takes large values without room", unit: "TestPassesShareTheRoomForLargeValues", edits: []edit{
			{"storage/mvcc/large_values.go", "all > v.most &&", "false &&"},
		}},
		{name: "steps: a small node reads a large undo from the versions", unit: "TestASmallNodeReadsALargeUndoFromTheIndex", unitIn: "cluster/repair", edits: []edit{
			{"storage/mvcc/change_index_chains.go", "; !w.FewBases {", "; true {"},
		}},
	}...)
}
