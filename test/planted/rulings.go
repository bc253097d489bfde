package main

// Faults in keeping an undo from reversing a later rewind or restore.
func init() {
	const heeding, planning = "storage/chain/rulings.go", "cluster/repair/rulers.go"
	faults = append(faults,
		fault{name: "an undo goes against a later plain rewind", unit: "TestUndoHeedsAPlainRewindThatWentFurtherBack", unitIn: "harness/sim", edits: []edit{
			{heeding, "return w.On == c.wasOn(i, r.To)", "return false"},
		}},
		inRule("an undo brings back what a later rewind chose", heeding, "!w.On && w.At > r.To &&", "false &&"),
		fault{name: "a rewind that is undone still rules", unit: "TestUndoHeedsAPlainRewindThatWentFurtherBack", unitIn: "harness/sim", edits: []edit{
			{planning, "if t.until == 0 {", "if true {"},
		}},
		fault{name: "an undo misses a ruling inside its fence", unit: "TestUndoHeedsARewindThatCommitsJustBeforeItsFence", unitIn: "harness/sim", edits: []edit{
			{"cluster/repair/plan.go", "return p.rulings.confirm(ctx, p, commit-1)", "return nil"},
		}},
	)
}
