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
		fault{name: "congestion: no pacer", unit: "TestAHotRangeIsPacedWhileItsNodeIsSwamped", edits: []edit{
			{"kv/route.pacerOf", "r.swampedFor(l, now) > 0", "false"},
		}},
		fault{name: "congestion: a slow cluster is paced", unit: "TestNothingIsPacedIfEveryNodeIsLate", edits: []edit{
			{"kv/route.swampedFor", "now-time.Duration(r.congestion.lastPrompt.Load()) > swampedAfter", "false"},
		}},
		fault{name: "congestion: probes are not paced", unit: "TestProbesAreRationedInALongOutage", edits: []edit{
			{"kv/route.tryRationed", "r.dir.NodeCount() > largeCluster", "false"},
		}},
	)
}
