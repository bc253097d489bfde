package main

func init() {
	faults = append(faults, []fault{
		{name: "steps: a failed page is not asked for again", unit: "TestNoSetbackCostsThePlan", unitIn: "cluster/rewind", edits: []edit{
			{"cluster/repair.repeats", "stepOf(ctx) != nil", "false"},
		}},
		{name: "steps: a key that goes back to its base is sent without it", unit: "TestAnUndoReadsTheBaseThatItGoesBackTo", unitIn: "cluster/repair", edits: []edit{
			{"storage/query.isBaseless", "stays || !mayGo", "stays || !mayGo || true"},
		}},
	}...)
}
