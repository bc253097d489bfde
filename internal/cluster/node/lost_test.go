package node

import (
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/control"
)

// Node 4 is taking the place of node 3, which is lost. Until the swap ends, the range needs both of the others.
func TestLossCountsBothMajoritiesOfASwap(t *testing.T) {
	rg := &pb.Range{Id: 2, Members: []*pb.Member{{Node: 1}, {Node: 2}, {Node: 3, Learner: true}, {Node: 4}}, Swap: &pb.Swap{In: 4, Out: 3}}
	nodes := []*pb.Node{{Id: 1}, {Id: 2}, {Id: 3, State: pb.Node_LOST}, {Id: 4}}
	if checkSpare(1, []*pb.Range{rg}, nodes, nil) == nil {
		t.Error("node 1 can be given up in the middle of the swap")
	}
	rg.Swap = nil
	if err := checkSpare(1, []*pb.Range{rg}, nodes, nil); err != nil {
		t.Errorf("after the swap: %v", err)
	}
}

// Nodes 1 and 5 are silent. Node 1 may have committed the swap that makes node 5 a voter, and the range then needs one of them.
func TestRangeWithoutALeaderMayLackOnlyOneMember(t *testing.T) {
	rg := &pb.Range{Id: 2, Members: []*pb.Member{{Node: 1}, {Node: 5, Learner: true}, {Node: 6}, {Node: 7}}}
	for _, led := range []bool{false, true} {
		err := (&member{}).checkStanding(1, control.Standing{Range: rg, Led: led, Present: map[uint32]bool{6: true, 7: true}})
		if (err == nil) != led {
			t.Errorf("led is %v, and the loss gives %v", led, err)
		}
	}
}
