package main

// inRule is a fault that the property test of the planner and the markers catches.
func inRule(name, file, old, replacement string) fault {
	return fault{name: "repair: " + name, unit: "TestRepairsEqualTheEagerModel", unitIn: "storage/query", edits: []edit{{file, old, replacement}}}
}

// inCluster is one that takes a cluster.
func inCluster(name, file, old, replacement string) fault {
	return fault{name: "repair: " + name, edits: []edit{{file, old, replacement}}}
}

func init() {
	const (
		rule, ledger, solve = "storage/chain/rule.go", "cluster/repair/ledger.go", "cluster/repair/solve.go"
		spanDeletes         = "storage/mvcc/span_delete.go"
	)
	faults = append(faults,
		// The rule.
		inRule("it decides key by key", "base/pb/rewind.go", "r.Dependents == Rule_CUT ||", "r.Dependents != Rule_UNDO ||"),
		inRule("a kept transaction holds nothing", "cluster/repair/graph.go", "g.stack.Push(edge{next.to, e.to, next.prefix})", ""),
		inRule("an add builds on what is beneath", ledger, "if w.Kind != chain.Add && w.Role != chain.StaysOff", "if w.Role != chain.StaysOff"),
		inRule("a transaction is known by its timestamp", "storage/chain/chain.go", "binary.BigEndian.PutUint64(buf[16:], sequence)", ""),
		inRule("a batch is one transaction", "storage/mvcc/replay.go", "if s.Alone {", "if false {"),
		inRule("an add that fails is not marked", ledger, "return l.numeric && (", "return false && ("),
		inRule("an overflow is not marked", ledger, " || l.magnitude > math.MaxInt64", ""),
		inRule("a span delete spares absent keys", "storage/query/span_deletes.go", "if !s.reach(key) {", "if true {"),
		inRule("a put builds on a span delete that found nothing", ledger, "\tif w.Kind == chain.Pass {\n", "\tif w.Kind == chain.Pass && !w.Role.Open() {\n"),
		inRule("writes outside the spans go unnoticed", "cluster/repair/table.go", "e.lacks(e.missing)", "false"),
		inRule("a span delete outside the spans goes unnoticed", "storage/mvcc/replay.go", " SpanSum: s.SpanSum,", ""),
		inPlan("an undo is not told of switched span deletes", "TestAnUndoFindsItsSpanDeleteBesideADeadRange", "storage/query/switched.go", "len(d.SwitchedSince(q.To)) > 0", "false"),
		inRule("a span delete counts whole on each page", "storage/query/chains_passes.go", "d.Sum(&pb.Span{End: c.result.Resume})", "d.Sum(keys.All())"),
		inCluster("a span delete across ranges records no sum", "kv/txn/in_place.go", "ThenSpanSum: keys.Sum(keys.DeletedBySpans(t.Then)), ", ""),
		inRule("left keys count as outside", "cluster/repair/left.go", "if !p.readsLeft() ||", "if true ||"),
		inRule("a write that is off is not counted", rule, "if w.Counted = chosen || r.Suspects.Has(w.At); w.On {", "if w.Counted = w.On && (chosen || r.Suspects.Has(w.At)); w.On {"),
		inRule("an undo puts a write back on another base", ledger, "if s.role == chain.Returns && s.moved {", "if s.role == chain.Returns && s.moved && s.kind == chain.Add {"),
		inRule("an undo leaves on what a plain rewind brought back", rule, "if w := &c.Writes[i]; w.Moved {", "if w := &c.Writes[i]; w.Moved && !w.On {"),
		inRule("a plain rewind brings nothing back", rule, "case w.Moved && !w.On:", "case false:"),
		inRule("a repeated undo reverses a later rewind", "storage/chain/later.go", "w.Moved = authors[i] != then[i]", "_ = then"),
		inPlan("an undo brings back half", "TestAnUndoBringsBackNoHalf", "cluster/repair/later.go", "if !p.straddles() {", "if true {"),
		inPlan("a span delete builds where its deletion is off", "TestASpanDeleteHoldsNothingWhereItsDeletionIsOff", "storage/query/span_deletes.go",
			"return found && (!s.byKey || s.found[i].Role != pass.Role || pass.Role == chain.Leaves)", "return found && !s.byKey && s.found[i].Role == pass.Role"),
		fault{name: "repair: an undo looks for later rewinds only before its fence", scenario: "TestAnUndoBringsBackNoHalfAtItsCommit", edits: []edit{
			{"cluster/repair.confirm", "apply(p) {\n\t\treturn p.readSwitched(ctx, fenced, commit-1, true)", "apply(p) {\n\t\treturn nil"},
		}},

		// History.
		inRule("the replay starts at a stale value", "storage/mvcc/replay.go", "floor, at = min(floor, s.RewoundTo), h.leave(at)", "at = h.leave(at)"),
		inRule("collection takes what an undo needs", "storage/mvcc/collect.go", "if h.view.Rewound > upTo {", "if false {"),
		inRule("settling forgets what was switched", "storage/mvcc/copy.go", "settled.Switched = switched", "_ = switched"),
		fault{name: "repair: settling leaves a span delete on", unit: "TestManySpanDeletesHoldUpNoStep", unitIn: "cluster/repair", edits: []edit{
			{spanDeletes, "if !r.applyMarker(d, &parts, m) {", "if true {"},
		}},
		inRule("a split leaves span deletes with the left half", spanDeletes, "b.SetRecord(right.Id, name, value)", "_ = value"),

		// Traffic.
		inRule("a late span delete is missed", "storage/query/chains.go", "w.After = q.To", ""),
		inRule("a plan outlives another rewind", "cluster/repair/read.go", "return ErrStale", "continue"),
		fault{name: "repair: an exception is never withdrawn", unit: "TestALateWriteCanReleaseATransaction", unitIn: "cluster/repair", edits: []edit{
			{rule, " || x.in(piece.GetWithdrawn(), piece.GetWithdrawnTimes())", ""},
		}},
		fault{name: "repair: a refusal inside lapsed fences is final", unit: "TestLapsedFencesRefuseNothing", edits: []edit{
			{"cluster/rewind.decide", "case (trouble{err: err}).final():", "case false:"},
		}},
		fault{name: "repair: small rewinds starve a large one", scenario: "TestSmallRewindsDoNotStarveALargeOne", edits: []edit{
			{"cluster/rewind.hasPriority", "return errors.Is(t.err, repair.ErrStale) ||", "return errors.Is(t.err, repair.ErrStale) && false ||"},
		}},
		inRule("a late exception reaches only new writes", "cluster/repair/stage.go", "p.toldParts], p.exceptions.xor(p.told))", "p.toldParts], nil)"),
		inRule("a long chain keeps its first value", "cluster/repair/stage.go", " && l.staged.Number == l.result.Number", ""),
		inCluster("the rule holds only before the fence", "cluster/rewind/last_round.go", "l.plan.Finish(ctx, fenced)", "error(nil)"),
		inCluster("the discards are not limited", "cluster/rewind/planning.go", "refusal := c.plan.Refusal(c.job.MaxDiscards)", "refusal := c.plan.Refusal(nil)"),
		inCluster("a new attempt relies on the old one's pieces", "cluster/rewind/planning.go", "c.plan.Restart()", ""),
		inCluster("a split leaves exceptions with the left half", "kv/replica.split", "right.add(toRight, piece)", "s.add(toLeft, piece)"),
		fault{name: "repair: a crash after a split forgets the last rewind", unit: "TestACrashJustAfterASplitLosesNoState", unitIn: "kv/replica", edits: []edit{
			{"kv/replica.applySplit", "right.saveApplied(b)", "a.Rewound = 0\n\tright.saveApplied(b)\n\ta.Rewound = whole.Rewound"},
		}},
		inCluster("a restart loses exceptions", "kv/replica.load", "*s = append(*s, mvcc.HeldPiece{Stage: piece})", ""),
	)
}
