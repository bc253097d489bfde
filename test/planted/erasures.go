package main

func init() {
	const (
		hides   = "TestErasureHidesInASecondAndLeavesTransactionsWhole"
		purges  = "TestErasureIsPurgedUnderAPinThatStillAllowsARepair"
		backups = "TestErasureReachesBackupsThroughAStoreThatFailsAndStalls"
	)
	faults = append(faults, []fault{
		{name: "erasure: a page keeps the erased keys", scenario: hides, edits: []edit{
			{"kv/replica.hideErased", "keys.Subtract(p.Spans, erased)", "keys.Subtract(p.Spans, nil)"},
		}},
		{name: "erasure: a client does not tell a lost node what it has missed", unit: "TestLostNodeThatRunsOnGivesNoErasedData", unitIn: "cluster/node", edits: []edit{
			{"kv/route.hearOfErasures", "r.cfg.Self == 0", "false"},
		}},
		{name: "erasure: a span is unchanged though its keys have been erased", scenario: "TestUnchangedDatesAnErasureAtEveryStage", edits: []edit{
			{"kv/replica.falsifies", "er.hides() &&", "false &&"},
		}},
		{name: "erasure: a page does not say what it has left out", scenario: hides, edits: []edit{
			{"kv/replica.pageResponse", "Erased: erased,", ""},
		}},
		{name: "erasure: a preview's summary counts the erased keys", scenario: hides, edits: []edit{
			{"kv/replica.read", "limits.Erased = erased", "limits.Erased = nil"},
		}},
		{name: "erasure: a planner does not see the hidden keys", scenario: hides, edits: []edit{
			{"kv/replica.hideErased", "|| p.SeesErased()", ""},
		}},
		{name: "erasure: a node that does not answer is not waited for", scenario: "TestErasureWaitsForANodeThatIsCutOff", edits: []edit{
			{"cluster/erasure.askNodes", "case err != nil:", "case false:"},
		}},
		{name: "erasure: an old disk answers before it has caught up", scenario: "TestErasureHoldsOnAnOldDisk", edits: []edit{
			{"kv/replica.mayLackErasures", "!caughtUp &&", "!caughtUp && false &&"},
		}},
		{name: "erasure: a disk that knows of no erasure answers at once", scenario: "TestFirstErasureHoldsOnAnOldDiskThatIsCutOff", edits: []edit{
			{"kv/replica.mayLackErasures", "!caughtUp &&", "!caughtUp && er.hides() &&"},
			{"kv/replica.readAsOf", "r.order.AsMember(&q.Wait)", ""}, // a second guard
		}},
		{name: "erasure: a reverted node goes by its old list", scenario: "TestFirstErasureHoldsAfterARevertThatIsCutOff", edits: []edit{
			{"kv/store.newIncarnation", "s.shared.StaleErasures.Raise()", ""},
		}},
		{name: "erasure: a reverted meta leader answers its own report", scenario: "TestFirstErasureHoldsAfterTheMetaLeaderIsReverted", edits: []edit{
			{"kv/store.newIncarnation", "s.statusSnapshot.Store(", "_ = ("},
		}},
		{name: "erasure: the Raft log is not scrubbed", scenario: purges, edits: []edit{
			{"kv/store.scrubFiles", "s.scrubLog,", ""},
		}},
		{name: "erasure: other ranges' indexes are not scrubbed", scenario: purges, edits: []edit{
			{"kv/store.scrubFiles", "s.scrubChangeIndexes,", ""},
		}},
		{name: "erasure: the tables are not scrubbed", scenario: purges, edits: []edit{
			{"kv/store.scrubFiles", "s.scrubEngine,", ""},
		}},
		{name: "erasure: a snapshot on the wire is not waited for", scenario: "TestPurgeWaitsForASnapshotOnTheWire", edits: []edit{
			{"kv/store.receivesValuesOf", "in.offer.Scrubbed < id", "false"},
		}},
		{name: "erasure: a scrub counts for erasures that came due after it began", scenario: "TestPurgeKeepsUpWithSteadyErasures", edits: []edit{
			{"kv/store.checkScrub", "false, s.scrub.aim", "false, s.shared.Erasures.GetDue()"},
		}},
		{name: "erasure: a pinned repair misses the purged writes", scenario: purges, edits: []edit{
			{"cluster/repair.checkOthers", "&& !p.mayLackErasedWrites()", ""},
		}},
		{name: "erasure: a store that fails is not waited for", scenario: backups, edits: []edit{
			{"cluster/erasure.Hide", "err = s.TellBackups(ctx)", "_ = s.TellBackups(ctx)"},
		}},
		{name: "erasure: a restore loads the erased keys", scenario: backups, edits: []edit{
			{"cluster/backup.store", "&& !keys.Has(r.Source.Erased, v.Key)", ""},
		}},
	}...)
}
