package main

// Faults in taking an add back at most once.
func init() {
	const rule, reading = "storage/chain/reversals.go", "storage/query/reversals.go"
	inModel := func(name, file, old, replacement string) fault {
		return fault{name: "reversals: " + name, unit: "TestRepairsAmongRevertsEqualTheModel", unitIn: "storage/query", edits: []edit{{file, old, replacement}}}
	}
	inSim := func(name, test, file, old, replacement string) fault {
		return fault{name: "reversals: " + name, unit: test, unitIn: "harness/sim", edits: []edit{{file, old, replacement}}}
	}
	faults = append(faults,
		inModel("a fix's add comes back without the add that it reverses", rule, "case o == Returns && (", "case false && ("),
		inModel("the planner is not told of ties", reading, "if len(ends) > 0 {", "if false {"),
		inSim("an add goes from beneath its opposite", "TestAddIsNotTakenBackAgainAfterItsInvoiceIsPurged", rule, "case a == Leaves && (", "case false && ("),
		inSim("a revert overlooks another's add", "TestFixSeesARewindThatCutsAnEarlierFixAfterItHasBegun", "storage/query/fix_revert.go", "case w.reversedBy != nil:", "case false:"),
		inSim("a revert does not read a balance again after another", "TestTwoRevertsAtOnceReverseAnAddOnce", "storage/query/fix_changes.go", "&& pb.FixOfTag(s.Tag) != 0 {", "&& false {"),
	)
}
