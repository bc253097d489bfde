package control

import (
	"cmp"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/meta"
	"github.com/ebbkv/ebb/internal/cluster/placement"
)

// When a node is down and another runs at its address, its disk may have been replaced, or may only have failed to
// mount. So its replicas are rebuilt at once, which can do no harm, but it stays a member until an operator says otherwise.

// successors maps each node that is down to the running node that has its address, if one has.
func successors(nodes []*pb.Node, live func(*pb.Node) bool) map[uint32]uint32 {
	running, found := map[string]uint32{}, map[uint32]uint32{}
	for _, n := range nodes {
		if live(n) {
			running[n.Address] = n.Id
		}
	}
	for _, n := range nodes {
		if next := running[n.Address]; next != 0 && !live(n) && !n.Gone() {
			found[n.Id] = next
		}
	}
	return found
}

// heedAddresses marks for the planner the nodes whose addresses have passed to others, and those others.
//
// A node is a stand-in until every earlier one at its address is declared lost. It vanishes when such a node's
// volume is mounted again, and so may every other stand-in.
func heedAddresses(nodes []placement.Node) {
	registered, live := make([]*pb.Node, len(nodes)), map[uint32]bool{}
	for i, n := range nodes {
		registered[i], live[n.Id] = n.Node, n.Live
	}
	standsIn := predecessors(registered)
	successor := successors(registered, func(n *pb.Node) bool { return live[n.Id] })
	for i := range nodes {
		n := &nodes[i]
		n.Dead, n.StandIn = n.Dead || successor[n.Id] != 0, standsIn[n.Id] != 0
	}
}

// predecessors maps each stand-in to the first member at its address.
func predecessors(nodes []*pb.Node) map[uint32]uint32 {
	first, found := map[string]uint32{}, map[uint32]uint32{}
	for _, n := range nodes {
		if !n.Gone() {
			first[n.Address] = min(cmp.Or(first[n.Address], n.Id), n.Id)
		}
	}
	for _, n := range nodes {
		if !n.Gone() && first[n.Address] != n.Id {
			found[n.Id] = first[n.Address]
		}
	}
	return found
}

// superseded names the members of a range whose addresses have passed to others.
func (d *diagnosis) superseded(rg *pb.Range) {
	for _, m := range rg.GetMembers() {
		if next := d.successors[m.Node]; next != 0 {
			d.awaitsStandIn = true
			d.addf(pb.Problem_NODE_DOWN, 0, m.Node, "node %d is down, and node %d has its address; its replicas are rebuilt wherever a majority is left. "+
				"Start it with its own folder or, if that is gone for good, run `ebb nodes lost %d`", m.Node, next, m.Node)
		}
	}
}

// markHeirsBehind marks the running nodes whose addresses had replicas that are yet to be rebuilt, so that a drain waits for those.
func (d *diagnosis) markHeirsBehind() {
	owed := map[string]bool{}
	for _, s := range d.status.Nodes {
		if d.awaitsRepair[s.Node.Id] {
			owed[s.Node.Address] = true
		}
	}
	for _, s := range d.status.Nodes {
		s.Behind = s.Behind || s.Live && owed[s.Node.Address]
	}
}

// noteRepairs records the members of a range that are down.
func (d *diagnosis) noteRepairs(rg *pb.Range) {
	for _, m := range rg.GetMembers() {
		if !d.live[m.Node] {
			d.awaitsRepair[m.Node] = true
		}
	}
}

// standIns names the superseded nodes that are in no range. They matter only while they keep a later stand-in from taking replicas.
func (d *diagnosis) standIns(nodes []*pb.Node) {
	takers, barred := d.takers(nodes)
	inTheWay := d.awaitsStandIn || len(barred) > 0 && takers < meta.Replicas && d.status.UnderReplicated > 0
	for _, n := range nodes {
		if next := d.successors[n.Id]; next > n.Id && inTheWay {
			d.addf(pb.Problem_NODE_DOWN, 0, n.Id, "node %d stands in for node %d, so no other stand-in joins its ranges. "+
				"Start node %[2]d with its own folder or, if that is gone for good, run `ebb nodes lost %[2]d`", next, n.Id)
		}
	}
}
