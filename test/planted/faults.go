package main

var ackBeforeSync = fault{name: "acknowledging before fsync", edits: []edit{
	{"kv/store.release", " && d.waiting[n].sequence <= synced", " && synced >= 0"},
}}

var leaseThroughTransfer = []edit{
	{"replication/consensus.Lease", "g.state != raft.StateLeader || g.tenure.resigned != 0", "g.state != raft.StateLeader"},
	{"kv/replica.advanceHandover", "r.group.Transfer(m.transferee)", "$0\nm.transferee = 0"},
}

// faults are planted one at a time. Each removes one rule that a promise rests on.
var faults = []fault{
	// Durability and disks.
	ackBeforeSync,

	// Changes of members.
	{name: "leaving the best log with a member that cannot stand", edits: []edit{
		{"replication/consensus.Tick", "\tg.tickRelay()", ""},
	}},
	{name: "taking relayed entries from an older log", scenario: "TestRelayArrivesAfterANewerEntryCommitted", edits: []edit{
		{"replication/consensus.adopt", " || m.Term < lastOf(g.log).term", ""},
	}},
	{name: "a leaving member keeps what has left its log", scenario: "TestMemberWithItsOwnRemovalSendsASnapshot", edits: []edit{
		{"replication/consensus.hearFetch", "if g.leaving() {", "if false {"},
	}},
	{name: "a member stands with its own removal in its log", scenario: "TestMemberWithItsOwnRemovalDoesNotStand", edits: []edit{
		{"replication/consensus.mayStand", " && !g.leaving()", ""},
	}},
	{name: "letting a node go while it is still a learner", scenario: "TestLeaderIsWipedAndOnlyTheLeaverKnows", edits: []edit{
		{"cluster/control.removeEmpty", "Member(n.Id) != nil }", "Member(n.Id) != nil && !state.Route.Range.Member(n.Id).Learner }"},
		{"cluster/control.removeEmpty", " || l.mayHaveReplicas(n, records.Policy)", ""}, // a second guard against the same
	}},
	{name: "a loss is not checked again as it commits", unit: "TestLossIsCheckedAgainAsItCommits", edits: []edit{
		{"cluster/node.recordLoss", "return checkSpare(id, held, nodes, nil)", "return nil"},
	}},
	{name: "answering every rejection with the same append", scenario: "TestOldDiskIsNotSentTheSameAppendWithoutEnd", edits: []edit{
		{"replication/consensus.hearFollower", "if m.Reject && m.Index <= f.match {", "if false {"},
	}},

	// The cluster's records.
	{name: "carrying out a late try of a change to the records", scenario: "TestLateReleaseLeavesANewPin", edits: []edit{
		{"cluster/meta.Once", "if call == nil {", "if true {"},
	}},

	// Snapshots.
	{name: "sending more snapshots than the log outlasts", scenario: "TestManySnapshotsSlowerThanTheLog", edits: []edit{
		{"kv/store.startSnapshots", "queued = queued || bytes > room", ""},
	}},
	{name: "going on from before a snapshot that had to wait", scenario: "TestManySnapshotsSlowerThanTheLog", edits: []edit{
		{"kv/store.runTransfer", "SnapshotSent(t.to, index,", "SnapshotSent(t.to, 0*index,"},
	}},
	{name: "giving a snapshot up at the first unanswered piece", scenario: "TestSnapshotOverConnectionsThatKeepBreaking", edits: []edit{
		{"kv/store.deliverChunk", "try == chunkTries", "try == 1"},
	}},

	// Leases.
	{name: "waiting for ever for a transferee", scenario: "TestHandoverThatTheHeirNeverHearsOf", edits: []edit{
		{"replication/consensus.tickLeader", "case t.resigned != 0 && g.overdue(t.resigned+transferLimit):", "case t.resigned != 0:\nreturn false\ncase false:"},
	}},
	{name: "giving up on a message that is in a queue", unit: "TestTimersAllowForTheMembersQueues", edits: []edit{
		{"replication/consensus.overdue", "oneTrip < slightLag ||", "oneTrip < time.Hour ||"},
	}},
	{name: "counting support from before a promise was broken", unit: "TestSupportEndsBeforeTheGroupHasNoticed", edits: []edit{
		{"replication/consensus.epoch", "f.peer.Broken > f.backedAt", "false"},
	}},
	{name: "blaming the leader for one's own stall", scenario: "TestStallsThatNeedNoElection", edits: []edit{
		{"replication/lease.Advance", "t.stalled = now", "t.stalled = 0"},
	}},
	{name: "serving after the lease ends", unit: "TestPromiseIsKeptWhileItIsReliedOn", edits: []edit{
		{"replication/lease.review", "t.now < p.held.until &&", "t.now < p.held.until+Duration &&"},
		{"replication/lease.review", "p.held.bound > t.clock.Physical()", "p.held.bound+Duration.Microseconds() > t.clock.Physical()"},
	}},
	{name: "voting against a supported leader", scenario: "TestSupporterRefusesACandidateWithTheWholeLog", edits: []edit{
		{"replication/consensus.mayVote", "if !resigned && !handedOver {", "if !resigned && !handedOver && false {"},
	}},
	{name: "keeping the lease through a transfer", scenario: "TestLeaderHandsOverAndHearsOnlyEchoes", takesPeers: true, edits: leaseThroughTransfer},
	{name: "keeping the lease through a transfer, with no echo", scenario: "TestLeaderHandsOverAndHearsNoMore", takesPeers: true,
		edits: append([]edit{withoutEcho}, leaseThroughTransfer...)},
	{name: "renewing a promise without an echo", scenario: "TestLeaderThatCannotHearLosesItsRanges", edits: []edit{
		{"replication/lease.give", " || t.now-time.Duration(h.Echo) >= Duration", ""},
		{"replication/consensus.tickLeader", "case g.overdue(t.leaseless + leaselessLimit):", "case false:"}, // standing down is a second guard
		{"replication/consensus.tickLeader", "case g.alone() &&", "case false &&"},                           // and so is this
	}},
	{name: "serving before applying an entry of one's own term", edits: []edit{
		{"kv/replica.noticeTerm", "r.group.Leading() && r.applied.Term == r.group.Term()", "r.group.Leading()"},
	}},
	{name: "serving the right half during a split", edits: []edit{
		{"kv/replica.serve", "s != nil && keys.Overlap(", "s != nil && false && keys.Overlap("},
	}},

	// Closed timestamps and reads.
	{name: "closing past a prepared transaction", edits: []edit{
		{"kv/replica.readAsOf", "r.lockTable().Below(&q.Guard, at); l != nil", "r.lockTable().Below(&q.Guard, at); l != nil && false"},
	}},
	{name: "closing past a write in flight", edits: []edit{
		{"kv/replica.safeTime", "safe = min(safe, r.lead.inflight[0].command.Stamp-1)", ""},
	}},
	{name: "using a closed time before its entry has applied", edits: []edit{
		{"replication/closedts.At", "if applied >= t.index {", "if true {"},
	}},
	{name: "leaving a removed member in the closed set", scenario: "TestRemovedReplicaLeavesTheClosedSet", edits: []edit{
		{"kv/replica.Publish", "(!leased || cs.r.desc.Member(m.Node) == nil)", "!leased"},
	}},
	{name: "ignoring a gap in the closed set", edits: []edit{
		{"replication/closedts.Receive", "m.Full || m.Sequence != s.sequence+1", "m.Full"},
	}},
	{name: "a current read passes a prepared transaction", edits: []edit{
		{"kv/replica.readCurrent", "r.lockTable().Below(&q.Guard, math.MaxInt64); l != nil", "r.lockTable().Below(&q.Guard, math.MinInt64); l != nil"},
	}},
	{name: "a get passes a lock that was there before it", edits: []edit{
		{"kv/concurrency.Precedes", "l.Stamp > g.metAt", "l.Stamp > 0"},
	}},
	{name: "a current read picks its timestamp before waiting", scenario: "TestCurrentReadSeesTheTransactionThatItWaitedFor", edits: []edit{
		{"kv/replica.readCurrent", "return r.read(q, at, true)", "return r.read(q, min(at, q.Age), q.Age >= at)"},
	}},
	{name: "as of now passes a prepared transaction", scenario: "TestAsOfNowWaitsForAPreparedTransaction", edits: []edit{
		{"kv/replica.probe", "r.lockTable().Below(&q.Guard, q.Age+1); l != nil", "r.lockTable().Below(&q.Guard, 0); l != nil"},
	}},
	{name: "reading below the last applied stamp", script: true, edits: []edit{
		{"kv/replica.safeTime", "return max(safe, r.applied.Stamp), true", "return safe, true"},
	}},
	{name: "a read across ranges takes no locks", scenario: "TestReadAcrossRangesWhoseClocksDisagree", edits: []edit{
		{"kv/txn.Instant", "!in.Linearizable", "true"},
	}},
	{name: "a hold passes writes in flight and locks", scenario: "TestHoldWaitsForAPreparedTransaction", edits: []edit{
		{"kv/replica.hold", "Holding: true}); !ok {", "Holding: true}); !ok && answered {"},
	}},
	{name: "releasing a broken hold", scenario: "TestReadAcrossRangesOutlastsItsHold", edits: []edit{
		{"kv/replica.release", "if !held {", "if false {"},
	}},
	{name: "a lock-free read skips its second round", edits: []edit{
		{"kv/route.collectTwice", "if lowest < first.At ||", "if first.At > 0 { return first, nil }\n$0"},
	}},
	{name: "skipping one range in a scan", edits: []edit{
		{"kv/route.advance", "heirs := make([]*lane, len(parts))", "parts = parts[:min(len(parts), 1)]\n$0"},
	}},

	// Transactions.
	{name: "committing after the deadline", scenario: "TestPrepareAnsweredAfterTheAbort", edits: []edit{
		{"kv/commit.checkUndecided", "at > c.Deadline || ", ""},
	}},
	{name: "conditions ignore writes in flight", edits: []edit{
		{"kv/replica.newest", "v, _, err := ls.r.lead.pending(key)", "v, _, err := new(pipeline).pending(key)"},
	}},
	{name: "a retry passes its first try in flight", scenario: "TestRetryMeetsItsFirstTryInFlight", edits: []edit{
		{"kv/replica.earlier", "if d.r.lead.replicating(t) {", "if false {"},
	}},
	{name: "showing a claimant a write above the lease's bound", scenario: "TestTimestampShownToAClaimantIsNeverReused", edits: []edit{
		{"kv/replica.foresee", "next.Pending && next.At > bound", "$0 && false"},
	}},
	{name: "a retry does not look for its first try", edits: []edit{
		{"kv/replica.earlier", "if t.Attempt == 0 ||", "if true ||"},
	}},
	{name: "a late first try follows its retry", edits: []edit{
		{"kv/replica.checkOrder", " || t.Attempt < d.retries[id].attempt", ""},
	}},
	{name: "dropping a decision early", edits: []edit{
		{"kv/commit.Add", "resolved: len(d.Prepared) == 0}", "resolved: true}"},
	}},
	{name: "dropping a decision whose resolves do not tile", edits: []edit{
		{"kv/txn.finish", "c.resolve(ctx, d.Id, d.Prepared, d.Outcome)", "c.resolve(ctx, d.Id, d.Prepared[:1], d.Outcome)"},
	}},
	{name: "dropping a decision before its deadline", edits: []edit{
		{"kv/commit.sweepDecisions", "case now <= d.KeepUntil:", "case now <= d.KeepUntil && d.Client != 0:"},
	}},
	{name: "committing an attempt that was aborted", edits: []edit{
		{"kv/commit.checkUndecided", "if c.Id != nil && (at > c.Deadline", "if false && (at > c.Deadline"},
	}},
	{name: "applying a duplicate prepare", scenario: "TestPrepareArrivesAfterItsTransactionResolved", edits: []edit{
		{"kv/concurrency.CommitsBy", "outcome.GetAt() > l.Stamp", "outcome.GetAt() > 0"},
	}},
	{name: "a split leaves locks with the left half", edits: []edit{
		{"kv/replica.split", "right.addPart(toRight, l.Lock)", ""},
	}},

	// Rewinds.
	{name: "skipping one range in a rewind", edits: []edit{
		{"cluster/rewind.fence", "lock := &pb.Lock{Id: id,", "if len(part) > 1 { part = part[1:] }\n$0"},
	}},
	{name: "a split leaves markers with the left half", edits: []edit{
		{"kv/replica.split", "right.addPart(toRight, m)", ""},
	}},
	{name: "a rewind leaves the cache as it was", edits: []edit{
		{"kv/replica.noteUnlisted", "cl.r.lead.cacheEpoch = cl.r.env.newEpoch()", ""},
	}},
	{name: "a filtered rewind of format 1 goes all the way back", unit: "TestMarkersEqualTheEagerMeaning", unitIn: "storage/query", edits: []edit{
		{"storage/mvcc.target", "v = h.Before(v)", "v = h.AsOf(m.To)"},
	}},
	{name: "a marker looks past the markers below it", edits: []edit{
		{"storage/mvcc.asOfMarker", "v = h.AsOf(m.At - 1);", "v = (Version{At: h.find(m.At-1), source: h.find(m.At-1)});"},
	}},
	{name: "settling skips keys that were overwritten since", edits: []edit{
		{"storage/mvcc.storeVersions", "!c.buried(m.At) {", "c.AsOf(1<<62).At == v.At {"},
	}},

	// History.
	{name: "a cached deletion outlives its collection", scenario: "TestCollectedDeletionReadsAsNeverWritten", edits: []edit{
		{"kv/replica.cached", "v.At <= r.thresholds().OfKey(key) {", "false {"},
	}},
	{name: "collecting under a pin", edits: []edit{
		{"storage/mvcc.Raise", "; pin.At < limit && ", "; pin.At < limit && len(pin.Name) > 0 && pin.Name[0] == 'r' && "},
	}},
	{name: "collecting under an unsettled marker", edits: []edit{
		{"kv/replica.due", "(!r.env.Settling.short() || !r.Maintenance.mayCollect())", "!r.Maintenance.mayCollect()"},
		{"storage/mvcc.cover", "needed = min(needed, m.To)", "_ = m"},
	}},
	{name: "collecting a deletion uncovers older versions", edits: []edit{
		{"storage/mvcc.collectKey", "k.deleteRun(c)\n\tif !exists {", "if exists { k.deleteRun(c) }\nif !exists {"},
	}},
}
