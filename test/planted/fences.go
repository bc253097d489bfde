package main

func init() {
	const (
		replica, coordinator = "kv/replica/fence.go", "cluster/rewind/fence.go"
		late                 = "TestWriteReachesASparedRangeJustBeforeTheCommit"
	)
	faults = append(faults, []fault{
		{name: "fences: one round is enough", scenario: late, edits: []edit{
			{coordinator, "case r.At >= r.commit:", "case r.At >= r.commit:\nr.commit = c.cfg.Clock.Stamp()\ncase false:"},
		}},
		{name: "fences: a late write does not concern a rewind", scenario: late, edits: []edit{
			{replica, "some && r.changes.Chooses(filter, p.Since)", "false"},
		}},
		{name: "fences: a late span delete does not", script: true, edits: []edit{
			{replica, " || r.changes.erased > p.Since", ""},
		}},
		{name: "fences: a write that the index has forgotten does not", scenario: late, edits: []edit{
			{replica, "!r.changes.Recalls(p.Since) || ", ""},
		}},
		{name: "fences: a prepared transaction does not", scenario: late, edits: []edit{
			{replica, "slices.ContainsFunc(r.locks, pending)", "slices.ContainsFunc(r.locks[:0], pending)"},
		}},
		{name: "fences: what the plan found does not", edits: []edit{
			{replica, "keys.Meet(p.Spare.Concerned, p.Lock.Spans), ", ""},
		}},
		{name: "fences: only chosen writes concern a rewind that discards", script: true, edits: []edit{
			{replica, "rule.GetDependents() == pb.Rule_UNDO", "false"},
		}},
		{name: "fences: a range is spared with writes still replicating", script: true, edits: []edit{
			{replica, "safe < p.Spare.At", "false"},
		}},
		{name: "fences: a range that was written is not read again", scenario: "TestTheRuleHoldsAtTheCommit", edits: []edit{
			{replica, "if written && ", "if false && written && "},
		}},
		{name: "fences: a rewind refuses earlier tries for other keys", scenario: "TestManySmallRewindsLetWritesThrough", edits: []edit{
			{"kv/replica/recent_rewinds.go", "r.at > t.Sent && ", "r.at > t.Sent || "},
		}},
		{name: "wide: a node's refusals are dropped", edits: []edit{
			{"kv/route/wide.go", "append(missed, rest...)", "append(missed[:0], rest...)"},
		}},
		{name: "wide: a node does not say where it stopped", edits: []edit{
			{"kv/store/wide.go", "w.result.Resume = w.key()", ""},
		}},
	}...)
}
