package main

func init() {
	faults = append(faults,
		fault{name: "congestion: no window", unit: "TestFleetRecoversFromCongestion", unitIn: "harness/sim", edits: []edit{
			{"kv/route.tryInWindow", "g.seen.Load() != 0", "false"},
		}},
		fault{name: "congestion: no slow start", unit: "TestNewClientHoldsItsBacklogWhileAnswersAreLate", edits: []edit{
			{"kv/route.tryInWindow", "r.start.lasts()", "false"},
		}},
		fault{name: "congestion: stuck calls keep the slow start's window", unit: "TestStuckCallsOfANewClientSoonLetOthersPass", edits: []edit{
			{"kv/route.lasts", "now-prompt > windowAge", "false"},
		}},
		fault{name: "congestion: an endless slow start", unit: "TestSlowStartEndsThoughEveryAnswerIsLate", edits: []edit{
			{"kv/route.lasts", "age > longestStart", "false"},
		}},
	)
}
