package main

// Faults in choosing the node that plans a repair, in letting slow nodes rest, and in asking twice for late pages.
func init() {
	const jobs, slow = "cluster/placement/jobs.go", "replication/slow/slow.go"
	faults = append(faults, []fault{
		{name: "places: a client does not ask for a planner", scenario: "TestSeparateClientsFreezePreviewAndRewindOnTheIdlestNode", edits: []edit{
			{"cluster/node/lookup.go", "known.Policy.Allows(pb.GateJobPlaces)", "false"},
		}},
		{name: "places: the meta leader takes a job over", scenario: "TestTakeoverGoesToTheIdlestNodeButTheMetaLeader", edits: []edit{
			{"cluster/rewind.replaceQuiet", "j.cfg.Places != nil", "false"},
		}},
		{name: "places: a job moves for a short spell", scenario: "TestJobLeavesAStarvedNodeOnlyOnceStayingHasCostAsMuch", edits: []edit{
			{jobs, "max(leastStarved, p.worked/2)", "leastStarved"},
		}},
		{name: "places: a preview stays on a starved node", scenario: "TestPreviewLeavesAStarvedNode", edits: []edit{
			{jobs, "starved >= max(leastStarved, p.worked/2)", "starved < 0"},
		}},
		{name: "places: a node of a large cluster does not rest", unit: "TestNodeOfALargeClusterRests", edits: []edit{
			{slow, "now-j.unwell >= j.rest || j.crowded()", "true"},
		}},
		{name: "places: withheld CPU excuses no stall", unit: "TestStallsThatWithheldCPUExplainsMustLastInALargeCluster", edits: []edit{
			{slow, "j.mayBeWithheld(m, usual-limit)", "false"},
		}},
		{name: "places: no late page is asked for again", unit: "TestAReadingDoesNotWaitForSlowLeaders", edits: []edit{
			{"kv/route/hedge.go", "p.admits(r.rt.Mono() - began)", "false"},
		}},
	}...)
}
