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
	inLab := func(name, test, anchor, old, replacement string) fault {
		return fault{name: "counter: " + name, unit: test, unitIn: "cluster/node", edits: []edit{{anchor, old, replacement}}}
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
		inLab("a leader goes by its node's copy", "TestNodeWithAnOldDiskKeepsACounterFromFalling", "kv/replica.binding", "ct.Rules().Before(heard.GetCountersRevision())", "true"),
		inLab("a group's home goes by its own rules", "TestNodeThatHasNotHeardADeclarationLetsNoNumberBeDrawnTwice", "kv/commit.CommitGroup", "locked.Counter &&", "false &&"),
		inLab("a running repair misses a declaration", "TestRepairThatBeganBeforeADeclarationLowersNoCounter", "cluster/rewind.checkNoNewCounters", "return errNewCounters", "return nil"),
		inLab("an aborted draw holds nothing", "TestRecoveryHoldsACounterWhoseDrawItAborts", "cluster/recovery.mayLose", "range p.stranded", "range p.stranded[:0]"),
		inLab("a lost one starts at 0", "TestWholeRestoreHoldsTheCounters", "base/keys/counters.go", "floor > 0 && !held.Exists", "false && !held.Exists"),
	)
}
