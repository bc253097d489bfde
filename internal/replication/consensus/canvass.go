package consensus

import "github.com/ebbkv/ebb/internal/base/pb"

// A restarted replica that is short of witnesses only because a voter is lost may do without it, but
// only if that voter still belongs to the range. If it left before it was lost, or has been rebuilt, the
// membership is one that an old disk remembers, and the witnesses that remain may be as far behind.
//
// The one node that knows better can be any node, even one that joined after the disk was copied. So the
// replica canvasses: it asks every node that is not lost, up to the highest id that any of them has heard
// of. Whoever has held the range becomes a witness, and names the newer members.

// canvassWidth is how many nodes a replica canvasses at a time, so that a large cluster does not swamp its loop.
const canvassWidth = 64

type canvass struct {
	// highest is the highest id of a node that any answer has named.
	highest uint32
	// strangers have answered that they know nothing of the range, and need not be asked again.
	strangers map[uint32]bool
}

// uncanvassed returns the first nodes that have yet to answer.
func (g *Group) uncanvassed() (nodes []uint32) {
	c := &g.recall.canvass
	for node := range max(c.highest, g.env.HighestNode()) {
		if node++; node == g.env.Node || c.strangers[node] || g.peerLogState(node) != nil || g.env.Lost(node) {
			continue
		}
		if nodes = append(nodes, node); len(nodes) == canvassWidth {
			break
		}
	}
	return nodes
}

// hearStranger takes what any answer says of the cluster, and reports whether it says no more than that.
// A member without a replica is no stranger, for it counts as a witness.
func (g *Group) hearStranger(node uint32, m *pb.RangeMessage) bool {
	c := &g.recall.canvass
	c.highest = max(c.highest, m.HighestNode)
	if m.Term != 0 || len(m.Descriptors[0].Members) > 0 || g.peerLogState(node) != nil {
		return false
	}
	for _, desc := range g.memberships() {
		if desc.Member(node) != nil {
			return false
		}
	}
	if c.strangers == nil {
		c.strangers = map[uint32]bool{}
	}
	c.strangers[node] = true
	return true
}
