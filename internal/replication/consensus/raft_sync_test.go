package consensus

import (
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// unsyncing returns node 1's Raft node, in term 5 with entries 2 and 3 of term 2. The test runs its syncs.
func unsyncing(t *testing.T) *raftNode {
	return leaderless(t, 1, terms{2, 2}, 0, new([]*pb.RangeMessage)).raw
}

func appendFrom(leader, term uint64, after position, commit uint64) *pb.RangeMessage {
	return &pb.RangeMessage{
		Type: uint32(raftpb.MsgApp), From: leader, Term: term, LogTerm: after.term, Index: after.index, Commit: commit,
		Entries: []*pb.LogEntry{{Term: term, Index: after.index + 1}},
	}
}

func TestVoteAndAcknowledgementEachWaitForTheirOwnSync(t *testing.T) {
	n := unsyncing(t)
	n.step(&pb.RangeMessage{Type: uint32(raftpb.MsgVote), From: 2, Term: 6, LogTerm: 2, Index: 3})
	n.askForSync()
	n.step(appendFrom(2, 6, position{2, 3}, 0))
	n.askForSync()
	for sent, kind := range []raftpb.MessageType{raftpb.MsgVoteResp, raftpb.MsgAppResp} {
		if len(n.outbox) != sent {
			t.Fatalf("after %d syncs it has sent %v", sent, n.outbox)
		}
		if n.takeSync(); len(n.outbox) != sent+1 || n.outbox[sent].Type != uint32(kind) || n.outbox[sent].Reject {
			t.Fatalf("after %d syncs it has sent %v", sent+1, n.outbox)
		}
	}
}

func TestCandidateCountsItsOwnVoteOnceItIsSynced(t *testing.T) {
	n := unsyncing(t)
	n.callVote(nil)
	n.askForSync()
	if n.step(&pb.RangeMessage{Type: uint32(raftpb.MsgVoteResp), From: 2, Term: 6}); n.role != raft.StateCandidate {
		t.Fatal("it leads by a vote that a crash could take back")
	}
	if n.takeSync(); n.role != raft.StateLeader {
		t.Fatal("it does not lead")
	}
}

// The sync that was asked for in the new term covers the old entry 3, and not the one that has replaced it.
func TestSyncDoesNotCoverEntriesThatHaveBeenReplaced(t *testing.T) {
	n := unsyncing(t)
	n.follow(6, 0)
	n.askForSync()
	n.step(appendFrom(2, 6, position{2, 2}, 3))
	n.askForSync()
	for _, want := range []uint64{2, 3} {
		if n.takeSync(); n.applicable() != want {
			t.Fatalf("it may apply up to %d, want %d", n.applicable(), want)
		}
	}
}

func TestTermIsRaisedOnDiskInSilenceAndNeverLowered(t *testing.T) {
	var wire []*pb.RangeMessage
	g := leaderless(t, 1, terms{2, 2}, 0, &wire)
	for _, term := range []uint64{4, 9} {
		for g.raiseTerm(term); g.Advance(); {
		}
		if s := g.log.HardState(); s.Term != max(5, term) || s.Vote != 0 || g.raw.role != raft.StateFollower || g.raw.lead != 0 || g.lead != 0 || len(wire) > 0 {
			t.Errorf("after term %d it is a %v of %d with the hard state %v, and has sent %v", term, g.raw.role, g.raw.lead, s, wire)
		}
	}
}
