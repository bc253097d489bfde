package node

import (
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// Node 4 is taking the place of node 3, which is lost. Until the swap ends, the range needs both of the others.
func TestLossCountsBothMajoritiesOfASwap(t *testing.T) {
	rg := &pb.Range{Id: 2, Members: []*pb.Member{{Node: 1}, {Node: 2}, {Node: 3, Learner: true}, {Node: 4}}, Swap: &pb.Swap{In: 4, Out: 3}}
	nodes := []*pb.Node{{Id: 1}, {Id: 2}, {Id: 3, State: pb.Node_LOST}, {Id: 4}}
	if checkSpare(1, []*pb.Range{rg}, nodes) == nil {
		t.Error("node 1 can be given up in the middle of the swap")
	}
	rg.Swap = nil
	if err := checkSpare(1, []*pb.Range{rg}, nodes); err != nil {
		t.Errorf("after the swap: %v", err)
	}
}
