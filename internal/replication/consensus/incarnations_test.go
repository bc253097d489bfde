package consensus

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/replication/lease"
)

func TestNoTokenFromAnIncarnationThatWasReverted(t *testing.T) {
	for heard, admitted := range map[uint64]bool{stoppedTurn: true, stoppedTurn + 1: false} {
		r := restart(t, voters(1, 1, 2, 3), 2)
		if r.hear(2, &pb.RangeMessage{PreviousIncarnation: stoppedIncarnation, PreviousTurn: heard}); r.Admitted() != admitted {
			t.Errorf("the holder has heard turn %d, and the replica is admitted: %v", heard, r.Admitted())
		}
	}
}

func TestChangeOfMembersPassesTheHighestIncarnationsOn(t *testing.T) {
	var wire []*pb.RangeMessage
	leader, added, original := leaderless(t, 1, nil, 0, &wire), leaderless(t, 2, nil, 0, &wire), leaderless(t, 3, nil, 0, &wire)
	leader.env.Leases.HearOf(lease.Incarnation{Node: 3, ID: 9})
	added.SetRange(leader.describeIncarnations())
	original.SetRange(leader.describeIncarnations())
	if highest, rival := added.env.Leases.Highest(3), original.env.Leases.Rival(); highest != 9 || rival != 9 {
		t.Fatalf("the new voter knows of incarnation %d, and the original of incarnation %d", highest, rival)
	}
}

// Only the follower has met the highest incarnation of node 3, and the change may take its vote away.
func TestAcknowledgementOfAChangeCountsOnceItsIncarnationsAreOnDisk(t *testing.T) {
	var wire []*pb.RangeMessage
	leader, follower := leaderless(t, 1, nil, 0, &wire), leaderless(t, 2, nil, 0, &wire)
	clone := lease.Incarnation{Node: 3, ID: 9}
	follower.env.Leases.HearOf(clone)
	logChange(t, follower, 6, 2, 1)
	follower.send(&pb.RangeMessage{Type: uint32(raftpb.MsgAppResp), To: 1, Term: 6, Index: 2})
	ack := wire[0]
	leader.env.Leases.SetRecorded(lease.Incarnation{Node: 2, ID: 1})
	if leader.deliver(ack); leader.term == ack.Term || leader.env.Leases.Highest(3) != clone.ID {
		t.Fatalf("the leader is in term %d, and knows of incarnation %d", leader.term, leader.env.Leases.Highest(3))
	}
	leader.env.Leases.SetRecorded(clone)
	if leader.deliver(ack); leader.term != ack.Term {
		t.Fatal("the acknowledgement is still ignored")
	}
}
