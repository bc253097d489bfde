package main

func init() {
	faults = append(faults, []fault{
		{name: "kill: a run record is ignored", scenario: "TestKillsBesideADeadNode", edits: []edit{
			{"kv/store.takeRunRecordTokens", "if last != nil {", "if false {"},
		}},
		{name: "kill: the log's length is not checked", scenario: "TestRunRecordBesideAnOlderDisk", edits: []edit{
			{"kv/store.olderThan", "uint64(s.log.Appended()) < record.GetLogLength() || ", ""},
		}},
		{name: "kill: an older epoch file keeps the tokens", scenario: "TestOlderEpochFileGetsNoToken", edits: []edit{
			{"kv/store.olderThan", " || s.cfg.Epoch < record.GetEpoch()", ""},
		}},
		{name: "kill: a node with an unused token ends a small epoch", scenario: "TestSealIsNotForgottenWithATokenThatWasNeverUsed", edits: []edit{
			{"cluster/node.keeperHealth", " && !m.couldForgetSeal()", ""},
		}},
		{name: "kill: an older engine's tombstone leaves the token", scenario: "TestOlderEngineWithATombstoneGetsNoToken", edits: []edit{
			{"kv/store/store.go", "s.shared.RestartTokens.Void(id)", ""},
		}},
		{name: "kill: dates are confirmed beside an older cluster file", scenario: "TestOlderClusterFileHidesNoDoubt", edits: []edit{
			{"cluster/node.loadConfirmed", " && d.To <= m.saved.Load().Edition.GetAt()", ""},
		}},
		{name: "kill: nobody need vouch", scenario: "TestRunRecordOfANodeThatHasRunElsewhere", edits: []edit{
			{"replication/consensus.vouchedBy", " || a.previous != token.Incarnation", ""},
			{"replication/consensus.vouchedBy", "a.previousTurn > token.Turn", "token.Incarnation == 0"},
		}},
		{name: "kill: an older engine keeps its token", scenario: "TestRunRecordBesideAnOlderEngine", takesPeers: true, edits: []edit{
			{"kv/replica.start", "token = consensus.RestartToken{}", ""},
		}},
		{name: "kill: a removed replica stays listed", scenario: "TestRunRecordDoesNotReviveARemovedReplica", edits: []edit{
			{"kv/store.strikeFromRunRecord", "run.list(nil, &pb.StoppedReplica{Range: r.Range().Id})", ""},
		}},
		{name: "kill: a replica below its floor is listed", scenario: "TestNoRunRecordBelowTheFloor", edits: []edit{
			{"replication/consensus.Vouchers", " && g.deservesToken()", ""},
		}},
		{name: "kill: a token before the term from its resync is logged", unit: "TestLogHasTheResyncedTermOnceThereIsAToken", edits: []edit{
			{"replication/consensus.decide", "g.raiseTerm(r.term)", ""},
		}},
		{name: "kill: a clean stop leaves the run record", scenario: "TestCleanStopVoidsTheRunRecord", edits: []edit{
			{"kv/store.RecordStop", "err := write(stop); err != nil", "err := write(stop); true"},
		}},
		{name: "kill: the neighbours' clocks are not recorded", scenario: "TestRunRecordThatIsRevertedWithItsMachine", edits: []edit{
			{"kv/store.saveRunRecord", "clock != nil {", "clock != nil && false {"},
		}},
	}...)
}
