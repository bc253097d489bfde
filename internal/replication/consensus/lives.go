package consensus

import (
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/replication/lease"
)

// A recall makes every other voter refuse the node's lower lives (package lease). A token makes only the holder
// do so, which keeps a lower life from being admitted. That knowledge has to stay among the voters as they change.
// So a change of members names the highest life of each, for a voter that comes. So does the acknowledgement
// of a change, since its sender may be the voter that goes.

// WithLives returns members with the highest life of each that this node knows of.
func (g *Group) WithLives(members []*pb.Member) []*pb.Member {
	named := make([]*pb.Member, len(members))
	for i, m := range members {
		named[i] = m.CloneVT()
		if named[i].Life = g.env.Leases.Highest(m.Node); m.Node == g.env.Node {
			named[i].Life = g.env.Leases.Life()
		}
	}
	return named
}

func (g *Group) describeLives() *pb.Range {
	d := g.desc
	return &pb.Range{Id: d.Id, Span: d.Span, Generation: d.Generation, Members: g.WithLives(d.Members), Swap: d.Swap}
}

// hearLives takes in the lives that a descriptor names, and reports whether this node has them all on disk.
func (g *Group) hearLives(desc *pb.Range) (recorded bool) {
	recorded = true
	for _, m := range desc.Members {
		if life := (lease.Life{Node: m.Node, ID: max(m.Life, m.Born)}); m.Node == g.env.Node {
			g.env.Leases.HearOfOwn(life.ID)
		} else {
			g.env.Leases.HearOf(life)
			recorded = recorded && g.env.Leases.Recorded(life)
		}
	}
	return recorded
}
