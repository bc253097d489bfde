package main

// Faults in reverting fields, and in drafting a fix.
func init() {
	one := func(name, unit, in, anchor, old, replacement string) fault {
		return fault{name: "fields: " + name, unit: unit, unitIn: in, edits: []edit{{anchor, old, replacement}}}
	}
	const replay, rule = "TestRevertsEqualTheReplayOfWhatStays", "storage/revert"
	faults = append(faults,
		one("an earlier fix holds only what it changed", replay, rule, "storage/revert/judge.go", "if replaces || w.Fix {", "if replaces {"),
		one("a transaction that only added is reverted", replay, rule, "storage/revert/graph.go", "t.stays || !t.put {", "t.stays {"),
		one("a quotient adds decimal places", "TestAssignments", "storage/expr", "storage/expr/places.go", "if p.unrounded &&", "if false && p.unrounded &&"),
		one("a draft forgets what it read", "TestEveryReadOfADraftIsACondition", "../client", "../client/draft.go", "ReadKeys: t.Reads, ", ""),
	)
}
