package main

func init() {
	faults = append(faults, []fault{
		{name: "stripes: a half starts before the engine has its split", unit: "TestNewHalfReadsWhatTheOldStripeHadApplied", unitIn: "kv/store", edits: []edit{
			{"kv/replica.startHalf", "e.Host.Commit()", ""},
		}},
		{name: "stripes: a division's step waits in one half's batch", unit: "TestHalfSeesAtOnceWhatTheOtherHasDivided", unitIn: "kv/store", edits: []edit{
			{"kv/replica.splitStored", "d.stored = true", ""},
		}},
		{name: "stripes: a request is served by the stripe that had its key", unit: "TestRequestFollowsItsKeyToAnotherStripe", edits: []edit{
			{"kv/store/dispatch.go", "case owner != s:", "case owner == nil:"},
		}},
		{name: "stripes: a half starts in the midst of them", edits: []edit{
			{"kv/replica.applySplit", "r.env.Host.Defer(func() { r.env.startHalf(right, index, leading) })", "r.env.startHalf(right, index, leading)"},
		}},
		{name: "stripes: time closes once the first has heard of a lease", unit: "TestNoTimeIsClosedWhileAnyStripeHasYetToHearOfALease", edits: []edit{
			{"kv/store.allTold", "l.stripes,", "l.stripes[:1],"},
		}},
		{name: "stripes: the log is shortened with only one committed", unit: "TestLogIsShortenedOnlyOnceEveryStripeHasCommitted", edits: []edit{
			{"kv/store.shortenLog", "s.loop.commit()", "s.loop.stripes[0].commit()"},
		}},
		{name: "stripes: each lets a large write through", unit: "TestLargeWriteWaitsForOneInAnotherStripe", edits: []edit{
			{"kv/replica.storingBulkBeside", "max(r.env.Stamped, claimed)", "r.env.Stamped"},
		}},
		{name: "stripes: a dead span is learnt beside a commit", unit: "TestOnlyWhatNeedsEveryWriteWaitsForABatch", edits: []edit{
			{"storage/mvcc/dead.go", "the next\n\tx.commits.Lock()\n\tdefer x.commits.Unlock()", "the next"},
		}},
	}...)
}
