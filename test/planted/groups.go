package main

func init() {
	faults = append(faults, []fault{
		// What members see of each other.
		{name: "a group's member misses an earlier one's write elsewhere", edits: []edit{
			{"kv/commit.commitMember", "\t\ts.note(w.Key,", "if !keys.Contains(span, w.Key) {\ncontinue\n}\n$0"},
		}},
		{name: "a group's member misses an earlier one's write at their home", script: true, edits: []edit{
			{"kv/commit.commitMember", "command.Writes = append(command.Writes, w)", "$0\ncontinue"},
		}},
		{name: "a group reads what the one before it has seen", edits: []edit{
			{"kv/commit/group_keys.go", "s.seen, s.keys, s.unjudged = nil, nil, nil", "s.keys, s.unjudged = nil, nil"},
		}},
		{name: "a group's adds all start from the value locked", edits: []edit{
			{"kv/replica/group_lock.go", "if !written {", "if true || !written {"},
		}},
		{name: "a group's resolve applies a member that was refused", edits: []edit{
			{"kv/replica/group_lock.go", "if own.At == 0 || commit.HasLeft(l.Members[i]) {\n\t\t\tcontinue", "if own.At == 0 {\n\t\t\town = &pb.Outcome{At: outcome.At, Succeeded: true, Count: 2}"},
		}},
		{name: "a group's members share a tag", edits: []edit{
			{"kv/commit.lockedPart", "Sequence: t.Sequence, Tag: t.Tag,", "Sequence: t.Sequence,"},
		}},
		{name: "a group's members lose their users", edits: []edit{
			{"kv/commit.lockedPart", " User: t.User,", ""},
		}},
		{name: "a write misses all but the first member of a group's resolve", edits: []edit{
			{"kv/replica.pending", "for j := len(sets) - 1; j >= 0; j-- {", "for j := range sets {"},
		}},

		{name: "distant zones: locks and decisions wait for the batch", unit: "TestDistantZonesHurryTransfers", unitIn: "harness/sim", takesPeers: true, edits: []edit{
			{"kv/replica.isUrgent", "1500*time.Microsecond", "time.Hour"},
		}},

		// Atomicity.
		{name: "a group's member passes a lock", edits: []edit{
			{"kv/commit.screen", `if !p.conflicts.Obstructed(m, a) {`, "if true {"},
		}},
		{name: "a group commits after it was aborted", edits: []edit{
			{"kv/commit.CommitGroup", "p.checkUndecided(c, p.stripe.Clock.Now()); err != nil", "$0 && false"},
		}},
		{name: "a group's decision goes in an entry of its own", unit: "TestAGroupIsNeverCutBetweenEntries", takesPeers: true, edits: []edit{
			{"kv/replica.nextEntry", " || gathered[n-1].bound", ""},
		}},
		{name: "a split drops the members of a group's lock", edits: []edit{
			{"kv/replica.addPart", "range l.Members {", "range l.Members[:min(1, len(l.Members))] {"},
		}},
		{name: "a group's commit is taken for lost when it is interrupted", edits: []edit{
			{"kv/txn.fail", "!pb.Is(err, pb.Code_INTERRUPTED)", "true"},
		}},

		// Exactly once.
		{name: "a retry passes the group that holds its first try", edits: []edit{
			{"kv/concurrency.HoldsTry", "return len(l.Members) > 0 &&", "return false &&"},
		}},
		{name: "a group locks a try that its retry has overtaken", script: true, edits: []edit{
			{"kv/replica.CheckTry", "anchor != nil || ", ""},
		}},
		{name: "a group leaves no receipt at a member's anchor", script: true, edits: []edit{
			{"kv/replica.applyResolve", "r.leaveReceipts(l, res.Outcome)", ""},
		}},
		{name: "a retry across ranges looks for no earlier try", edits: []edit{
			{"kv/replica.passOn", "if t.Attempt == 0 && t.Idempotency == nil {", "if true {"},
		}},
		{name: "a delegated transaction is said not to have run when its answer is lost", edits: []edit{
			{"kv/txn.delegate", "m.answer(pb.Failure(forSender(err)))", "m.answer(pb.Failure(errTaken))"},
		}},

		// Freezes.
		{name: "a freeze does not wait for a group", script: true, edits: []edit{
			{"kv/replica.transactions", "return l.GetMembers()", "return nil"},
		}},
		{name: "a group passes a freeze where it locks", edits: []edit{
			{"kv/commit.readPart", "p.replica.CheckWrite(t, t.Then, t.Otherwise); err != nil", "$0 && false"},
		}},
		{name: "a group passes a freeze at its home", edits: []edit{
			{"kv/commit.commitMember", "keys.Branch(m.Part, v.Holds), nil); err != nil", "$0 && false"},
		}},
	}...)
}

func init() {
	faults = append(faults, []fault{
		{name: "clearing: a member is sent to no range but its first", takesPeers: true, edits: []edit{
			{"kv/txn.txnsFor", "if !namesAny(t, span) {", "if !namesAny(t, span) || g.queue.clearing && i > 0 && span == g.shares[len(g.shares)-1].span {"},
		}},
		{name: "clearing: a member is given the refusal of a range that is not its own", script: true, edits: []edit{
			{"kv/txn.hear", "left.Error != nil && m.clears:", "false:"},
		}},
		{name: "clearing: a member that is often left out is never waited for", script: true, edits: []edit{
			{"kv/txn.startGroup", "m.passed >= oftenPassed", "m.passed < 0"},
		}},
		{name: "clearing: a member that is nearly out of time ends its group", script: true, edits: []edit{
			{"kv/txn.startGroup", "g.began + min(", "g.began + min(q.until-g.began, "},
		}},
		{name: "clearing: a group waits for a stuck lock", script: true, edits: []edit{
			{"kv/commit.admitGroup", "a.Brief = isBrief(g)", "a.Brief = len(g.Awaited) == 0"},
		}},
		{name: "clearing: a group passes the resolve of the one before", script: true, edits: []edit{
			{"kv/commit.admitGroup", "!bytes.Equal(l.Anchor, q.GetPrepare().GetLock().GetAnchor())", "true"},
		}},
	}...)
}
