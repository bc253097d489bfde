package control

import (
	"slices"
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/placement"
)

// Nodes 1 to 3 are down. Nodes 4 and 5 run at the addresses of 1 and 2.
func TestNoRangeComesToDependOnTwoStandIns(t *testing.T) {
	for name, c := range map[string]struct {
		zones    [2]string
		lost     uint32
		withheld []uint32
	}{
		"no zones":          {withheld: []uint32{5}},
		"two zones":         {zones: [2]string{"x", "y"}, withheld: []uint32{5}},
		"one zone":          {zones: [2]string{"x", "x"}},
		"one is lost":       {lost: 1},
		"the other is lost": {lost: 2},
	} {
		nodes := []placement.Node{
			{Node: &pb.Node{Id: 1, Address: "a"}}, {Node: &pb.Node{Id: 2, Address: "b"}}, {Node: &pb.Node{Id: 3, Address: "c"}},
			{Node: &pb.Node{Id: 4, Address: "a", Zone: c.zones[0]}, Live: true}, {Node: &pb.Node{Id: 5, Address: "b", Zone: c.zones[1]}, Live: true},
		}
		if c.lost != 0 {
			nodes[c.lost-1].State, nodes[c.lost-1].Dead = pb.Node_LOST, true
		}
		heedAddresses(nodes)
		for _, n := range nodes {
			if n.Dead != (n.Id <= 2) || n.Withheld != slices.Contains(c.withheld, n.Id) {
				t.Errorf("%s: node %d is dead: %v, withheld: %v", name, n.Id, n.Dead, n.Withheld)
			}
		}
	}
}
