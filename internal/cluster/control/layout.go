package control

import (
	"maps"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

// These are the problems that come of having too few nodes or zones.

// zoneTally counts, for each zone, the ranges that have most of their voters in it. Nodes that
// all have one zone, or none, say nothing of what may fail together, and then it counts nothing.
type zoneTally struct {
	zoneOf     map[uint32]string
	majorities map[string]int
}

func newZoneTally(nodes []*pb.Node) zoneTally {
	t, zones := zoneTally{zoneOf: map[uint32]string{}, majorities: map[string]int{}}, map[string]bool{}
	for _, n := range nodes {
		if !n.Gone() {
			t.zoneOf[n.Id], zones[n.Zone] = n.Zone, true
		}
	}
	if len(zones) < 2 {
		t.zoneOf = nil
	}
	return t
}

func (t zoneTally) count(rg *pb.Range) {
	if t.zoneOf == nil {
		return
	}
	voters, in := rg.Voters(), map[string]int{}
	for _, node := range voters {
		zone := t.zoneOf[node]
		if in[zone]++; zone != "" && in[zone] == len(voters)/2+1 {
			t.majorities[zone]++
		}
	}
}

func (d *diagnosis) fragile(members int, zones zoneTally) {
	if members < meta.Replicas {
		d.addf(pb.Problem_FRAGILE, 0, 0, "the cluster has %s, so no range can spare one; it takes %d to survive a failure",
			text.Count(members, "node"), meta.Replicas)
		return
	}
	for _, zone := range slices.Sorted(maps.Keys(zones.majorities)) {
		d.addf(pb.Problem_FRAGILE, 0, 0, "zone %q has most replicas of %s, which would stop with it; that ends once three zones have nodes with room",
			zone, text.Count(zones.majorities[zone], "range"))
	}
}

// takers counts the nodes that could hold one range together, of which only one may be a stand-in.
// If that leaves some out, it also returns the nodes that the stand-ins stand in for.
func (d *diagnosis) takers(nodes []*pb.Node) (takers int, replaced []uint32) {
	standsIn := predecessors(nodes)
	for _, s := range d.status.Nodes {
		switch {
		case !s.Live || s.Node.State == pb.Node_DECOMMISSIONING || s.Store.Has(pb.Problem_DISK_FULL):
		case standsIn[s.Node.Id] != 0:
			replaced = append(replaced, standsIn[s.Node.Id])
		default:
			takers++
		}
	}
	if len(replaced) < 2 {
		return takers + len(replaced), nil
	}
	return takers + 1, replaced
}

// decommissions names those that cannot end as things stand. It follows the nodes and the ranges.
func (d *diagnosis) decommissions(nodes []*pb.Node, abandoned []*pb.Span, survivors map[uint32]bool) {
	takers, replaced := d.takers(nodes)
	for _, s := range d.status.Nodes {
		switch n := s.Node; {
		case n.State != pb.Node_DECOMMISSIONING:
		case takers < meta.Replicas && len(replaced) > 0:
			d.addf(pb.Problem_DECOMMISSION_STUCK, 0, n.Id, "node %d (%s) cannot be decommissioned: no range takes two stand-ins, and %s have been replaced but not given up. "+
				"Run `ebb nodes lost` for each whose disk is gone for good", n.Id, n.Address, text.Nodes(replaced))
		case takers < meta.Replicas:
			d.addf(pb.Problem_DECOMMISSION_STUCK, 0, n.Id, "node %d (%s) cannot be decommissioned: each range needs %d nodes, and the rest include %d that are up with room. "+
				"Start or add one, or run `ebb nodes resume %[1]d`", n.Id, n.Address, meta.Replicas, takers)
		case d.status.Unavailable > 0:
			d.addf(pb.Problem_DECOMMISSION_STUCK, 0, n.Id, "node %d (%s) cannot be decommissioned while a range is unavailable", n.Id, n.Address)
		case len(abandoned) > 0 && (!s.Live || survivors[n.Id]):
			d.addf(pb.Problem_DECOMMISSION_STUCK, 0, n.Id, "node %d (%s) cannot be decommissioned while it may have the last copy of abandoned keys. "+
				"Run `ebb ranges recover` first", n.Id, n.Address)
		}
	}
}
