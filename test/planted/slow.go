package main

func init() {
	const file = "replication/slow/slow.go"
	faults = append(faults, []fault{
		{name: "slow: a slow node keeps its leaderships", scenario: "TestSlowNodeGivesUpItsLeaderships", edits: []edit{
			{"kv/store.checkHealth", `why != "" {`, "false {"},
		}},
		{name: "slow: its handovers get no more time", scenario: "TestSlowNodeGivesUpItsLeaderships", edits: []edit{
			{"kv/replica.advanceHandover", "limit = reluctantLimit", "_ = reluctantLimit"},
		}},
		{name: "slow: it holds writers off for a current read", scenario: "TestReadsAtASlowNodeDoNotSlowWrites", edits: []edit{
			{"cluster/node.instant", "m.store.Ailing()", "false"},
		}},
		{name: "slow: a queue of rewinds waits for younger writes", scenario: "TestQueueOfRewindsWaitsForNoYoungerWrite", edits: []edit{
			{"cluster/rewind.arm", ", Requested: c.job.Requested", ""},
		}},
		{name: "slow: a node judges itself without its neighbours", scenario: "TestEvenlySlowClusterKeepsItsLeaders", edits: []edit{
			{file, " + ratio*others", ""},
		}},
		{name: "slow: stalls that recur count for no more than one outage", unit: "TestLossyNodeStandsOutAmongBusyOnes", edits: []edit{
			{"replication/slow/link.go", "max(mostStalled, sorted[len(s)-3])", "mostStalled"},
		}},
		{name: "slow: a load makes each node slow in turn", unit: "TestLoadThatIsPassedOnMakesOneNodeSlowAtATime", edits: []edit{
			{file, " && !j.mayBeInherited(m, now)", ""},
		}},
	}...)
}
