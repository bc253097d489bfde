package main

func init() {
	const model = "TestEveryBatchLeavesJustTheLiveLocksAndDecisions"
	faults = append(faults, []fault{
		{name: "the applied record leaves out the locks that it carries", unit: model, takesPeers: true, edits: []edit{
			{"kv/replica.saveApplied", "s.locks.carried.fields...", "s.locks.carried.fields[:0]..."},
		}},
		{name: "the applied record leaves out the decisions that it carries", unit: model, takesPeers: true, edits: []edit{
			{"kv/replica.saveApplied", "s.decisions.carried.fields...", "s.decisions.carried.fields[:0]..."},
		}},
		{name: "a lock that is no longer carried gets no record", unit: model, takesPeers: true, edits: []edit{
			{"kv/replica.shed", "w.batch.SetRecord(w.desc.Id, kind.keyOf(c.records[0].id), c.valueAt(0))", ""},
		}},
		{name: "a restart stops carrying the locks that it has found", unit: model, takesPeers: true, edits: []edit{
			{"kv/replica.loadApplied", "encodeInto(s.locks.carried.add(carriedLocks, concurrency.IDOf(l.Id), l.SizeVT(), a.Stamp), l)", ""},
		}},
		{name: "a removed replica keeps the applied record that it carried last", unit: "TestTombstoneReplacesTheAppliedRecordOfItsBatch", unitIn: "kv/replica", edits: []edit{
			{"storage/mvcc.ClearRecords", "b.rewrites.forget(rangeID)", ""},
		}},
		{name: "a forgotten decision lets a second copy of its commit through", script: true, edits: []edit{
			{"kv/commit.checkUndecided", " || p.term.hasForgotten(c.Id)", ""},
		}},
		{name: "a leader forgets a forgotten decision before its deadline", script: true, edits: []edit{
			{"kv/commit.expireForgotten", "now > d.keepUntil", "now > d.at"},
		}},
		{name: "a follower reads past a lock that it has left packed", unit: "TestFollowerWaitsForAPackedLock", takesPeers: true, edits: []edit{
			{"kv/replica/lock_records.go", "t.carried.unpack(t)", ""},
		}},
		{name: "a new leader misses a decision that it has left packed", unit: "TestFollowerWaitsForAPackedLock", takesPeers: true, edits: []edit{
			{"kv/replica/decision_records.go", "t.carried.unpack(t)\n\treturn &t.table", "return &t.table"},
		}},
	}...)
}
