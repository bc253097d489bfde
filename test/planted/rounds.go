package main

func init() {
	const nothingLogged, nothingAcknowledged = "TestNothingIsLoggedBeforeARound", "TestNothingIsAcknowledgedBeforeAQuorumOfKeepersHasIt"
	faults = append(faults, []fault{
		{name: "rounds: stamping before the round", scenario: "TestPausedMajorityStampsAboveWhatItMissed", edits: []edit{
			{"kv/order.ServeOrdered", "ordering.round <= heard", "ordering.round <= heard+1"},
		}},
		{name: "rounds: stamping before the echo, among three", scenario: "TestPausedLeaderOfThreeStampsAboveWhatItMissed", edits: []edit{
			{"kv/order.BeforeStamp", "r.deferUntilEcho(w)", "false"},
		}},
		{name: "rounds: taking an echo for a round", scenario: "TestSlowPairStampsAboveWhatItMissed", edits: []edit{
			{"kv/order.BeforeStamp", "oracle.Small()", "true"}, {"kv/order.BeforeStamp", "oracle.EchoSuffices()", "true"},
		}},
		{name: "rounds: none after a wait for the lease", scenario: nothingLogged + "AfterAWaitForTheLease", edits: []edit{
			{"kv/replica.passOn", "d.r.awaitClocks(q)", "false"},
		}},
		{name: "rounds: a commit does not wait for the round beside its prepare", scenario: "TestLockMayPrecedeItsRoundAndACommitMayNot", edits: []edit{
			{"kv/txn.afterRound", "round == 0", "true"},
		}},
		{name: "rounds: the coordinator is not told of the round", scenario: "TestLockMayPrecedeItsRoundAndACommitMayNot", edits: []edit{
			{"kv/order.EarlyRound", "w.ordering.early", "0"},
		}},
		{name: "rounds: a group waits for its first member's round", unit: "TestScripts", edits: []edit{
			{"kv/txn.startGroup", "max(g.round, m.round)", "members[0].round"},
		}},
		{name: "rounds: a member leaves its node before its round", unit: "TestScripts", edits: []edit{
			{"kv/txn.afterOwnRound", "m.round", "0"},
		}},
		{name: "rounds: one of a small epoch is enough for a commit", unit: "TestScripts", edits: []edit{
			{"kv/txn.checkNotSmall", "c.cfg.Rounds.Small()", "false"},
		}},
		{name: "rounds: acknowledging at once", scenario: nothingAcknowledged, edits: []edit{
			{"cluster/node.inOrder", "m.rounds.QuorumAcked(at)", "true"},
		}},
		{name: "rounds: ignoring the keepers' clocks", scenario: "TestLaterWriteIsStampedLater", edits: []edit{
			{"cluster/timekeep.takeAnswer", "r.takeClock(m)", ""},
		}},
		{name: "rounds: ignoring the relay's clock", scenario: "TestLaterWriteIsStampedLater", edits: []edit{
			{"cluster/timekeep.takeResult", "a.takeClock(m)", ""},
		}},
		{name: "rounds: a rewind hears no round", scenario: nothingLogged, edits: []edit{
			{"cluster/rewind/planning.go", "_, _, unheard = c.cfg.Order.Round(ctx)", ""},
		}},
		{name: "rounds: a rewind is done before it is quorum-acked", scenario: nothingAcknowledged, edits: []edit{
			{"cluster/rewind/coordinator.go", "AwaitQuorumAck(c.ctx, c.job.At)", "AwaitQuorumAck(c.ctx, 0)"},
		}},
		{name: "rounds: a listing tells of a rewind before it is quorum-acked", scenario: "TestNobodyIsToldOfARewindBeforeAQuorumOfKeepersHasIt", edits: []edit{
			{"cluster/rewind.shown", "job.GetPhase() == pb.Job_RESOLVING", "false"},
		}},
		{name: "rounds: a group's home does not wait for a quorum ack", scenario: "TestRoundsEndAmidACrowd", edits: []edit{
			{"base/kinds.groupCommittedAt", "return at", "return 0"},
		}},
		{name: "rounds: a freeze hears no round", scenario: nothingLogged, edits: []edit{
			{"cluster/freeze.add", "_, _, err := s.Order.Round(ctx)", "err := ctx.Err()"},
		}},
		{name: "rounds: a freeze is not quorum-acked", scenario: nothingAcknowledged, edits: []edit{
			{"cluster/freeze.enforce", "AwaitQuorumAck(ctx, at)", "AwaitQuorumAck(ctx, 0)"},
		}},
		{name: "rounds: a read as of now needs the keepers", scenario: "TestSideWithoutKeepersReadsAndDoesNotWrite", edits: []edit{
			{"cluster/node.instant", "err == nil && !small", "!small"}, {"cluster/node.instant", "return at, nil", "return at, err"},
		}},
		{name: "rounds: now goes by the keepers alone, among three", scenario: "TestNowAmongThreeIncludesAWriteThatTheNodeMissed", edits: []edit{
			{"cluster/node.now", "m.hearSmallCluster(ctx)", "ctx.Err()"},
		}},
		{name: "rounds: waiting for a dead relay", scenario: "TestWritesGoOnBesideDeadNodes", edits: []edit{
			{"cluster/timekeep.route", "rank < width", "rank < 1"},
		}},
		{name: "rounds: joining one that has left", unit: "TestWriteDoesNotJoinARoundThatHasLeft", edits: []edit{
			{"cluster/timekeep.want", "a.sent + 1", "a.heard + 1"},
		}},
		{name: "rounds: a relay joins one that has left", unit: "TestWriteDoesNotJoinARoundThatHasLeft", edits: []edit{
			{"cluster/timekeep.takeAsk", "r.takeClock(m)", "$0\nfor _, t := range r.flights {\nt.asks = append(t.asks, ask{from, m})\n}"},
		}},
		{name: "rounds: counting an answer twice", unit: "TestThreeOfSixAreNoQuorum", edits: []edit{
			{"cluster/timekeep.takeAnswer", " || r.flights[i].answered&(1<<place) != 0", ""},
		}},
		{name: "rounds: no spare beside a restarted keeper", unit: "TestOddNumberNeedsASpareBesideARestartedKeeper", edits: []edit{
			{"cluster/timekeep.takeAnswer", "r.epoch.Small && m.Rejoined", "m.Rejoined"},
		}},
		{name: "rounds: a later incarnation takes an offer", unit: "TestKeeperRefuses", edits: []edit{
			{"cluster/timekeep.take", "offer.Incarnation != incarnation", "false"},
		}},
		{name: "rounds: taking an offer over the clock bound", unit: "TestKeeperRefuses", edits: []edit{
			{"cluster/timekeep.take", " || offer.Clock > clockBound", ""},
		}},
		{name: "rounds: taking an offer of a sealed epoch", unit: "TestNodeThatMissedAnEpochFindsItsFloor", edits: []edit{
			{"cluster/timekeep.take", "offer.Version < version(k.Epochs.Current())", "false"},
		}},
	}...)
}
