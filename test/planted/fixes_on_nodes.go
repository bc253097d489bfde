package main

func init() {
	faults = append(faults, []fault{
		{name: "fix: a put needs no unchanged version", scenario: "TestFixesInStorms", edits: []edit{
			{"cluster/fix.appendTo", "Key: k.Key, At: k.At}", "Key: k.Key, Comparison: pb.Condition_AT_LEAST}"},
		}},
		{name: "fix: an earlier fix holds nothing", scenario: "TestFixesInStorms", edits: []edit{
			{"storage/query.gather", "Fix: pb.FixOfTag(w.By.Tag) != 0", "Fix: false"},
		}},
		{name: "fix: a value stands that was worked out for a transaction that stays", scenario: "TestFixesInStorms", edits: []edit{
			{"cluster/fix.take", "g.stale || stale && last.put", "false"},
		}},
		{name: "fix: a write that a rewind took back counts as on", scenario: "TestFixesInStorms", edits: []edit{
			{"storage/query.readChain", "w.On = w.On || r.query.Tally", "w.On = true"},
		}},
		{name: "fix: an undo brings it back after a cut", unit: "TestNoShortSequenceOfRepairsCountsAnAddTwice", unitIn: "harness/sim", edits: []edit{
			{"cluster/rewind.judge", "case s.effect&restoresFix != 0:", "case false:"},
		}},
		{name: "fix: a cut of an earlier fix since the snapshot goes unseen", unit: "TestFixSeesARewindThatCutsAnEarlierFixAfterItHasBegun", unitIn: "harness/sim", edits: []edit{
			{"storage/query.readChain", "r.unsettled = w.By", "r.unsettled = nil"},
		}},
		{name: "fix: a draft's reads are no conditions", scenario: "TestDraftIsPreviewedAsItCommits", edits: []edit{
			{"cluster/fix.newDraft", "append(named, t.ReadKeys...)", "named"},
		}},
		{name: "fix: a put since does not stop the reversal of an add", unit: "TestFixSeesWhatHappensAsItCommits", unitIn: "harness/sim", edits: []edit{
			{"storage/mvcc.ReplacedSince", "!h.Load(v).Added", "v.At == 0"},
		}},
		{name: "fix: a span delete over an absent key is no change", unit: "TestFixSeesWhatHappensAsItCommits", unitIn: "harness/sim", edits: []edit{
			{"storage/mvcc.ReplacedSince", "replaced || exists", "replaced || exists || since > 0"},
		}},
		{name: "fix: a purge leaves drafts in the meta range", scenario: "TestPurgeReachesTheExpressionAndTheDraftOfAFix", edits: []edit{
			{"cluster/fix.predates", "return erasedAfter(stored, e)", "return false"},
		}},
	}...)
}
