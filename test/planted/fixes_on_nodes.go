package main

func init() {
	faults = append(faults, []fault{
		{name: "fix: there is no round inside the fence", unit: "TestFixSeesWhatHappensAsItCommits", unitIn: "harness/sim", edits: []edit{
			{"cluster/fix.Advance", "; len(spans) > 0; spans", "; len(spans) > 0 && !fenced; spans"},
		}},
		{name: "fix: a plan follows the keys that it leaves", unit: "TestFixLeavesTheBusyKeysAmongItsOwn", unitIn: "harness/sim", edits: []edit{
			{"cluster/fix.named", "if s.Fix.GetDraft() != nil {", "if true {"},
		}},
		{name: "fix: a plan writes left keys, and no range minds", scenario: "TestFixesInStorms", edits: []edit{
			{"cluster/fix.named", "if s.Fix.GetDraft() != nil {", "if true {"},
			{"kv/replica.stagePiece", "p.Bounds != nil &&", "false &&"},
		}},
		{name: "fix: a range stages any key", unit: "TestRangeRefusesAPlanThatWritesALeftKey", unitIn: "harness/sim", edits: []edit{
			{"kv/replica.stagePiece", "p.Bounds != nil &&", "false &&"},
		}},
		{name: "fix: a key that an add created stays", unit: "TestRevertDeletesAKeyThatItsAddCreated", unitIn: "harness/sim", edits: []edit{
			{"storage/query.createdByAdd", "len(r.past) != 1", "true"},
		}},
		{name: "fix: a span delete that was rewound keeps a restore out", unit: "TestLiveRestoreKeepsOnlyTheSpanDeletesThatStand", unitIn: "harness/sim", edits: []edit{
			{"cluster/fix.standingSpans", "; r.Off {", "; false {"},
		}},
		{name: "fix: a plan trusts the fences of an attempt that failed", unit: "TestFixSeesAWriteBehindALapsedFence", unitIn: "harness/sim", edits: []edit{
			{"cluster/fix.Advance", "return s.checkWriters()", "s.followed(s.Watched, at); return s.checkWriters()"},
		}},
		{name: "fix: an erased key stays in the plan", unit: "TestErasureTakesOnlyItsOwnPartOfAFix", unitIn: "harness/sim", edits: []edit{
			{"cluster/fix/withdraw.go", "err = s.follower.withdraw(ctx, p, erased)", "_ = p"},
		}},
		{name: "fix: a restore forgets what it counted an erased key as", unit: "TestErasureTakesOnlyItsOwnPartOfALiveRestore", unitIn: "harness/sim", edits: []edit{
			{"cluster/fix.compare", "; q.SeesErased {", "; false {"},
		}},
		{name: "fix: it waits for ever on full disks", unit: "TestFixThatFillsTheDisksIsRefusedAndDropsItsPieces", unitIn: "harness/sim", edits: []edit{
			{"cluster/fix.persist", "!pb.Is(err, pb.Code_DISK_FULL)", "true"},
		}},
		{name: "fix: a failed one stays in the log", unit: "TestLogGivesWayOnceAFixHasFailedOnFullDisks", unitIn: "harness/sim", edits: []edit{
			{"kv/store.logGivesWay", "s.shared.DroppedFix.Load()", "false"},
		}},
		{name: "fix: a round takes every change", unit: "TestFixTakesChangesInRoundsAndKeepsThoseThatEnded", unitIn: "harness/sim", edits: []edit{
			{"cluster/fix.listSomeChanges", "held += take(change)", "take(change)"},
		}},
		{name: "fix: a drafted add does not mind a put", unit: "TestFixSeesWhatHappensAsItCommits", unitIn: "harness/sim", edits: []edit{
			{"cluster/fix/draft_plan.go", "!k.guarded && c.Replaced != nil", "false"},
		}},
		{name: "fix: a row that has come to stay is not retracted", unit: "TestFixSeesWhatHappensAsItCommits", unitIn: "harness/sim", edits: []edit{
			{"cluster/fix/work.go", "if !done[string(k.Key)] && !shared(k) {", "if false {"},
		}},
		{name: "fix: a broken component keeps the puts that no longer go", unit: "TestFixSeesWhatHappensAsItCommits", unitIn: "harness/sim", edits: []edit{
			{"cluster/fix.replan", "if w.Since == 0 {", "if w.Since >= 0 {"},
		}},
		{name: "fix: a balance keeps the number that was first read", unit: "TestFixSeesWhatHappensAsItCommits", unitIn: "harness/sim", edits: []edit{
			{"cluster/fix/ledger_follow.go", "b.holds, b.known = c.CloneVT(), true", "b.known = true"},
		}},
		{name: "fix: a late piece replaces a newer one", unit: "TestLatePieceOfAFixChangesNothing", unitIn: "harness/sim", edits: []edit{
			{"kv/replica.applyPiece", " || old.Round > p.Round", ""},
		}},
		{name: "fix: the leader's cache outlasts the commit", scenario: "TestFixesInStorms", edits: []edit{
			{"kv/replica.commitFix", "r.Changes.noteUnlisted(at)", "r.noteWrite(at)"},
		}},
		{name: "fix: a drafted add leaves no trace", unit: "TestDraftedAddIsPreviewedAsAppliedAlready", unitIn: "harness/sim", edits: []edit{
			{"storage/query.readChange", "} else if q.Changes.Units {", "} else if false {"},
		}},
		{name: "fix: an earlier fix holds nothing", scenario: "TestFixesInStorms", edits: []edit{
			{"storage/query.gather", "Fix: r.mayHaveReverted(&w)", "Fix: false"},
		}},
		{name: "fix: a value stands that was worked out for a transaction that stays", scenario: "TestFixesInStorms", edits: []edit{
			{"cluster/fix.load", "k.put && t.staleKeys[k.record]", "false"},
		}},
		{name: "fix: a guess stands for a transaction that stays", scenario: "TestFixesInStorms", edits: []edit{
			{"cluster/fix.retractGuesses", "if k.guessable {", "if false {"},
		}},
		{name: "fix: another try's guess stands", unit: "TestGuessOfAnotherTryIsTakenBack", unitIn: "harness/sim", edits: []edit{
			{"cluster/fix.noteMisguessed", "append(w.result.Retract, k.Key)", "nil"},
		}},
		{name: "fix: a write that a rewind took back counts as on", scenario: "TestFixesInStorms", edits: []edit{
			{"storage/query.readChain", "w.On = w.On || r.query.Tally", "w.On = true"},
		}},
		{name: "fix: a draft's reads are no conditions", scenario: "TestDraftIsPreviewedAsItCommits", edits: []edit{
			{"cluster/fix.newDraft", "append(named, t.ReadKeys...)", "named"},
		}},
		{name: "fix: a put since does not stop the reversal of an add", unit: "TestFixSeesWhatHappensAsItCommits", unitIn: "harness/sim", edits: []edit{
			{"storage/query.readChange", "change.Replaced == nil && !s.Added", "false"},
		}},
		{name: "fix: a span delete over an absent key is no change", unit: "TestFixSeesWhatHappensAsItCommits", unitIn: "harness/sim", edits: []edit{
			{"storage/query.fixChanges", "range deletes.Found", "range deletes.Found[:0]"},
		}},
		{name: "fix: a purge leaves drafts in the meta range", scenario: "TestPurgeReachesTheExpressionAndTheDraftOfAFix", edits: []edit{
			{"cluster/fix.predates", "return erasedAfter(stored, e)", "return false"},
		}},
	}...)
}
