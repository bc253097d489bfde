package main

func init() {
	const fullStop = "TestFullStopHidesNoStepOfOtherNodesClocks"
	faults = append(faults, []fault{
		{name: "epochs: opening with the old floor", unit: "TestFloorIsAboveEverySealedClock", edits: []edit{
			{"cluster/epoch.open", "max(floor, clock)", "max(floor, clock*0)"},
		}},
		{name: "epochs: using an epoch below its floor", unit: "TestFloorIsAboveEverySealedClock", edits: []edit{
			{"cluster/epoch.Learn", "h.cfg.Clock.Forward(e.Floor)", ""},
		}},
		{name: "epochs: sealing a keeper that has not passed its clock bound", unit: "TestEpochOpensOnlyWithEnoughSeals", edits: []edit{
			{"cluster/epoch.Answer", "!h.cfg.Health().Fit", "false"},
		}},
		{name: "epochs: sealing a bare majority after a restart", unit: "TestEpochOpensOnlyWithEnoughSeals", edits: []edit{
			{"cluster/epoch.quorum", "restarted && !e.Small", "restarted && false"},
		}},
		{name: "epochs: ending a small epoch from outside", unit: "TestEpochOpensOnlyWithEnoughSeals", edits: []edit{
			{"cluster/epoch.open", "!old.Small ||", "true ||"},
		}},
		{name: "epochs: sealing in memory", scenario: "TestWriteWaitsForASealThatTheSecondDiskRefuses", edits: []edit{
			{"cluster/epoch.Answer", "h.save(ctx, true)", "ctx.Err()"},
		}},
		{name: "epochs: leaving the opening to the meta leader", scenario: "TestEpochOpensThoughTheMetaRangeDiesWhileSealing", edits: []edit{
			{"cluster/epoch/tracker.go", "_ = h.open(ctx, e, nil)", ""},
		}},
		{name: "epochs: ignoring a neighbour's later epoch", scenario: "TestLeaderThatMissesTheEndOfASmallEpochStopsGoingByEchoes", edits: []edit{
			{"cluster/epoch.EchoSuffices", " || h.behind()", ""},
		}},
		{name: "epochs: passing the check before the keepers have changed", scenario: "TestCheckPassesOnlyOnceARestoredKeeperIsInALaterEpoch", edits: []edit{
			{"cluster/control/rounds.go", "found = append(found, l.settleKeepers(ctx, l.likelyLive(records))...)", ""},
		}},
		{name: "epochs: overriding a whole quorum", scenario: "TestFourKeepersAreReplacedOnlyOnceOneIsLost", edits: []edit{
			{"cluster/epoch.check", "excess > 0", "false"},
		}},
		{name: "epochs: overriding beside a node that may run", scenario: "TestOperatorReplacesThreeKeepers", edits: []edit{
			{"cluster/epoch.check", "len(silent) > 0", "false"},
		}},
		{name: "revert: asking the keepers only after the election", scenario: "TestRevertBesideAPausedMachineIsNoticedByTheKeepersClocks", edits: []edit{
			{"kv/store.noticeSilence", "s.cfg.NeighbourSilent()", ""}, {"cluster/epoch.hasLeapt", "> lease.Duration", "> lease.Duration*1e6"},
		}},

		{name: "dates: naming an undated epoch without a doubt", scenario: "TestDatesAreRefusedAfterAFullStopHidesThatTimeWasBehind", edits: []edit{
			{"cluster/meta.NameEpoch", "tx.beginDoubt(0)", "nil"},
		}},
		{name: "dates: confirming the time in an epoch that has ended", unit: "TestDoubtSpansAnUndatedEpoch", edits: []edit{
			{"cluster/meta.ConfirmTime", "latest.GetNumber() != epoch", "latest == nil"},
		}},
		{name: "dates: confirming the time by readings from an earlier epoch", unit: "TestTimeIsConfirmedByAMajorityInTheEpoch", edits: []edit{
			{"cluster/epoch.confirmed", "state.Open == e.Number &&", ""},
		}},
		{name: "dates: ignoring a neighbour's wall clock among three", scenario: fullStop, edits: []edit{
			{"cluster/epoch.EchoSuffices", " && !h.neighbours.keeperAstray(e)", ""},
		}},
		{name: "dates: accepting a recent one while cut off", scenario: "TestNodesThatAreCutOffVouchForNoDate", edits: []edit{
			{"cluster/node.clocks", "unsure || get.GetUntilAgreed() && !most {", "!most && false {"},
		}},
		{name: "dates: accepting an age after a start by half of the clocks", scenario: "TestAgeIsRefusedAfterHalfOfTheNodesStartAlone", edits: []edit{
			{"cluster/node.clocks", " || !m.dates.confirmedSinceStart()", ""},
		}},
		{name: "dates: stepping the time with no doubt on record", scenario: "TestStepWaitsForItsDoubtWhileTheMetaRangeIsDown", edits: []edit{
			{"cluster/node.stepClock", "!m.awaitUndated(ctx)", "false"},
		}},
		{name: "dates: passing over an earlier release's note", unit: "TestNotesOfAnEarlierReleaseBecomeDoubts", edits: []edit{
			{"cluster/node.loadOldDoubt", "m.oldDoubt.Store(earlier(m.oldDoubt.Load(), note.From))", ""},
		}},
	}...)
}
