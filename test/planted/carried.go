package main

func init() {
	const model = "TestEveryBatchLeavesJustTheLiveLocksAndDecisions"
	faults = append(faults, []fault{
		{name: "the applied record leaves out the locks that it carries", unit: model, takesPeers: true, edits: []edit{
			{"kv/replica.saveApplied", "s.locks.stillCarried(s.writer(b), s.applied.Stamp)", "$0[:0]"},
		}},
		{name: "a lock that is no longer carried gets no record", unit: model, takesPeers: true, edits: []edit{
			{"kv/replica.stillCarried", "w.set(keyOfAttempt(lockKey, l.Id), l.Lock)", ""},
		}},
		{name: "a restart stops carrying the locks that it has found", unit: model, takesPeers: true, edits: []edit{
			{"kv/replica.loadApplied", "l.SizeVT(), true", "l.SizeVT(), false"},
		}},
		{name: "a decision gets no record", unit: model, takesPeers: true, edits: []edit{
			{"kv/replica/decision_records.go", "w.set(keyOfAttempt(decisionKey, d.Id), d)", ""},
		}},
		{name: "a decision lets a second copy of its commit through", script: true, edits: []edit{
			{"kv/commit.checkUndecided", " || p.replica.Decisions().Find(c.Id) != nil", ""},
		}},
		{name: "the decisions that release 0.5.0 carried get no records", unit: "TestDecisionsThatWereCarriedGetRecords", takesPeers: true, edits: []edit{
			{"kv/replica.saveApplied", "s.decisions.storeCarried(s.writer(b))", ""},
		}},
		{name: "a removed replica keeps the applied record that it carried last", unit: "TestTombstoneReplacesTheAppliedRecordOfItsBatch", unitIn: "kv/replica", edits: []edit{
			{"storage/mvcc.ClearRecords", "b.rewrites.forget(rangeID)", ""},
		}},
	}...)
}
