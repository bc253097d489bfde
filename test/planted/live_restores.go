package main

func init() {
	const storm, busy, erasure = "TestLiveRestoresInAStorm", "TestLiveRestoreIsNotStarved", "TestLiveRestoreMeetsAnErasure"
	faults = append(faults, []fault{
		{name: "live restore: a patch has no condition", scenario: busy, edits: []edit{
			{"../client.commitPart", "If: unchanged,", "If: unchanged[:0],"},
		}},
		{name: "live restore: a replacement deletes nothing", scenario: busy, edits: []edit{
			{"../client.replacement", "needsDelete(span, left)", "len(p.rows) == 0"},
		}},
		{name: "live restore: an erasure during it is not looked up", scenario: erasure, edits: []edit{
			{"../client.restorePart", "errors.Is(err, ErrErased)", "false"},
		}},
		{name: "live restore: too much goes in parts unasked", scenario: "TestLiveRestoreGoesInPartsOnlyIfToldTo", edits: []edit{
			{"../client.restorePart", "!r.plan.InParts", "false"},
		}},
		{name: "live restore: it resumes from the start", scenario: "TestLiveRestoreResumesAfterItsLastPart", edits: []edit{
			{"../client.resume", "Start: was.Next", ""},
		}},
		{name: "live restore: it resumes what was taken back", scenario: "TestLiveRestoreIsNotResumedAfterAnyTakeBack", edits: []edit{
			{"../client.checkFinishedParts", `blamed != ""`, "false"},
		}},
		{name: "live restore: a take-back while it runs is missed", scenario: "TestLiveRestoreNoticesATakeBackWhileItRuns", edits: []edit{
			{"../client.disturbedSince", "keys.Common(spans, own)", "keys.Common(nil, own)"},
		}},
		{name: "live restore: it resumes what a recovery lost", unit: "TestLiveRestoreIsNotResumedAfterARecoveryOfItsKeys", unitIn: "cluster/node", edits: []edit{
			{"../client.disturbedSince", "recoveries[n-1].At > since", "false"},
		}},
		{name: "live restore: its counts come from its record", scenario: "TestLiveRestoreCountsPartsThatItDidNotRecord", edits: []edit{
			{"../client.countOtherCalls", "by.Tag == r.result.Tag()", "false"},
		}},
		{name: "live restore: the oldest version of a key counts", scenario: storm, edits: []edit{
			{"cluster/backup.merge", "cmp.Compare(b.at, a.at)", "cmp.Compare(a.at, b.at)"},
		}},
		{name: "live restore: a page does not say where it ended", scenario: storm, edits: []edit{
			{"cluster/backup.Read", "Resume: p.end, ", ""},
		}},
	}...)
}
