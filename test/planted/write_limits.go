package main

func init() {
	faults = append(faults, []fault{
		{name: "write limits: no writer is slowed", unit: "TestRewindCatchesUpWithAWriterThatIsFaster", unitIn: "harness/sim", edits: []edit{
			{"cluster/rewind/pacing.go", "if p.limit > 0 && r.Paid > p.limit || p.ceiling > 0 {", "if p.ceiling > 0 {"},
		}},
		{name: "write limits: a transaction that is anchored elsewhere passes", unit: "TestRewindCatchesUpWithAWriterThatIsFaster", unitIn: "harness/sim", edits: []edit{
			{"kv/replica/slowing.go", "if writes > 0 && l.parts.debt >", "if writes < 0 && l.parts.debt >"},
		}},
		{name: "write limits: one never lapses", unit: "TestLimitOnWritesLapsesWithoutItsCoordinator", unitIn: "harness/sim", edits: []edit{
			{"kv/replica/slowing.go", "time.Duration(asked.LifeMs)*time.Millisecond", "time.Hour"},
		}},
	}...)
}
