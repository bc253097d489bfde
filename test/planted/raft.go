package main

func raftFault(name, test, place, old, replacement string) fault {
	return fault{name: "raft: " + name, unit: test, edits: []edit{{"replication/consensus" + place, old, replacement}}}
}

func init() {
	const library, ownSync = "TestDecisionsAreThoseOfTheLibrary", "TestVoteAndAcknowledgementEachWaitForTheirOwnSync"
	faults = append(faults,
		raftFault("voting twice in a term", library, ".hearCandidate", "n.Vote = m.From\n", ""),
		raftFault("voting for a shorter log", library, ".hearCandidate", " || (position{m.LogTerm, m.Index}).before(n.last())", ""),
		raftFault("committing an earlier term's entry by counting", library, ".maybeCommit", "n.holds(position{n.Term, index})", "index > 0"),
		raftFault("a late append cuts the log", library, ".accept", "len(fresh) > 0 && n.holds(", "false && n.holds("),
		raftFault("committing past an append", library, ".accept", "min(m.Commit, matched)", "min(m.Commit, max(matched, n.last().index))"),
		raftFault("a vote leaves before its sync", ownSync, ".hearCandidate", "n.sendSynced(answer)", "n.send(answer)"),
		raftFault("an acknowledgement rides on an earlier sync", ownSync, ".takeSync", "range n.held[:point.messages]", "range n.held"),
		raftFault("a candidate counts its unsynced vote", "TestCandidateCountsItsOwnVoteOnceItIsSynced", ".callVote",
			"n.sendSynced(n.reply(raftpb.MsgVoteResp, n.id))", "n.count(n.id, true)"),
		raftFault("a sync covers what replaced its entries", "TestSyncDoesNotCoverEntriesThatHaveBeenReplaced", ".save", "min(n.awaited[i].index, kept)", "n.awaited[i].index + 0"),
	)
}
