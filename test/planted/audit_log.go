package main

func init() {
	const (
		tries   = "TestAuditLogHasOneEntryForManyTries"
		restore = "TestAuditLogOutlastsARewindAndARestore"
	)
	faults = append(faults, []fault{
		{name: "audit log: a change to the records has no entry", scenario: tries, edits: []edit{
			{"cluster/audit.Serve", "handle(meta.WithAudit(ctx, e))", "handle(ctx)"},
		}},
		{name: "audit log: each try of a split has an entry", scenario: tries, edits: []edit{
			{"cluster/meta.mergeCall", "case earlier.At == 0:", "case true:"},
		}},
		{name: "audit log: entries wait only in memory", scenario: "TestAuditLogGetsAnEntryThatWaitedThroughAPowerCut", edits: []edit{
			{"cluster/audit.save", "if !dirty {", "if !dirty || true {"},
		}},
		{name: "audit log: a rewind's commit is logged at each later step", scenario: restore, edits: []edit{
			{"cluster/rewind.changeFrom", "job.Priority, undecided(job)", "job.Priority, !ended(job)"},
		}},
		{name: "audit log: a backup lacks it", scenario: restore, edits: []edit{
			{"cluster/meta.Export", "auditPrefix, ", ""},
		}},
	}...)
}
