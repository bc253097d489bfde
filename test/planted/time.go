package main

// withoutEcho lets answers go on the lease alone. It is part of the faults that an echo would otherwise make harmless.
var withoutEcho = edit{"kv/order/confirm.go", "case r.confirmed() >= c.turn:", "case true:"}

// blindToLostTime is likewise part of those that a long pause would give away first.
var blindToLostTime = edit{"replication/lease/revert.go", "lost > leap {", "lost > leap && false {"}

func init() {
	const frozen = "TestFrozenLeaderAnswersNothingFromItsLease"
	faults = append(faults, []fault{
		{name: "echo: answering on the lease alone", edits: []edit{withoutEcho}, takesPeers: true},
		{name: "echo: refusing on the lease alone", scenario: frozen, takesPeers: true, edits: []edit{
			{"kv/order/confirm.go", "if !c.awaited && isVerdict(response) {", "if !c.awaited && response.Error == nil {"},
			{"kv/replica.refuseEarly", "q.BeforeReply()", ""},
		}},
		{name: "echo: confirming only reads", scenario: frozen, takesPeers: true, edits: []edit{
			{"kv/replica.underLease", "get.GetClaim() == nil && !get.GetCountClaims()", "get != nil || q.GetPage() != nil"},
		}},
		{name: "echo: taking any packet for one", scenario: "TestPacketThatPredatesTheReadConfirmsNothing", edits: []edit{
			{"replication/lease/echo.go", "e.turn, e.epoch = packet.Echo, packet.Epoch", "e.turn, e.epoch = t.turn-1, packet.Epoch"},
		}},
		{name: "echo: taking one under any epoch", scenario: "TestEchoFromAFollowerThatHasVotedConfirmsNothing", edits: []edit{
			{"replication/lease/echo.go", "epoch != 0 && p.echoes.epoch == epoch", "true"}, blindToLostTime,
		}},
		{name: "echo: asking only one follower", scenario: "TestLoneReadTakesOneMoreRoundTrip", edits: []edit{
			{"replication/consensus/confirm.go", " && !late", " && (!late || true)"},
		}},

		{name: "revert: ignoring lost time", scenario: "TestRevertedFollowerSeesThatItHasLostTime", edits: []edit{blindToLostTime}},
		{name: "revert: closing time without an echo", scenario: "TestLeaderClosesNoTimeForItselfWithoutAnEcho", takesPeers: true, edits: []edit{
			{"kv/replica/closed.go", "min(safe, cs.r.group.Witnessed())", "safe"},
			{"kv/replica.readAsOf", "r.order.AsMember(&q.Wait)", ""}, // a second guard
		}},
		{name: "revert: ignoring a new generation", scenario: "TestRevertedFollowerHeedsANewGeneration", edits: []edit{
			{"kv/store/revert.go", "s.neighbours.reverted.Store(&evidence)", ""},
		}},

		{name: "revert: taking a holder's word though it has lost time", scenario: "TestRestartedNodeSeesThatItsHolderHasLostTime", edits: []edit{
			{"replication/lease/revert.go", "off := max(lost, gained)", "off := max(lost*0, gained)"},
		}},
		{name: "revert: using a token from an incarnation that had lost time", scenario: "TestRestartedNodeSeesThatItHadLostTime", edits: []edit{
			{"replication/lease/revert.go", "off := max(lost, gained)", "off := max(lost, gained*0)"},
		}},
		{name: "revert: committing with a forgotten round", unit: "TestRevertedCoordinatorCommitsNoPieceThatItHasForgotten", edits: []edit{
			{"cluster/rewind/coordinator.go", "job.Rounds == c.counted.in(attempt)", "true"},
		}},

		{name: "time: stepping to the wall clocks while running", scenario: "TestMostClocksWrongRefuseDatesAndDoNotMoveTime", edits: []edit{
			{"cluster/node/clock.go", "if walls.Disagree() && !disagreed {", "m.clock.Set(m.clock.Read() + walls.Median().Microseconds())\n$0"},
		}},
		{name: "time: slewing towards a stepped majority", scenario: "TestMostClocksWrongRefuseDatesAndDoNotMoveTime", edits: []edit{
			{"base/hlc/walls.go", "w.Agreeing() > 0", "false"},
		}},
		{name: "time: following a few wall clocks", scenario: "TestFewWrongClocksDoNotMoveTime", edits: []edit{
			{"base/hlc/walls.go", "majority := w.Asked/2 + 1", "majority := w.Asked/4 + 1"},
		}},
		{name: "time: going on from the clock bound after a full stop", scenario: "TestOneRangeReturnsFromAFullStop", edits: []edit{
			{"replication/lease/lease.go", "if t.clock.IsSet() {", "if true {"},
		}},
		{name: "time: setting the clock by a late message", scenario: "TestLateHeartbeatDoesNotSetTheClock", edits: []edit{
			{"replication/lease/lease.go", "t.clock.Lift(h.Physical)", "t.clock.Set(h.Physical)"},
		}},
		{name: "time: believing the first clocks that start", scenario: "TestKeepersThatStartFirstHaveWrongClocks", edits: []edit{
			{"cluster/node/clock.go", "!ok && anyway {", "!ok {"},
		}},
		{name: "time: believing a minority that has nothing to serve", scenario: "TestKeepersThatStartFirstHaveWrongClocks", edits: []edit{
			{"cluster/node/clock.go", " && m.hasBeenElected()", ""},
		}},
		{name: "time: believing a sample of the clocks", scenario: "TestLargeClusterStartsWithAMinorityOfWrongClocks", edits: []edit{
			{"cluster/node/clock.go", "ok && walls.Asked >= len(nodes) &&", "ok &&"},
		}},
		{name: "time: believing the clocks that an old disk knows", scenario: "TestOldDiskCountsTheClocksThatItDoesNotKnow", edits: []edit{
			{"cluster/node/clock.go", "len(nodes) + unknown", "len(nodes) + 0*unknown"},
		}},
		{name: "time: the only voter waits for a second clock", scenario: "TestOnlyVoterRestartsBesideADeadNode", edits: []edit{
			{"cluster/node/clock.go", "m.votesAlone(meta)", "false"},
		}},
		{name: "time: taking a step for a slow answer", scenario: "TestTwoStepsAtOnceStepOnce", edits: []edit{
			{"cluster/node/clock.go", "(m.rt.Mono() - asked).Microseconds()", "int64(asked) | 1<<62"},
		}},
		{name: "time: passing the clock bound by the wall clock", scenario: "TestQuickRestartWithAWrongClock", edits: []edit{
			{"kv/store.passClockBound", "clock.Read() < clockBound &&", "s.rt.Wall().UnixMicro() < clockBound &&"},
		}},
		{name: "time: jumping to a restarted neighbour's bound", edits: []edit{
			{"replication/lease/lease.go", "if p.given.bound > t.clock.Now() &&", "if false &&"},
		}},
		{name: "time: moving the clock to a read of the future", scenario: "TestReadOfTheFutureWaits", takesPeers: true, edits: []edit{
			{"kv/replica/read.go", "r.env.Clock.Observe(q.Clock);", "r.env.Clock.Observe(max(at, q.Clock));"},
		}},
		{name: "time: never slewing", scenario: "TestTimeCatchesUpAfterEveryMachineWasPaused", edits: []edit{
			{"base/hlc/hlc.go", "if c.slew != 0 {", "if false {"},
		}},
	}...)
}
