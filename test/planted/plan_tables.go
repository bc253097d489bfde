package main

// Faults in what a plan and a range keep on disk, and in what a plan does without.
func init() {
	const large = "TestAnUndoBeneathVeryManyLaterWritesCommits"
	faults = append(faults,
		inPlan("a plan trusts a disk that has failed", "TestNoRangeIsToldWhatAFailedDiskHasGarbled", "cluster/repair/tables.go", "err := p.tables.Err(); err != nil", "err := p.tables.Err(); false"),
		inPlan("only the last batch of exceptions is looked up", large, "cluster/repair/slices.go", "p.lookUp(ctx, batch, false, where, take)); err", "nil); err"),
		inPlan("a range is told only its last pieces", large, "cluster/repair/stage.go", "if err := flush(nil); err != nil {", "added = added[:0]; if err := error(nil); err != nil {"),
		inPlan("a ledger that is read again counts twice", "TestAnUndoOfVeryManyCountersCommits", "cluster/repair/filed.go", "old.replaced = true", ""),
		inPlan("a dormant chain never gets its edges", "TestWritesThatOnlyTheirKeyDecidesNeedNoNodes", "cluster/repair/read.go", "p.nodes.Len() > nodes ||", "nodes < 0 ||"),
		inRule("a chain that another key may hold is dormant", "storage/chain/census.go", "w.Role.Open() && !w.Alone && !r.ByKey() ||", ""),
		inRule("a piece on disk has no exceptions", "storage/chain/rule.go", " || piece.Shelved.has(x)", ""),
	)
}
