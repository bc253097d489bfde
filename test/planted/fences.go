package main

func init() {
	const (
		replica, coordinator = "kv/replica/fence.go", "cluster/rewind/fence.go"
		late                 = "TestWriteReachesASparedRangeJustBeforeTheCommit"
	)
	faults = append(faults, []fault{
		{name: "fences: only the first sweep's ranges are read", scenario: late, edits: []edit{
			{"cluster/rewind/last_round.go", "l.read(ctx, r.written)", ""},
		}},
		{name: "fences: the guard of counters reads everything again", scenario: "TestGuardOfCountersReadsNothingMore", edits: []edit{
			{"cluster/rewind/planning.go", "c.numbers.Harmless = repair.Harmless(c.plan)", ""},
		}},
		{name: "fences: a listing's plan is taken", scenario: "TestRepairDoesNotBeginFromAListingsPlan", edits: []edit{
			{"cluster/rewind/previews.go", "at == 0 && k.previewed", "at == 0"},
		}},
		{name: "fences: one round is enough", scenario: late, edits: []edit{
			{coordinator, "case r.At >= r.commit:", "case r.At >= r.commit:\nr.commit = c.cfg.Clock.Stamp()\ncase false:"},
		}},
		{name: "fences: a hold that has lapsed is taken to stand", scenario: late, edits: []edit{
			{replica, "r.conflicts.Held(p.Lock.Id, p.Lock.Spans, p.Spare.At) ||", "true ||"},
		}},
		{name: "fences: a prepared transaction disturbs no range", script: true, edits: []edit{
			{replica, "r.lockTable().Below(&q.Guard, math.MaxInt64) == nil", "math.MaxInt64 > 0"},
		}},
		{name: "fences: a write in flight disturbs no range", script: true, edits: []edit{
			{replica, " && !r.lead.changedInFlight(&q.Guard)", ""},
		}},
		{name: "fences: a write that is not chosen disturbs no range", script: true, edits: []edit{
			{replica, "r.applied.LastWrite <= p.Spare.Began && ", ""},
		}},
		{name: "fences: a range is spared with writes still replicating", script: true, edits: []edit{
			{replica, "Applied: true, ", ""},
		}},
		{name: "fences: a spared range takes writes sent before the rewind", scenario: "TestAbandonedWriteDoesNotLandInASparedRange", edits: []edit{
			{replica, "r.env.rewinds.note(", "_ = r.env.rewinds.note\nfunc(...any) {}("},
		}},
		{name: "fences: a late write does not concern a rewind", edits: []edit{
			{replica, "r.Changes.writers.mayConcern(p.Lock.Fence.Rule, p.Since)", "false"},
		}},
		{name: "fences: a late span delete does not", script: true, edits: []edit{
			{"kv/replica/write_set.go", "r.Changes.writers.noteUnattributed(s.at)", ""},
		}},
		{name: "fences: a write from before a restart does not", edits: []edit{
			{"kv/replica/change_index.go", "writers{unattributed: s.applied.LastWrite}", "writers{}"},
		}},
		{name: "fences: what the plan found does not", edits: []edit{
			{replica, "case keys.Meet(p.Spare.Concerned, p.Lock.Spans):", "case keys.Meet(nil, nil):"},
		}},
		{name: "fences: only chosen writes concern a rewind that discards", script: true, edits: []edit{
			{"kv/replica/writers.go", "rule.GetDependents() == pb.Rule_UNDO", "false"},
		}},
		{name: "fences: a range that was written is not read again", scenario: "TestTheRuleHoldsAtTheCommit", edits: []edit{
			{replica, "Written: written", "Written: false"},
		}},
		{name: "fences: a rewind refuses earlier tries for other keys", scenario: "TestManySmallRewindsLetWritesThrough", edits: []edit{
			{"kv/replica.after", "r.at > t.Sent && ", "r.at > t.Sent || "},
		}},
		{name: "wide: a node's refusals are dropped", edits: []edit{
			{"kv/route.share", "append(missed, rest...)", "append(missed[:0], rest...)"},
		}},
		{name: "wide: a node does not say where it stopped", edits: []edit{
			{"kv/store.proceed", "w.result.Resume = w.key()", ""},
		}},
	}...)
}
