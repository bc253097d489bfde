package main

func init() {
	faults = append(faults, []fault{
		// Adds beside each other.
		{name: "an add sees the first write in flight, not the last", edits: []edit{
			{"kv/replica.pending", "for i := len(p.inflight) - 1; i >= 0; i-- {", "for i := range p.inflight {"},
		}},
		{name: "an add misses a resolve in flight", edits: []edit{
			{"kv/replica.pending", "l.CommitsBy(next.command.Resolve.Outcome)", "false"},
		}},
		{name: "an add sees an aborted lock's write", edits: []edit{
			{"kv/replica.pending", "l.CommitsBy(next.command.Resolve.Outcome)", "true"},
		}},
		{name: "an add sees a second resolve as a new write", script: true, edits: []edit{
			{"kv/replica.free", "return p.command.Resolve != nil &&", "return false &&"},
		}},
		{name: "an add is refused before the writes that it saw commit", edits: []edit{
			{"kv/replica.ReadTime", "ok && !p.lead.changedInFlight(g) {", "ok {"},
		}},
		{name: "an add passes a lock in flight", edits: []edit{
			{"kv/replica.InFlight", "p.takes != nil && p.takes.Blocks(g) || ", ""},
		}},
		{name: "an add wraps around", script: true, edits: []edit{
			{"kv/eval.sum", "keys.Add(n, w.Amount)", "n+w.Amount, true"},
		}},
		{name: "an add that fails elsewhere commits at the anchor", edits: []edit{
			{"kv/txn.total", "cmp.Or(total.Error, f.GetError())", "cmp.Or(total.Error)"},
		}},
		{name: "an add's retry returns later results", edits: []edit{
			{"kv/txn.readSums", "added, earlier.At,", "added, 0,"},
		}},
		{name: "an add's two retries both find nothing", script: true, edits: []edit{
			{"kv/replica.earlier", " || s.logged != logged", ""},
		}},

		// Evaluation off the loop.
		{name: "a lookup misses a write logged meanwhile", edits: []edit{
			{"kv/replica.logProposal", "\tr.lead.lookups.outdate(&next)\n", ""},
		}},
		{name: "a lookup misses a write already in flight", script: true, edits: []edit{
			{"kv/replica.evaluate", "= exclusive, ls.r.lead.changedInFlight(&q.Guard)", "= exclusive, false"},
		}},
		{name: "a lookup is used after it is no longer watched", script: true, edits: []edit{
			{"kv/replica.retireLookups", "l.stale, l.verdict = true, eval.Verdict{}", ""},
		}},
		{name: "a lookup runs on the loop", script: true, edits: []edit{
			{"kv/replica.lookUpOnly", "accepted := host.Offload(getsUnless(bulk), func() {", "accepted := func(f func()) bool { f(); return true }(func() {"},
		}},

		// What a version records.
		{name: "a count leaves out the other ranges", script: true, edits: []edit{
			{"kv/commit.Commit", "here.Count()+elsewhere.GetCount()", "here.Count()"},
		}},
		{name: "a lock forgets its user", script: true, edits: []edit{
			{"kv/commit.Prepare", " User: t.User,", ""},
		}},

		// Locks.
		{name: "a writer passes a shared lock", edits: []edit{
			{"kv/concurrency.Blocks", "len(l.Shared) > 0 && l.MayMeet", "false && l.MayMeet"},
		}},
		{name: "locks share nothing", script: true, edits: []edit{
			{"kv/commit.Prepare", "l.Shared = keys.Subtract(l.Spans, q.Written())", "_ = keys.Subtract"},
		}},
		{name: "a waiting scan keeps puts waiting", script: true, edits: []edit{
			{"kv/concurrency.ahead", "(w.excludes || !fleeting)", "(true || fleeting)"},
		}},
		{name: "a stuck lock keeps a queue behind it", script: true, edits: []edit{
			{"kv/concurrency.patienceWith", "2*g.slowestLock) - m.AgeOf(l)", "2*g.slowestLock)"},
		}},
		{name: "slow locks pass a waiting scan for ever", script: true, edits: []edit{
			{"kv/concurrency.patienceWith", "2*g.slowestLock", "0"},
		}},
		{name: "two commits that wait for each other take their time", script: true, edits: []edit{
			{"kv/concurrency.obstacle", " || keys.Has(g.elsewhere(), l.Anchor)", ""},
		}},
		{name: "an attempt that has ended still takes its lock", script: true, edits: []edit{
			{"kv/commit.Resolve", "if unlocked || l != nil", "if l != nil"},
		}},
		{name: "arming ignores locks", script: true, edits: []edit{
			{"kv/replica.probe", "l.Stamp <= q.Since &&", "$0 false &&"},
		}},
	}...)
}
