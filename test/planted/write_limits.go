package main

func init() {
	faults = append(faults, []fault{
		{name: "write limits: no writer is slowed", scenario: "TestRewindCatchesUpWithAWriterThatIsFaster", edits: []edit{
			{"cluster/rewind/pacing.go", "if p.limit > 0 && r.Paid > p.limit || p.ceiling > 0 {", "if p.ceiling > 0 {"},
		}},
		{name: "write limits: a transaction that is anchored elsewhere passes", scenario: "TestRewindCatchesUpWithAWriterThatIsFaster", edits: []edit{
			{"kv/replica/slowing.go", "if writes > 0 && l.parts.debt >", "if writes < 0 && l.parts.debt >"},
		}},
		{name: "write limits: one never lapses", scenario: "TestLimitOnWritesLapsesWithoutItsCoordinator", edits: []edit{
			{"kv/replica/slowing.go", "time.Duration(asked.LifeMs)*time.Millisecond", "time.Hour"},
		}},
	}...)
}
