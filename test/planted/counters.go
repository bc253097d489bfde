package main

// Faults in keeping counters from going back.
func init() {
	const storm = "TestNoNumberIsIssuedTwiceInAStorm"
	inStorm := func(name, anchor, old, replacement string) fault {
		return fault{name: "counter: " + name, scenario: storm, edits: []edit{{anchor, old, replacement}}}
	}
	byClient := func(name, test, anchor, old, replacement string) fault {
		return fault{name: "counter: " + name, unit: test, unitIn: "../client", edits: []edit{{anchor, old, replacement}}}
	}
	const tooLow = "TestARewindIsRefusedWhileTheDamageHasLeftANumberTooLow"
	faults = append(faults,
		inStorm("a put may repeat the number", "base/keys/counters.go", " || n == was && held.Exists", ""),
		inStorm("a span delete takes it along", "kv/eval/eval.go", "e.Counters.Has(key)", "false && $0"),
		inStorm("a deletion forgets its number", "base/keys/counters.go", "wasNumber && was > 0", "false && $0"),
		inStorm("--ignore-always-leave sets it back", "base/keys/counters.go", "return CountersOf(s).Spans()\n", "return nil\n"),
		byClient("a group's member is not checked", "TestOfRacingPutsOfOneNumberOnlyOneCommits", "kv/commit/group.go", "Counters: p.replica.Counters(t), ", ""),
		byClient("only the client asks", "TestTheNodesAskUntilCountersAreDeclared", "cluster/rewind/always_leave.go", "NoCounters: said", "NoCounters: said || true"),
		byClient("a rewind leaves one too low", tooLow, "cluster/rewind/lowered.go", "err == nil && len(found) > 0", "false && $0"),
		byClient("a plain rewind answers for other tenants", tooLow, "cluster/lowered/lowered.go", "|| wroteInSpans[n.At]", "|| true"),
		byClient("a separate deletion goes unnoticed", "TestARewindThatRevivesKeysIsRefusedForAnyFallenNumber", "cluster/lowered/lowered.go", "t.Deleted > 0", "false"),
	)
}
