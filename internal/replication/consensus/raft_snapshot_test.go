package consensus

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// The comparison with the library has only snapshots that fail.
func TestLeaderGoesOnFromASnapshotThatHasArrived(t *testing.T) {
	for _, awaited := range []bool{false, true} {
		var wire []*pb.RangeMessage
		g := leaderless(t, 1, terms{2, 2}, 0, &wire)
		if err := g.raw.Campaign(); err != nil {
			t.Fatal(err)
		}
		for _, kind := range []raftpb.MessageType{raftpb.MsgPreVoteResp, raftpb.MsgVoteResp} {
			for g.Advance() {
			}
			g.deliver(&pb.RangeMessage{From: 2, To: 1, Type: uint32(kind), Term: 6})
		}
		if wire = nil; awaited {
			g.raw.progressOf(3).BecomeSnapshot(1)
		}
		for g.raw.snapshotEnded(3, 2, true); g.Advance(); {
		}
		// Entry 2 is now on a quorum, but is of an earlier term.
		if len(wire) != 1 || wire[0].To != 3 || wire[0].Index != 2 || len(wire[0].Entries) != 2 || wire[0].Commit != 1 {
			t.Errorf("awaited=%t: the leader did not go on from entry 2 with nothing more committed: %v", awaited, wire)
		}
	}
}
