package main

func init() {
	faults = append(faults, fault{name: "congestion: no window", scenario: "TestFleetRecoversFromCongestion", edits: []edit{
		{"kv/route.tryInWindow", "g.seen.Load() != 0", "false"},
	}})
}
