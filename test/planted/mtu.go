package main

func init() {
	const file = "kv/store/links.go"
	faults = append(faults, []fault{
		{name: "a node with a wrong MTU keeps its leases", scenario: "TestAWrongMTUIsNoWorseThanADeadNode", edits: []edit{
			{file, "aside := choked && !needed", "aside := choked && !needed && false"},
		}},
		{name: "one link with a wrong MTU makes a node stand aside", scenario: "TestOneNarrowLinkPushesNobodyOut", edits: []edit{
			{file, "failed >= 2 && failed > len(ls)/2", "failed >= 1"},
		}},
		{name: "all nodes with a wrong MTU stand aside together", scenario: "TestNodesThatAllHaveAWrongMTUServeOn", edits: []edit{
			{file, "aside := choked && !needed", "aside := choked || needed"},
		}},
	}...)
}
