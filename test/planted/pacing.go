package main

func init() {
	const limit = "cluster/rewind/time_limit.go"
	faults = append(faults, []fault{
		{name: "pacing: one connection is served between long turns", unit: "TestLongTurnsDoNotKeepNodesWaitingInLine", edits: []edit{
			{"transport/socket/worker_linux.go", "w.catchUp(&w.urgentReads)", "w.serve(&w.urgentReads)"},
		}},
		{name: "pacing: an overdue fence ignores its extension", unit: "TestSlowFencingCommitsInItsFirstAttempt", edits: []edit{
			{limit, "job.FencingUntil = deadline()", "_ = deadline"},
		}},
		{name: "pacing: a trickle of answers extends an attempt for ever", unit: "TestExtendedAttemptStillEnds", edits: []edit{
			{limit, "now < l.latest && ", ""},
		}},
		{name: "pacing: the ranges that a slice missed are forgotten", unit: "TestSlowFencingCommitsInItsFirstAttempt", edits: []edit{
			{limit, "err != nil || late.err == nil", "true"},
		}},
		{name: "pacing: a dead node's ranges are asked one by one", unit: "TestManyRangesFindTheirNewLeadersTogether", edits: []edit{
			{"kv/route/wide.go", "left-search.misplaced >= many", "false"},
		}},
		{name: "pacing: a wide rewind outpaces a node", unit: "TestNodeThatIsBehindWithAWideRewindKeepsItsLeases", edits: []edit{
			{"kv/store/neighbours.go", "s.health.pace.excuse(s.now())", ""},
		}},
	}...)
}
