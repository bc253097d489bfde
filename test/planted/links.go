package main

func init() {
	faults = append(faults, fault{name: "a repair stays with a leader that cannot reach the new member", scenario: "TestRepairGoesRoundACutLink", edits: []edit{
		{"cluster/placement/repair.go", " || s.unmet)", ")"},
	}})
}
