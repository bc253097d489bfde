package main

func init() {
	faults = append(faults, []fault{
		{name: "a replica is checked against a cached route", unit: "TestExactLookupHasWholeDescriptors", edits: []edit{
			{"cluster/node.serveLookup", "; l.Exact {", "; false {"},
		}},
	}...)
}
