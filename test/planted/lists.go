package main

func init() {
	const survives = "TestListedRewindSurvivesSplitsAndItsCoordinator"
	faults = append(faults, []fault{
		{name: "lists: a marker covers the keys between the listed ones", scenario: survives, edits: []edit{
			{"storage/mvcc.covered", "!m.Rule.GetListed() ||", "true ||"},
		}},
		{name: "lists: a range's pieces are numbered alike", scenario: survives, edits: []edit{
			{"cluster/rewind.stagePiece", "index<<32 | uint64(from)", "index & 0"},
		}},
		{name: "lists: a new coordinator does not pass the keys on", scenario: survives, edits: []edit{
			{"cluster/rewind.workOut", "c.job.List != nil &&", "c.job.List != nil && attempt == 1 &&"},
		}},
		{name: "lists: a span delete is switched in keys that are not listed", scenario: "TestListedRewindCutsASpanDelete", edits: []edit{
			{"storage/mvcc.coveredBy", "!m.Rule.GetListed() ||", "true ||"},
		}},
	}...)
}
