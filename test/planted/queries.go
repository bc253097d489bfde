package main

// Faults in filters and sums, in listing transactions, and in choosing them by a list.
func init() {
	one := func(name, anchor, old, replacement string) fault {
		return fault{name: "query: " + name, edits: []edit{{anchor, old, replacement}}}
	}
	faults = append(faults,
		one("a node's sum of pages drops the unjudged rows", "base/rows/sum.go", "s.groups.Totals(), s.unjudged", "s.groups.Totals(), nil"),
		one("a group's count ignores later pages", "base/rows/groups.go", "into.count += count", "into.count = max(into.count+1, count)"),
		one("a diff is judged with its sides swapped", "storage/query/diff.go", "was.Value, was.Exists, value, is.Exists", "value, is.Exists, was.Value, was.Exists"),

		one("a stretch of transactions ends inside one", "base/rows/oldest.go", " || o.Writes[n].Version.At == o.UpTo", ""),
		fault{name: "query: a listing overlooks that a range cut its stretch short", scenario: "TestTransactionsAreListedFromABusyKey", edits: []edit{
			{"cluster/repair.readStretch", "page.FirstWrite != 0", "false"},
		}},
		one("a listing takes every write to be in force", "storage/query.writesIn", "!q.IdsOnly && ", "false && "),

		one("a marker has no ids", "storage/chain.WithIDs", "len(piece.Chosen) > 0", "false && $0"),
		one("a marker has no ids for its span deletes", "storage/mvcc.applyMarker", "exceptions.WithIDs(m.Rule)", "m.Rule"),
		one("a range is told only the first piece of its ids", "cluster/repair/chosen.go", "pieces = append(pieces, &pb.Exceptions{Chosen: ids})", "$0[:1]"),
	)
}
