package main

func init() {
	faults = append(faults, []fault{
		{name: "upgrade: nodes of the last release are let in at any cluster version", unit: "TestNodeOfTheLastReleaseIsLetInOnlyAtItsVersion", edits: []edit{
			{"transport.statedVersions", "role == pb.Greeting_CLIENT", "role >= pb.Greeting_CLIENT"},
		}},
		{name: "seeds: init hears only the first address of a name", unit: "TestOneNameStandsForAllItsNodes", edits: []edit{
			{"cluster/node.greetSeed", "!route.NamesSeveral(families)", "true || route.NamesSeveral(families)"},
		}},
	}...)
}
