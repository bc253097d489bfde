package main

// Faults in reverting fields, and in drafting a fix.
func init() {
	one := func(name, unit, in, anchor, old, replacement string) fault {
		return fault{name: "fields: " + name, unit: unit, unitIn: in, edits: []edit{{anchor, old, replacement}}}
	}
	const replay, rule = "TestRevertsEqualTheReplayOfWhatStays", "storage/revert"
	const digests = "TestFixGoesOnFromItsDigestsAsAFreshReadingWould"
	faults = append(faults,
		one("an earlier fix holds only what it changed", replay, rule, "storage/revert/judge.go", "if replaces || w.Fix {", "if replaces {"),
		one("a transaction that only added is reverted", replay, rule, "storage/revert/graph.go", "t.stays || !t.put {", "t.stays {"),
		one("a busy key's first edit of a field is sifted out", digests, "storage/query", "storage/revert/sieve.go", "} else if kind == outright {", "} else if false {"),
		one("a sifted put loses the one beneath it", digests, "storage/query", "storage/revert/sieve.go", "f.Kept, Kept{At: f.beneath})", "f.Kept)"),
		one("a digest outlasts a rewind", digests, "storage/query", "storage/query.digestOf", "len(since.Switches) == 0", "true"),
		one("a digest serves an earlier time whole", digests, "storage/query", "storage/query.asOf", "writes: d.writes[:end.writes]", "writes: d.writes"),
		one("no digest is kept", "TestRoundOfAFixReadsOnlyTheNewVersions", "storage/query", "storage/query.keepDigest", "d.spares <= p.LongChain", "true"),
		one("a quotient adds decimal places", "TestAssignments", "storage/expr", "storage/expr/places.go", "if p.unrounded &&", "if false && p.unrounded &&"),
		one("a draft forgets what it read", "TestEveryReadOfADraftIsACondition", "../client", "../client/draft.go", "ReadKeys: t.Reads, ", ""),
	)
}
