package main

const successionFile = "replication/lease/succession.go"

func init() {
	faults = append(faults, []fault{
		// The rule that Ebb once had.
		{name: "clone: whichever incarnation spoke last is heeded", scenario: "TestOriginalOfACloneMakesNoSecondMajority", edits: anyIncarnation},
		{name: "clone: an echo from the original confirms a read", scenario: "TestOriginalOfACloneConfirmsNoRead", edits: anyIncarnation},
		{name: "clone: the old rule, in random storms", edits: anyIncarnation},

		{name: "clone: a restart forgets the order of incarnations", scenario: "TestRestartedNeighbourStillRefusesTheOriginal", edits: []edit{
			{"kv/store.keepSuccession", "s.log.SetIncarnation(l.Node, l.ID)", ""},
		}},
		{name: "clone: reclaiming the log forgets it", unit: "TestIncarnationsOutlastTheirSegments", edits: []edit{
			{"storage/raftlog.Reclaim", "l.SetIncarnation(node, incarnation)", "_, _ = node, incarnation"},
		}},
		{name: "clone: a resync is answered before the incarnation is on disk", scenario: "TestCloneWaitsUntilItIsOnRecord", edits: []edit{
			{"kv/store.hear", "m.Kind == pb.RangeMessage_RESYNC && ", "false && "},
		}},
		{name: "clone: a change of members names no incarnation", scenario: "TestNewVoterRefusesTheOriginalOfAClone", edits: []edit{
			{"kv/replica.logMembers", "mv.r.group.WithIncarnations(members)", "members"},
		}},
		{name: "clone: a new voter is not told", unit: "TestChangeOfMembersPassesTheHighestIncarnationsOn", edits: []edit{
			{"replication/consensus.SetRange", "\tg.hearIncarnations(desc)", ""},
		}},
		{name: "clone: a voter that leaves does not tell", unit: "TestAcknowledgementOfAChangeCountsOnceItsIncarnationsAreOnDisk", edits: []edit{
			{"replication/consensus.send", "len(g.unapplied()) > 0", "false"},
		}},
		{name: "restart: a token from a reverted incarnation", unit: "TestNoTokenFromAnIncarnationThatWasReverted", edits: []edit{
			{resyncFile, "a.previousTurn > token.Turn", "false"},
		}},
	}...)
}

var anyIncarnation = []edit{
	{successionFile, " && boot >= t.incarnations.highest[p.Node] && t.incarnations.rival == 0", ""},
	{successionFile, "boot >= s.highest[p.Node] && s.rival == 0", "boot == p.boot || t.now-p.heard > Interval"},
	{successionFile, "incarnation > max(t.boot, s.rival)", "false"},
	{successionFile, "h.Highest > t.boot && h.HighestRuns", "false"},
}
