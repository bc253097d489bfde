package control

import (
	"slices"
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/placement"
)

func TestStandInsAreThoseAtAnEarlierNodesAddress(t *testing.T) {
	for name, c := range map[string]struct {
		lost, down uint32
		standIns   []uint32
	}{
		"both":              {standIns: []uint32{4, 5}},
		"one is restarting": {down: 4, standIns: []uint32{4, 5}},
		"one is lost":       {lost: 1, standIns: []uint32{5}},
		"the other is lost": {lost: 2, standIns: []uint32{4}},
	} {
		nodes := []placement.Node{
			{Node: &pb.Node{Id: 1, Address: "a"}}, {Node: &pb.Node{Id: 2, Address: "b"}}, {Node: &pb.Node{Id: 3, Address: "c"}},
			{Node: &pb.Node{Id: 4, Address: "a"}, Live: c.down != 4}, {Node: &pb.Node{Id: 5, Address: "b"}, Live: true},
		}
		if c.lost != 0 {
			nodes[c.lost-1].State, nodes[c.lost-1].Dead = pb.Node_LOST, true
		}
		heedAddresses(nodes)
		for _, n := range nodes {
			if n.Dead != (n.Id == 2 || n.Id == 1 && c.down == 0) || n.StandIn != slices.Contains(c.standIns, n.Id) {
				t.Errorf("%s: node %d is dead: %v, a stand-in: %v", name, n.Id, n.Dead, n.StandIn)
			}
		}
	}
}
