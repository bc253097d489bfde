package main

// Faults in reading and applying a preview.
func init() {
	one := func(name, anchor, old, replacement string) fault {
		return fault{name: "preview: " + name, edits: []edit{{anchor, old, replacement}}}
	}
	faults = append(faults,
		one("a view has no exceptions", "storage/query/after_rewind.go", "r.exceptions.Has(", "false && $0"),
		one("a view rewinds the keys that are left", "storage/query/after_rewind.go", " || !keys.Has(r.Spans, c.Key())", ""),
		one("a view lacks the keys that its rewind revives", "storage/query/rows.go", "Live: after == nil", "Live: true"),
		one("later transactions do not count as changed", "cluster/repair/audit.go", "now.Undone + now.Kept", "then.Undone + now.Kept"),
		one("a premise is judged by later writes too", "storage/query/premises.go", "p.Condition, r.values[n]", "p.Condition, r.values[len(r.writes)]"),
		fault{
			name: "preview: a chosen transaction outside the spans is never doubtful", unit: "TestATransactionThatWroteOnlyOutsideTheSpansIsDoubtful", unitIn: "../client",
			edits: []edit{{"storage/query/premises.go", "chosen && keys.Has(r.query.Premises.About, c.Key())", "chosen"}},
		},
		one("a version loses its premises", "kv/replica/write_set.go", "v.Premises = w.Premises", ""),
	)
}
