package main

func init() {
	faults = append(faults, []fault{
		{name: "a request that is delivered twice is served twice", edits: []edit{
			{"kv/route.admit", "case seen&bit != 0:", "case false:"},
		}},
		{name: "a request to change the records never grows too old", edits: []edit{
			{"kv/route.admit", "case date < now-tryLife, date < r.floor && needsFloor(req):", "case false:"},
			{"kv/route.vouch", "case req.Clock > o.Expires:", "case false:"},
		}, scenario: "TestLateRequests"},
		{name: "a request to write never grows too old", scenario: "TestLateRequests", edits: []edit{
			{"kv/route.admit", "case date < now-tryLife,", "case date < now-tryLife && req.GetTxn() == nil,"},
			{"kv/replica.checkOrder", "max(d.r.lead.began, d.r.env.Clock.Now()-memory, d.r.applied.Threshold)", "d.r.lead.began"},
			{"kv/replica.checkSinceRewind", "r.env.rewinds.after(t)", "false"},
		}},
		{name: "a request from before a rewind lands behind it", edits: []edit{
			{"kv/replica.checkSinceRewind", "r.env.rewinds.after(t)", "false"},
		}},
		{name: "a request from before a rewind is refused only at its anchor", scenario: "TestAbandonedWriteDoesNotLandBehindARewind", edits: []edit{
			{"kv/commit.Prepare", "p.replica.CheckTry(asked.Txn, nil, false)", "error(nil)"},
			{"kv/replica.CheckTry", "p.checkSinceRewind", "func(*pb.Txn) error { return nil }"},
		}},
		{name: "a node that wakes sends a request again under a new date", scenario: "TestFrozenNodeDoesNotMakeAnOldChange", edits: []edit{
			{"kv/route.vouch", "case req.Clock > o.Expires:", "case false:"},
		}},
		{name: "a request for a rewind outlives a listing without it", scenario: "TestRewindThatIsNotOnRecordNeverRuns", edits: []edit{
			{"cluster/meta.Void", "tx.Delete(ticket.Key)", "_ = ticket"},
		}},
		{name: "a request to change a user writes back a record that it read earlier", edits: []edit{
			{"cluster/meta.editUser", "e, err := tx.Get(userPrefix + name)\n\tif err != nil {", "e, err := tx.Peek(userPrefix + name)\n\tif err != nil {"},
		}},
		{name: "a request to change a setting writes back the others as it read them", edits: []edit{
			{"cluster/meta.Configure", "return db.Once(ctx, nil, func(tx *Tx) error {\n\t\tw, err := tx.window()", "return db.Once(ctx, nil, func(tx *Tx) error {\n\t\tw, err := tx.peekWindow()"},
		}},
		{name: "a request to renew a pin replaces it", edits: []edit{
			{"cluster/meta.PutPin", "if old == nil {", "if old == nil || ttl >= 0 {"},
		}},
		{name: "no request is relayed", scenario: "TestEachLinkCutInTurn", edits: []edit{
			{"kv/route.way", "t.via = t.link.relay(); t.via != (target{})", "$0 && false"},
		}},
		{name: "a client's requests go to whichever cluster answers first", unit: "TestNewClientNeverChoosesBetweenClusters", edits: []edit{
			{"kv/route.pollEndpoints", " && c.hearStrangers(p)", ""},
		}},
	}...)
}
