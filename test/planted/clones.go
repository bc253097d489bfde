package main

const successionFile = "replication/lease/succession.go"

func init() {
	faults = append(faults, []fault{
		// The rule that Ebb once had.
		{name: "clone: whichever life spoke last is heeded", scenario: "TestOriginalOfACloneMakesNoSecondMajority", edits: anyLife},
		{name: "clone: an echo from the original confirms a read", scenario: "TestOriginalOfACloneConfirmsNoRead", edits: anyLife},
		{name: "clone: the old rule, in random storms", edits: anyLife},

		{name: "clone: a restart forgets the order of lives", scenario: "TestRestartedNeighbourStillRefusesTheOriginal", edits: []edit{
			{"kv/store.keepSuccession", "s.log.SetLife(l.Node, l.ID)", ""},
		}},
		{name: "clone: reclaiming the log forgets it", unit: "TestLivesOutlastTheirSegments", edits: []edit{
			{"storage/raftlog.Reclaim", "l.SetLife(node, life)", "_, _ = node, life"},
		}},
		{name: "clone: a recall is answered before the life is on disk", scenario: "TestCloneWaitsUntilItIsOnRecord", edits: []edit{
			{"kv/store.hear", "m.Kind == pb.RangeMessage_RECALL && ", "false && "},
		}},
		{name: "clone: a change of members names no life", scenario: "TestNewVoterRefusesTheOriginalOfAClone", edits: []edit{
			{"kv/replica.logMembers", "mv.r.group.WithLives(members)", "members"},
		}},
		{name: "clone: a new voter is not told", unit: "TestChangeOfMembersPassesTheHighestLivesOn", edits: []edit{
			{"replication/consensus.SetRange", "\tg.hearLives(desc)", ""},
		}},
		{name: "clone: a voter that leaves does not tell", unit: "TestAcknowledgementOfAChangeCountsOnceItsLivesAreOnDisk", edits: []edit{
			{"replication/consensus.send", "len(g.unapplied()) > 0", "false"},
		}},
		{name: "restart: a token from a reverted life", unit: "TestNoTokenFromALifeThatWasReverted", edits: []edit{
			{recallFile, "a.previousTurn > token.Turn", "false"},
		}},
	}...)
}

var anyLife = []edit{
	{successionFile, " && boot >= t.lives.highest[p.Node] && t.lives.rival == 0", ""},
	{successionFile, "boot >= s.highest[p.Node] && s.rival == 0", "boot == p.boot || t.now-p.heard > Interval"},
	{successionFile, "life > max(t.boot, s.rival)", "false"},
	{successionFile, "h.Highest > t.boot && h.HighestRuns", "false"},
}
