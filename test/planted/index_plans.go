package main

func init() {
	const (
		chains, rewinds, split = "storage/mvcc/change_index_chains.go", "storage/mvcc/change_index_rewinds.go", "storage/mvcc/change_index_split.go"
		folded, ledger         = "cluster/repair/folded.go", "cluster/repair/ledger.go"
	)
	faults = append(faults,
		inRule("an add's base of 0 is taken for a number", chains, " && x.beneath != 0:", ":"),
		inRule("a key's first put is taken to create it", chains, "case c.isOld():", "case false:"),
		fault{name: "repair: a chain from the index misses a forgotten rewind", unit: "TestAChainHasARewindThatTheIndexHasForgotten", unitIn: "storage/mvcc", edits: []edit{
			{rewinds, "(after >= x.forgotten || upTo <= after) && ", ""},
		}},
		inRule("a chain from the index starts above an earlier rewind's time", rewinds, "lowest = min(lowest, r.marker.To)", "_ = r"),
		inRule("the new half of a split has no chunks, and no gap", split, "if !copied[name] {", "if true {"),
		inRule("a slice counts the writes at its start", "storage/query/census.go", "q.SliceAfter < at &&", "q.SliceAfter <= at &&").
			and("storage/query/census.go", "After: c.query.SliceAfter,", "After: max(c.query.SliceAfter-1, 0),"),
		inPlan("a new record raises no doubt", "TestANewRecordUnderADoubtfulSpanDeleteIsRefused", "storage/query/new_records.go", " && len(c.passes.all) == 0", ""),
		inPlan("a new record is shown though erased", "TestAnErasedNewRecordIsInNoSummary", "storage/query/new_records.go", " && len(c.Erased) == 0", ""),
		inPlan("a new record is not counted as deleted", "TestNewRecordsCountAsTheirVersionsDo", "storage/query/new_records.go", "t.Deleted+1", "t.Deleted"),
		inPlan("every new record is chosen", "TestNewRecordsCountAsTheirVersionsDo", "storage/query/new_records.go", "w.Role != chain.Leaves || ", ""),
		inRule("settling from the index names no switched writes", "storage/mvcc/change_index_settle.go", "settled.Switched = switched", "_ = switched"),
		inRule("a rewind's versions are listed again with the next one's", "storage/mvcc/change_index_settle.go", "if s.At <= p.after {", "if false {"),
		inPlan("folded adds ignore the exceptions", "TestFoldedAddsBecomeNoNodesUnlessTheyAreKept", folded, "if !exceptions.has(s.node) {", "if true {"),
		inPlan("a put does not build on folded adds", "TestALatePutKeepsFoldedAdds", ledger, "(l.put || l.fragile())", "l.fragile()"),
		inPlan("folded adds may overflow", "TestALateAddThatWouldOverflowKeepsFoldedAdds", ledger, "(l.put || l.fragile())", "l.put"),
	)
}
