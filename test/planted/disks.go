package main

func init() {
	const oneBadDisk = "TestFullMemberIsLeftBehindAndThenShrinks"
	faults = append(faults, []fault{
		{name: "a range refuses writes for one full disk", takesPeers: true, edits: []edit{
			{"kv/replica.checkRoom", "if room := r.group.Room(); room == pb.Room_SPENT {",
				"if room := r.group.Room(); room == pb.Room_SPENT || r.group.Cramped(r.group.Fullest()) {"},
		}},
		{name: "a leader with a full disk stays", takesPeers: true, scenario: oneBadDisk, edits: []edit{
			{"kv/replica.HandOverIfUnfit", "\t\tmv.TransferLeadership()", ""},
		}},
		{name: "a full disk is sent more entries", scenario: oneBadDisk, edits: []edit{
			{"replication/consensus.send", "g.Cramped(NodeOf(m.To))", "false"},
		}},
		{name: "a full disk that was left behind never shrinks", scenario: oneBadDisk, edits: []edit{
			{"kv/store.checkReplica", "s.offerSmaller(r)", ""},
		}},
		{name: "a full disk keeps its replicas beside a spare node", edits: []edit{
			{"cluster/placement.leaver", " || n.Live && n.Full", ""},
		}},
		{name: "a full disk refuses deletes", takesPeers: true, scenario: "TestFullMajorityTakesDeletes", edits: []edit{
			{"kv/replica.checkRoom", " && slices.ContainsFunc(branches, addsData)", ""},
		}},
		{name: "a small deletion waits for collection", unit: "TestCrampedDiskHoldsNoSmallDeletionBack", edits: []edit{
			{"kv/replica.isLarge", "> uint64(ds.r.env.FoundBytes)", "> 0"},
		}},
		{name: "a deletion waits for the rewind that waits for it", unit: "TestCrampedDiskHoldsNoDeletionBackWhileARewindWaitsForIt", edits: []edit{
			{"kv/replica.holdsBack", " && ds.r.now() >= d.awaitedUntil", ""},
		}},
		{name: "any deletion in a range lets a large one begin", unit: "TestOtherDeletionsInARangeLetNoLargeOneBegin", edits: []edit{
			{"kv/replica.holdsBack", "ds.deleted.largeAt < l.Stamp", "!ds.uncollected()"},
		}},
		{name: "settling takes the last of the disk", scenario: "TestSettlingWaitsForRoom", edits: []edit{
			{"kv/store.settling", "case !r.short():", "case true:"},
		}},
		{name: "settling that waits for disk room holds history for ever", scenario: "TestSettlingWaitsForRoom", edits: []edit{
			{"kv/store.settling", "return replica.SettleOverdue", "return replica.SettleNone"},
		}},
		{name: "a node with a hung disk goes on reporting", edits: []edit{
			{"kv/store.watchDisk", ">= hungAfter", ">= 1000*hungAfter"},
		}},
		{name: "log: a small write has no copy", unit: "TestDamageToTheLastSyncIsNotTakenForATornWrite", unitIn: "storage/raftlog", edits: []edit{
			{"storage/raftlog.prepare", "s.slots.take(w.buffer)", "s.slots.take(w.buffer[:noteHeaderBytes])"},
		}},
		{name: "log: damage may take the notes along with the frames", unit: "TestDamageToTheLastSyncIsNotTakenForATornWrite", unitIn: "storage/raftlog", edits: []edit{
			{"storage/raftlog.readHeader", " || !bytes.HasPrefix(data[s.frames-headerBytes:], s.header())", ""},
		}},
		{name: "log: notes have no salt", unit: "TestNotesInARecycledFileDoNotCount", unitIn: "storage/raftlog", edits: []edit{
			{"storage/raftlog.layOut", "salt: s.salt, ", ""},
		}},
		{name: "a failed sync of the disk counts as done", edits: []edit{
			{"storage/blocking.Finish", "return w.File.SyncData()", "_ = w.File.SyncData()\nreturn nil"},
		}},
	}...)
}
