package main

// Faults in finding damage from the index of changes, and in sending the planner only what it needs.
func init() {
	const (
		chains, census, listing = "storage/query/chains.go", "storage/chain/census.go", "cluster/repair/listing.go"
		index, walk, replay     = "storage/mvcc/change_index.go", "storage/mvcc/change_index_walk.go", "storage/mvcc/replay.go"
	)
	faults = append(faults,
		// Choosing the keys.
		inRule("the index selects by a chunk's first writer", "storage/mvcc/change_index_merge.go", "b.writers[b.writer] ||", "b.writers[0] ||"),
		inRule("discarding looks only at the bad keys", walk, " && (rule.Dependents != pb.Rule_UNDO || rule.Suspects != nil) {", " {"),
		inRule("an undo finds no keys under a marker", walk, "s = SwitchedBy(v.exceptions(m).Narrow(m.Rule, m.To, m.At), m.To, s.After)", "return s, m != nil"),
		fault{name: "repair: a rebuild's gap is taken to have its writes", unit: "TestAGapThatIsBeingRebuiltDoesNotPassForHavingItsWrites", unitIn: "storage/mvcc", edits: []edit{
			{index, "x.onlyRewinds = false // its chunks", "// its chunks"},
		}},
		inRule("a crash's gap is taken to have its writes", index, "x.onlyRewinds = x.onlyRewinds || x.whole == x.resumed", "x.onlyRewinds = true"),
		inPlan("a chain that is continued loses a page", "TestAChainThatWasBegunIsFinished", chains, "case q.Skip > 0 || len(", "case len("),
		inPlan("a chain that is continued loses a round", "TestALongChainGetsEveryRound", chains, "|| len(c.known) > 0 && keys", "|| false && keys"),
		inPlan("a span delete returns over keys that nobody read", "TestASpanDeleteDoesNotReturnOverAKeyRevivedSince", chains, "c.passes != nil && c.passes.returning", "false"),
		inRule("a reader takes a short chain to be untouched", replay, "!h.replay(to, upTo, chain.Short) {", "!h.replay(to, upTo, 2) {").
			and(replay, "h.wroteOver(chain.Short,", "h.wroteOver(2,"),
		inPlan("a planner takes a long chain to be short", "TestAChainIsRepairedOnEitherSideOfLong", chains, "len(writes.Writes) > c.LongChain &&", "len(writes.Writes) > c.LongChain+1 &&"),
		inPlan("an undo that cuts overlooks a span delete that stays", "TestAnUndoThatCutsRevivesNoKeyBeneathASpanDeleteThatStays", "storage/query/span_deletes.go", " || s.undo)", ")"),
		inPlan("a span delete that stays builds beneath its own deletion", "TestASpanDeleteThatStaysWithoutItsDeletionHoldsNothingThere", "storage/query/span_deletes.go",
			" || pass.Role == chain.Leaves)", ")"),
		inPlan("a plan reads every key written since", "TestAPlanFollowsTheDamage", chains, "case !q.Rule.Selective():", "case true:"),

		// The census.
		inRule("a put over a bad write is inert", census, "on && moving && w.Kind != Add", "false"),
		inRule("a key that may fall below zero is inert", census, "return safe && (falls", "return safe || (falls"),
		inPlan("a key that has become inert keeps its old value", "TestALateDepositCoversAnOverdraft", chains, "case q.Since != 0 && len(part.Writes) > 1:", "case false:"),
		inRule("a batch's writes are not counted", census, "c.Concerned+concerned,", "c.Concerned,"),
		inRule("a batch's exceptions are not told", "cluster/repair/round.go", "p.addPrints(part, part.census.Alone)", ""),

		// Describing.
		inRule("a summary is not corrected", "storage/query/repair.go", "r.out.summarize(c, writes, q, minusOne)", ""),
		inRule("a summary is not corrected for a span delete", "storage/chain/rule.go", " && w.Kind != Add && w.Kind != Pass", " && w.Kind != Add"),
		inRule("a write that its key holds is not told", "cluster/repair/parts.go", "allWrites    = chain.HeldBit - 1", "allWrites = 1<<32 - 1"),
		inRule("a key of several pages is summarized twice", chains, "c.totals != nil && !resumed", "c.totals != nil"),
		inRule("a listing forgets what holds a transaction", listing, "node.by != root {", "false {"),
		inRule("a listing does not name a marked add", listing, "marks = append(marks, l.marks...)", "marks = marks[:0]"),
		fault{name: "a node's sum of pages loses those that have more", edits: []edit{{"kv/store.addsUp", " && !page.More && rows.Totals", " && rows.Totals"}}},
	)
}

// inPlan is a fault that one of the planner's own tests catches.
func inPlan(name, test, file, old, replacement string) fault {
	return fault{name: "repair: " + name, unit: test, unitIn: "cluster/repair", edits: []edit{{file, old, replacement}}}
}

// and adds an edit to a fault.
func (f fault) and(file, old, replacement string) fault {
	f.edits = append(f.edits, edit{file, old, replacement})
	return f
}
