package placement

import (
	"cmp"
	"slices"
)

// Nodes that share a range are neighbours, and exchange heartbeats. The limit on their number is soft: repair
// ignores it and a large imbalance may stretch it, after which a node parts from the neighbours it shares least with.
const (
	maxNeighbours       = 16
	stretchedNeighbours = 20
	partingTries        = 4
	partingLaps         = 8
)

// link is a neighbour, and the number of ranges shared with it.
type link struct {
	to     *node
	shared int
}

// connect records one more range on voters, or with sign -1 one fewer.
func connect(voters []*node, sign int) {
	for i, a := range voters {
		for _, b := range voters[:i] {
			a.share(b, sign)
			b.share(a, sign)
		}
	}
}

func (n *node) linkTo(other *node) int {
	for i := range n.links {
		if n.links[i].to == other {
			return i
		}
	}
	return -1
}

func (n *node) share(other *node, ranges int) {
	i := n.linkTo(other)
	if i < 0 {
		n.links = append(n.links, link{other, ranges})
	} else if n.links[i].shared += ranges; n.links[i].shared == 0 {
		n.links = slices.Delete(n.links, i, i+1)
	}
}

// chooseClosing picks the neighbour to part from, if there are too many: the one that it shares least with.
// If that keeps failing it tries the others in turn, but only for a few laps, since it may undo its own work.
func (n *node) chooseClosing() {
	if len(n.links) <= maxNeighbours {
		n.partingsFailed = 0
		return
	}
	slices.SortFunc(n.links, func(a, b link) int { return cmp.Or(cmp.Compare(a.shared, b.shared), cmp.Compare(a.to.Id, b.to.Id)) })
	n.closing = n.links[min(n.partingsFailed/partingTries, partingLaps*maxNeighbours)%maxNeighbours].to
}

func parting(a, b *node) bool { return a.closing == b || b.closing == a }

// binds reports whether the range ties n to a neighbour that it is parting from.
func (s *shard) binds(n *node) bool {
	return slices.ContainsFunc(s.voters, func(other *node) bool { return parting(n, other) })
}

// strain says what it does to the neighbours if to joins the voters and from (or nil) leaves: how many links
// it opens, and the most neighbours that a node at either end of one would then have.
func strain(voters []*node, from, to *node) (opened, neighbours int) {
	for _, n := range voters {
		if n == from || to.linkTo(n) >= 0 && !parting(n, to) {
			continue
		}
		opened++
		neighbours = max(neighbours, len(n.links)+1, len(to.links)+opened)
	}
	return opened, neighbours
}
