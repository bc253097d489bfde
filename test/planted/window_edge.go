package main

func init() {
	faults = append(faults, []fault{
		{name: "a start does not wait for the pin on the time that it finds", scenario: "TestStartThatFindsItsTimeOutlastsTheWindow", edits: []edit{
			{"kv/route.HoldPatiently", "err := p.put(ctx)", "short, cancel := r.rt.WithTimeout(ctx, pinTimeout)\ndefer cancel()\nerr := p.put(short)"},
		}},
		{name: "a meta leader waits a second before it moves the horizon", unit: "TestHistoryExpiresUnderShortLivedMetaLeaders", edits: []edit{
			{"cluster/control.run", "began, firstTick", "began, tickEvery"},
		}},
	}...)
}
