package main

const recallFile = "replication/consensus/recall.go"

func init() {
	faults = append(faults, []fault{
		{name: "restart: voting from an old disk", scenario: "TestOldDiskDoesNotVote", edits: []edit{
			{"replication/consensus/group.go", "member.Born == env.Leases.Life()", "true"},
		}},
		{name: "restart: asking only whoever is up", scenario: "TestOldDiskDoesNotVote", edits: []edit{
			{recallFile, "len(g.unheard()) == 0)", "len(r.answers) > 0)"},
		}},
		{name: "restart: leaving a learner's log out of the floor", edits: []edit{
			{recallFile, "if floor.before(a.last) {", "if floor.before(a.last) && !a.descriptors[0].Member(a.node).GetLearner() {"},
		}},
		{name: "restart: asking half of four members", scenario: "TestOldDiskAfterAWriteThatTheOldMembersCommitted", edits: []edit{
			{recallFile, "len(g.unheard()) == 0)", "len(g.unheard()) == 0 || len(r.answers) >= 2)"},
		}},
	}...)
}
