package main

func init() {
	faults = append(faults, []fault{
		{name: "absence: only leaders keep a backlog", scenario: "TestBacklogOutlastsRestartsAndItsLeader", edits: []edit{
			{"kv/store.lacked", "case away > 0:", "case false:"},
		}},
		{name: "absence: the half of a missed split gets a snapshot", scenario: "TestAbsentNodeMissesASplit", edits: []edit{
			{"kv/store.nextBackfill", "case applied+1 >= first:", "case id > 2:\nreturn nil, nil, errNeedsSnapshot\n$0"},
		}},
		{name: "absence: the backlog stays on a full disk", scenario: "TestBacklogGivesWayToAFullDisk", edits: []edit{
			{"kv/store.backlogRoom", "r.short() || r.starved", "false"},
		}},
		{name: "absence: a backlog loses its entries' data", scenario: "TestAbsentNodeIsSentWhatItMissed", edits: []edit{
			{"storage/backlog.Read", "if after == r.After {", "all.Entries[len(all.Entries)-1].Data = nil\n$0"},
		}},
	}...)
}
