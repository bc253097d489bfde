package main

// These are mistakes in what the timekeepers' rounds may stand for. That of a sealed keeper which answers is in rounds.go.
func init() {
	faults = append(faults, []fault{
		{name: "busy reads: a round stands for the quorum's echo", scenario: "TestBrieflyRevertedLeaderAnswersNoRead", edits: []edit{
			{"kv/order.confirmed", "return turn", "return max(turn, ended)"},
		}},
		{name: "busy reads: a promise lapses and leaves the clock", unit: "TestLapseMovesTheClockPastTheBound", edits: []edit{
			{"replication/lease.lapse", "t.clock.Forward(p.given.bound)", ""},
		}},
		{name: "busy reads: a successor writes before it is quorum-acked", scenario: "TestSuccessorWritesNothingUntilTheKeepersHaveItsClock", edits: []edit{
			{"kv/order.BeforeWrite", "r.unacked == 0", "true"},
		}},
		{name: "busy reads: ids repeat after a revert", unit: "TestRevertedNodeTakesNoResultOfItsForgottenRound", edits: []edit{
			{"cluster/timekeep.newID", " ^ uint64(h.Clock.Now())", ""},
		}},
	}...)
}
