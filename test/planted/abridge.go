package main

// Faults in abridging the chain of a busy key, and in reading only the suspects' keys.
func init() {
	const abridge, adds = "storage/mvcc/abridge.go", "storage/mvcc/change_index_adds.go"
	busy := func(name, file, old, replacement string) fault {
		return fault{name: "abridging: " + name, unit: "TestRepairsOfBusyKeysEqualTheModel", unitIn: "storage/query", edits: []edit{{file, old, replacement}}}
	}
	faults = append(faults,
		busy("a run takes in a write that a rewind switched", abridge, "case named || w.Kind", "case false && named || w.Kind"),
		fault{name: "abridging: a run hides an overflow", unit: "TestAddsThatCouldOverflowAreNotSummed", unitIn: "storage/mvcc", edits: []edit{
			{abridge, "p.abridger.summed && mayOverflow", "false && mayOverflow"},
		}},
		busy("an undo takes a plain rewind's writes together", abridge, "n.Switched || n.Undone == s.at", "n.Switched"),
		busy("a run takes in a discarded add", abridge, "need.Suspects = &pb.Suspects{Until: math.MaxInt64, Times: narrowed.Times}", "need.Suspects = nil"),
		busy("a leap passes a chosen add", adds, "chosen: slices.ContainsFunc(filters, s.hasWriter)", "chosen: false"),
		busy("a leap passes a put", adds, "onlyAdds && isSmallAdd(changes[end].facts)", "onlyAdds || isSmallAdd(changes[end].facts)"),
		busy("a leap passes a gap in the index", adds, "min(x.resumed, at))", "0)"),
		inRule("a plan stops growing outward too soon", "cluster/repair/suspects.go", "!o.suspects.Has(at) && !o.whole.has(n)", "at < 0"),
		inRule("a transaction of several writes is taken to be whole", "storage/chain/rule.go", "w.Count == 1 && w.SpanSum == 0 && w.Kind < Add", "w.Kind < Add"),
		busy("a page of a key goes on by position", "storage/query/chains.go", "mvcc.Need{After: int64(q.Skip)}", "mvcc.Need{}"),
	)
}
