package main

func init() {
	const spanDelete = "TestRestoredSpanDeleteHasItsStateOfTheMoment"
	unmarked := []edit{{"cluster/backup.Open", ", catalogFile, manifestFolder", ""}}
	faults = append(faults, []fault{
		{name: "backup: a full backup lacks the keys that have not changed", edits: []edit{
			{"cluster/backup.copyVersions", "Unchanged: req.Id.IsFull()", "Unchanged: false"},
		}},
		{name: "backup: a file ends inside a key", edits: []edit{
			{"cluster/backup.copyVersions", "found.UnfinishedAt == 0 &&", ""},
		}},
		{name: "backup: an increment starts a little late", edits: []edit{
			{"cluster/backup.firstStretch", "return span, t.Highest", "return span, t.Highest + 20_000"},
		}},
		{name: "backup: a restore keeps what came after its moment", edits: []edit{
			{"cluster/backup.store", "v.At <= r.Source.At &&", ""},
		}},
		{name: "backup: a restored range forgets that it has been rewound", edits: []edit{
			{"kv/replica.BootstrapRestored", "data.Rewound,", "0,"},
		}, takesPeers: true},
		{name: "backup: a restore lacks the span deletes", scenario: spanDelete, edits: []edit{
			{"cluster/backup.store", "piece.By.At <= r.Source.At", "false"},
		}},
		{name: "backup: a span delete is restored once for each backup that has it", scenario: spanDelete, edits: []edit{
			{"cluster/backup.storeSpanDelete", "commit.At <= m.From &&", "false &&"},
		}},
		{name: "backup: a span delete keeps a later rewind's switch", scenario: spanDelete, edits: []edit{
			{"cluster/backup.storeSpanDelete", "later >= 0", "later < -1"},
		}},
		{name: "backup: an increment's first version replaces a rewind's", scenario: "TestRestoredRepairKeepsWhatItSwitched", edits: []edit{
			{"storage/mvcc.AddVersion", "v.Base && v.RewoundTo != 0", "false"},
		}},
		{name: "backup: a busy anchor loses its later receipts", scenario: "TestRestoredReceiptsAnswerResentWrites", edits: []edit{
			{"cluster/backup.copyReceipts", "next != nil {", "next != nil && from == nil {"},
		}},
		{name: "backup: a restored range denies the rewinds before its history", scenario: "TestRestoredReceiptDoesNotVouchForForgottenHistory", edits: []edit{
			{"cluster/backup.loadRange", "max(out.Rewound, full.From)", "max(out.Rewound, 0)"},
		}},
		{name: "backup: pinned history is claimed but not copied", scenario: "TestFullBackupHasPinnedHistory", edits: []edit{
			{"cluster/backup.firstStretch", "parts[0].Threshold", "t.Highest"},
		}},
		{name: "backup: a restored node goes by its wall clock", scenario: "TestRestoredClockStartsAboveTheBackup", edits: []edit{
			{"kv/store.Finish", "SetClockBound(clock)", "SetClockBound(1)"},
			{"kv/replica.BootstrapRestored", "= from.At, t.Highest", "= 0, t.Highest"},
		}},
		{name: "backup: increments wait for a full backup", scenario: "TestIncrementsGoOnDuringALongFullBackup", edits: []edit{
			{"cluster/backup.shouldMakeWay", "r.Every > 0", "false"},
		}},
		{name: "backup: a schedule holds no history", scenario: "TestScheduleOutlastsAnOutageOfTheStore", edits: []edit{
			{"cluster/backup.holdHistory", " + record.Every + longestOutage.Microseconds()", ""},
		}},
		{name: "backup: a failed backup's keep applies to the next", scenario: "TestFailedBackupLeavesNoKeepBehind", edits: []edit{
			{"cluster/backup.endRun", "record.Every == 0 &&", "false &&"},
		}},
		{name: "backup: chains expire by a clock that has jumped", scenario: "TestClockStepDeletesNoBackup", edits: []edit{
			{"cluster/backup.expiresBefore", "min(at, paced)", "max(at, paced)"},
		}},
		{name: "backup: a chain expires while a restore holds it", scenario: "TestPreviewHoldsItsBackupsUntilTheyAreReleased", edits: []edit{
			{"cluster/backup.unheldBefore", "len(holds) > 0", "false"},
		}},
		{name: "backup: a sweep deletes another job's files", scenario: "TestBackupLeavesTheFilesOfAnotherJob", edits: []edit{
			{"cluster/backup.sweepOwn", "job.Url != to.url", "false"},
		}},
		{name: "backup: a share that is away takes writes", unit: "TestNothingIsWrittenWhereAShareShouldBe", unitIn: "cluster/backup", edits: unmarked},
		{name: "backup: a share that is away lists no erasures", unit: "TestARestoreMissesNoErasureOfAShareThatWasAway", unitIn: "cluster/backup", edits: unmarked},
		{name: "backup: a share that is away has no chains to keep", unit: "TestASweepDeletesNoBackupOfAShareThatWasAway", unitIn: "cluster/backup", edits: []edit{
			{"cluster/backup.sweep", "d.ownContents(ctx, cluster)", "d.contents(ctx)"},
		}},
		{name: "backup: any cluster's backups pass for this one's", unit: "TestAnotherClustersBackupsAreLeftAlone", edits: []edit{
			{"cluster/backup.ownContents", "c.Cluster == cluster", "c.Cluster != 0"},
		}},
		{name: "backup: a lost list of erasures passes for an unfinished one", unit: "TestALostListOfErasuresIsNamedAndThenWrittenAgain", edits: []edit{
			{"cluster/backup.erasures", "max(written, int64(least))", "min(written, int64(least))"},
		}},
	}...)
}
