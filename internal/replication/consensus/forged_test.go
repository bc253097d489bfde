package consensus

import (
	"slices"
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// forging returns node 1's replica, in term 5 with entries 2 and 3, and a check that
// it has since sent nothing, and is a follower of a leader in a term.
func forging(t *testing.T) (g *Group, wire *[]*pb.RangeMessage, follows func(leader, term uint64)) {
	wire = new([]*pb.RangeMessage)
	g = leaderless(t, 1, terms{2, 2}, 0, wire)
	return g, wire, func(leader, term uint64) {
		t.Helper()
		for g.Advance() {
		}
		s := g.raw.BasicStatus()
		if s.RaftState != raft.StateFollower || s.Lead != leader || g.lead != leader || g.log.HardState().GetTerm() != term || len(*wire) > 0 {
			t.Errorf("it is %+v with the hard state %v, and has sent %v", s, g.log.HardState(), *wire)
		}
	}
}

func TestRaiseTerm(t *testing.T) {
	g, _, follows := forging(t)
	g.raiseTerm(4)
	follows(0, 5)
	g.raiseTerm(9)
	follows(0, 9)
	if vote := g.log.HardState().GetVote(); vote != 0 {
		t.Errorf("it has voted for %d", vote)
	}
}

func TestForgedCommit(t *testing.T) {
	for _, leader := range []uint64{0, 2} {
		g, wire, follows := forging(t)
		if leader != 0 {
			g.deliver(&pb.RangeMessage{From: leader, To: 1, Type: uint32(raftpb.MsgHeartbeat), Term: 5})
			*wire = nil
		}
		g.forgeCommit(3)
		if follows(leader, 5); g.applied != 3 {
			t.Errorf("it has applied %d", g.applied)
		}
	}
}

func TestForgedAppend(t *testing.T) {
	g, _, follows := forging(t)
	g.forgeAppend(&pb.RangeMessage{Type: uint32(raftpb.MsgApp), To: 1, Term: 3, LogTerm: 2, Index: 2, Entries: []*pb.LogEntry{{Term: 3, Index: 3}}})
	if follows(0, 5); !slices.Equal(g.terms(), terms{2, 3}) {
		t.Errorf("its log is %v", g.terms())
	}
}

func TestForgedAck(t *testing.T) {
	g, wire, _ := forging(t)
	if err := g.raw.Campaign(); err != nil {
		t.Fatal(err)
	}
	for _, kind := range []raftpb.MessageType{raftpb.MsgPreVoteResp, raftpb.MsgVoteResp} {
		for g.Advance() {
		}
		g.deliver(&pb.RangeMessage{From: 2, To: 1, Type: uint32(kind), Term: 6})
	}
	*wire = nil
	g.forgeAck(3, 2)
	for g.Advance() {
	}
	if len(*wire) != 1 || (*wire)[0].To != 3 || (*wire)[0].Index != 2 || (*wire)[0].Commit != 1 {
		t.Errorf("the leader did not go on from entry 2 with nothing more committed: %v", *wire)
	}
}
