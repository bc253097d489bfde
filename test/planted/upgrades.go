package main

func init() {
	faults = append(faults, []fault{
		{name: "upgrade: nodes of release 0.3.0 are let in", unit: "TestGreetingsThatAreRefused", edits: []edit{
			{"transport.statedVersions", "role == pb.Greeting_CLIENT", "role >= pb.Greeting_CLIENT"},
		}},
		{name: "seeds: init hears only the first address of a name", unit: "TestOneNameStandsForAllItsNodes", edits: []edit{
			{"cluster/node.greetSeed", "!route.NamesSeveral(families)", "true || route.NamesSeveral(families)"},
		}},
	}...)
}
