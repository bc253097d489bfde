package consensus

import (
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/replication/lease"
)

// A resync makes every other voter refuse the node's lower incarnations (package lease). A token makes only the holder
// do so, which keeps a lower incarnation from being admitted. That knowledge has to stay among the voters as they change.
// So a change of members names the highest incarnation of each, for a voter that comes. So does the acknowledgement
// of a change, since its sender may be the voter that goes.

// WithIncarnations returns members with the highest incarnation of each that this node knows of.
func (g *Group) WithIncarnations(members []*pb.Member) []*pb.Member {
	named := make([]*pb.Member, len(members))
	for i, m := range members {
		named[i] = m.CloneVT()
		if named[i].Incarnation = g.env.Leases.Highest(m.Node); m.Node == g.env.Node {
			named[i].Incarnation = g.env.Leases.Incarnation()
		}
	}
	return named
}

func (g *Group) describeIncarnations() *pb.Range {
	d := g.desc
	return &pb.Range{Id: d.Id, Span: d.Span, Generation: d.Generation, Members: g.WithIncarnations(d.Members), Swap: d.Swap}
}

// hearIncarnations takes in the incarnations that a descriptor names, and reports whether this node has them all on disk.
func (g *Group) hearIncarnations(desc *pb.Range) (recorded bool) {
	recorded = true
	for _, m := range desc.Members {
		if incarnation := (lease.Incarnation{Node: m.Node, ID: max(m.Incarnation, m.Born)}); m.Node == g.env.Node {
			g.env.Leases.HearOfOwn(incarnation.ID)
		} else {
			g.env.Leases.HearOf(incarnation)
			recorded = recorded && g.env.Leases.Recorded(incarnation)
		}
	}
	return recorded
}
