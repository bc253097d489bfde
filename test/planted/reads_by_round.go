package main

// These are the mistakes of Rounds in test/models/reads. That of a sealed keeper which answers is in rounds.go.
func init() {
	const gap = "TestRoundsConfirmNothingBetweenAGapAndAnEcho"
	faults = append(faults, []fault{
		{name: "reads by round: past the lease's bound", scenario: "TestRoundConfirmsNothingPastTheBound", edits: []edit{
			{"kv/order.trustsRounds", "r.stripe.needs.Clock.Now() < bound", "bound > 0"},
			{"replication/lease.review", " && p.held.bound > t.clock.Physical()", ""}, // which does the same at the start of each turn
		}},
		{name: "reads by round: a promise lapses and leaves the clock", unit: "TestLapseMovesTheClockPastTheBound", edits: []edit{
			{"replication/lease.lapse", "t.clock.Forward(p.given.bound)", ""},
		}},
		{name: "reads by round: by an earlier round", scenario: "TestEarlierRoundConfirmsNoRead", edits: []edit{
			{"kv/order.HearOracle", "round <= heard", "round <= heard+1"},
		}},
		{name: "reads by round: by keepers that are out of reach", scenario: "TestKeepersOutOfReachConfirmNoRead", edits: []edit{
			{"kv/order.HearOracle", "rs.gapAt = turn", ""},
		}},
		{name: "reads by round: in a small epoch", unit: "TestGapsAreCounted", edits: []edit{
			{"cluster/timekeep.takeResult", " || a.last.epoch.GetSmall()", ""},
		}},
		{name: "reads by round: a successor writes before it is quorum-acked", scenario: "TestSuccessorWritesNothingUntilTheKeepersHaveItsClock", edits: []edit{
			{"kv/order.BeforeWrite", "r.unacked == 0", "true"},
		}},
		{name: "reads by round: of a key in flight", scenario: "TestRoundConfirmsNoReadOfAKeyInFlight", edits: []edit{
			{"kv/replica.allowRound", "p.changes(&q.Guard)", "false"},
		}},
		{name: "reads by round: after a handover", scenario: "TestRoundConfirmsNothingAfterAHandover", edits: leaseThroughTransfer},
		{name: "reads by round: across a gap", scenario: gap, edits: []edit{{"cluster/timekeep.takeResult", "a.afterGap()", "false"}}},
		{name: "reads by round: a later round ends the doubt", scenario: gap, edits: []edit{
			{"kv/order.trustsRounds", "echoed >= r", "max(echoed, r.stripe.node.rounds.ended) >= r"},
		}},
		{name: "reads by round: ids repeat after a revert", unit: "TestRevertedNodeTakesNoResultOfItsForgottenRound", edits: []edit{
			{"cluster/timekeep.newID", " ^ uint64(h.Clock.Now())", ""},
		}},
	}...)
}
