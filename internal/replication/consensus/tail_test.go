package consensus

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestOnlyTheLatestLeadersEntriesAreShared(t *testing.T) {
	g := restart(t, voters(1, 1, 2, 3), 0).Group
	want := func(shared bool, whose string) {
		t.Helper()
		if g.observe(); g.TailIsShared() != shared {
			t.Errorf("the tail of %s counts as shared: %t", whose, !shared)
		}
	}
	g.raw.callVote(nil)
	g.raw.takeOffice()
	want(false, "a leader")

	g.raw.callVote(nil)
	last, term := g.raw.last(), g.raw.Term
	g.raw.step(&pb.RangeMessage{
		Type: uint32(raftpb.MsgApp), From: member(2), Term: term, LogTerm: last.term, Index: last.index, Entries: []*pb.LogEntry{{Term: term, Index: last.index + 1}},
	})
	want(true, "a beaten candidate")

	g.raiseTerm(term + 1)
	want(false, "a follower that has heard of a later term")
}
