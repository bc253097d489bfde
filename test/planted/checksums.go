package main

// Faults in counting a plan's transactions by a checksum.
func init() {
	inChecksum := func(name, old, replacement string) fault {
		return fault{name: "checksum: " + name, unit: "TestAChecksumIsRightOrSaysNothing", edits: []edit{{"storage/chain/checksum.go", old, replacement}}}
	}
	const round = "cluster/repair/round.go"
	faults = append(faults,
		inChecksum("only the writes are counted", "slices.ContainsFunc(c[:],", "slices.ContainsFunc(c[:1],"),
		inChecksum("a transaction in the left keys counts", "inSpans.times(size) == all.times(each) && ", ""),
		inChecksum("a whole transaction passes for two halves", "each > size/2", "each > 0"),
		inPlan("a checksum's short transactions pass for whole", "TestARewindOfTransactionsThatAllWroteOutsideIsRefused", round, "p.Rule.GetUndoes() == 0 || txns.Short", "txns.Short"),
		inRule("a checksum's batches are counted twice", round, "p.keepAlone(part, r.summedWhole)", "p.keepAlone(part, false)"),
		inPlan("a checksum's slice is counted again when it is held", "TestHoldingSlicesAfterAChecksumCountsNothingAgain", "cluster/repair/slices.go", "if summed[i].round.summedWhole {", "if false {"),
	)
}
