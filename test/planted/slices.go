package main

// Faults in counting a plan's transactions in slices of time, and in passing over the ranges that it does not concern.
func init() {
	const count, round, slices, helpers = "cluster/repair/count.go", "cluster/repair/round.go", "cluster/repair/slices.go", "cluster/repair/helpers.go"
	faults = append(faults,
		inRule("slices leave a gap in time", slices, "After: first.after,", "After: first.after + 1,"),
		inRule("a slice passes over a range that wrote in it", "cluster/repair/table.go", "p.first <= upTo }", "p.first < upTo }"),
		inRule("a slice forgets the writes that it was given", slices, "req.Given = append(req.Given, s.given...)", "_ = s"),
		inRule("a slice does not find a batch's exceptions", count, "range census.GetAlone() {", "range census.GetAlone()[:0] {"),
		inRule("a late exception is not looked up", slices, "return p.noteTransactions(ctx, p.unnoted(nodes))", "return nil"),
		inRule("a round does not look up the older exceptions", slices, "err = p.noteTransactions(ctx, slices.Values(earlier))", "_ = earlier"),
		inRule("transactions without entries never wrote outside", "cluster/repair/outside.go", "a.Outside = p.census.others().leaving", "a.Outside = 0"),
		inPlan("an exception that wrote outside is counted twice", "TestTransactionsThatWroteOutsideAreCountedWithoutEntries", slices, "s.others.take(e)", ""),
		inRule("a search misses the transactions of a summed slice", "cluster/repair/read.go", "return i < len(times) && times[i] <= s.upTo", "return i < 0"),
		inRule("a key of several pages is counted twice", round, "p.omitTogether(s.parts)", ""),
		inPlan("a round after a fence is cut into slices", "TestARoundAfterAFenceCountsEachTransactionOnce", round,
			"r.At != since }) || p.readsLeft() && p.leftRead != since {", "false }) {"),
		inCluster("a listing lacks what an undo cuts", "cluster/repair/listing.go", "if p.account.Cut > 0 ||", "if"),
		inPlan("a listing lacks the left keys", "TestAListingAfterAChecksumHasTheLeftKeys", "cluster/repair/listing.go", " || len(p.leftParts) > 0", ""),
		inPlan("a slice that two nodes count is taken twice", "TestEachSliceIsCountedOnceWhateverBecomesOfItsHelper", helpers, "result != nil && !q.done[i]", "result != nil"),
		inPlan("a late exception's left keys count as outside", "TestALateCutIsNotTakenToHaveWrittenOutside", slices, "e.missing = 0", ""),

		fault{name: "repair: a range logs the outcome without its last pieces", unit: "TestScripts", edits: []edit{{"kv/replica/participant.go", "p.stageLast(res)", ""}}},
		fault{name: "repair: an overdue fence is resolved without the last pieces", unit: "TestOverdueFenceIsResolvedWithTheLastPiecesOfRelease4", edits: []edit{
			{"kv/txn/fences.go", ", Pieces: decided.Pieces", ""},
		}},
		inCluster("a guess at a job's record is not tested", "cluster/rewind/records.go", "tx.Replace(stored, after)", "tx.Put(stored.Key, after)"),

		inCluster("the new half of a split forgets its writers", "kv/replica/change_index.go", "cl.writers.clone()", "writers{}"),
		inCluster("an undo passes over a range that was rewound", "kv/replica.noteUnlisted", "cl.writers.noteUnattributed(at);", ""),
		inSummary("a writer for which there is no room is forgotten", "\t\t\ts.noteUnattributed(at)", ""),
		inSummary("a quiet writer is forgotten", "s.noteUnattributed(s.list[quietest].last)", ""),
		inSummary("writes are taken to be applied in order", "min(w.first, at), max(w.last, at)", "w.first, at"),
	)
}

// inSummary is a fault in a replica's summary of its writers.
func inSummary(name, old, replacement string) fault {
	return fault{name: "repair: " + name, unit: "TestASummaryNeverHidesAWrite", edits: []edit{{"kv/replica/writers.go", old, replacement}}}
}
