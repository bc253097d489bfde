package revert

import (
	"cmp"
	"slices"
)

// Claim is a transaction's write to one key that is Free or Held.
type Claim struct {
	Txn uint64
	// Put is false for an add.
	Put, Held bool
}

// Link says that if the later transaction stays, so does the earlier one.
type Link struct{ Later, Earlier uint64 }

// Graph decides which transactions go, and groups them. It must be given every key of each transaction that it is asked about.
// The outcome does not depend on the order of the keys.
type Graph struct {
	index map[uint64]int32
	txns  []txn
	links []edge
	// shared has the claims of each key that has several, and ends has where each key's stop.
	shared []sharer
	ends   []int
}

type txn struct {
	id         uint64
	put, stays bool
	// parent leads to the root of its group, which has the least id.
	parent int32
}

type edge struct{ later, earlier int32 }

type sharer struct {
	txn int32
	put bool
}

func (g *Graph) intern(id uint64) int32 {
	i, known := g.index[id]
	if !known {
		if g.index == nil {
			g.index = map[uint64]int32{}
		}
		i = int32(len(g.txns))
		g.index[id], g.txns = i, append(g.txns, txn{id: id, parent: i})
	}
	return i
}

// AddKey takes what Key.Claims and Key.TxnLinks gave for one key. It keeps neither slice.
func (g *Graph) AddKey(claims []Claim, links []Link) {
	shared := len(claims) > 1 && slices.ContainsFunc(claims, func(c Claim) bool { return c.Put })
	for _, c := range claims {
		i := g.intern(c.Txn)
		t := &g.txns[i]
		if t.put, t.stays = t.put || c.Put, t.stays || c.Held; shared && !c.Held {
			g.shared = append(g.shared, sharer{i, c.Put})
		}
	}
	if shared {
		g.ends = append(g.ends, len(g.shared))
	}
	for _, l := range links {
		g.links = append(g.links, edge{g.intern(l.Later), g.intern(l.Earlier)})
	}
}

// Solve follows the last AddKey.
func (g *Graph) Solve() {
	g.markStaying()
	start := 0
	for _, end := range g.ends {
		going := slices.DeleteFunc(g.shared[start:end], func(s sharer) bool { return g.txns[s.txn].stays })
		if start = end; slices.ContainsFunc(going, func(s sharer) bool { return s.put }) {
			for _, s := range going[1:] {
				g.join(going[0].txn, s.txn)
			}
		}
	}
	for i := range g.txns {
		g.txns[i].parent = g.root(int32(i))
	}
	g.links, g.shared, g.ends = nil, nil, nil
}

// markStaying marks every transaction that one which stays leads to.
func (g *Graph) markStaying() {
	slices.SortFunc(g.links, func(a, b edge) int { return cmp.Compare(a.later, b.later) })
	var pending []int32
	for i := range g.txns {
		if t := &g.txns[i]; t.stays || !t.put {
			t.stays, pending = true, append(pending, int32(i))
		}
	}
	for len(pending) > 0 {
		later := pending[len(pending)-1]
		pending = pending[:len(pending)-1]
		i, _ := slices.BinarySearchFunc(g.links, later, func(e edge, later int32) int { return cmp.Compare(e.later, later) })
		for ; i < len(g.links) && g.links[i].later == later; i++ {
			if earlier := g.links[i].earlier; !g.txns[earlier].stays {
				g.txns[earlier].stays, pending = true, append(pending, earlier)
			}
		}
	}
}

func (g *Graph) root(i int32) int32 {
	for g.txns[i].parent != i {
		g.txns[i].parent = g.txns[g.txns[i].parent].parent
		i = g.txns[i].parent
	}
	return i
}

func (g *Graph) join(a, b int32) {
	if a, b = g.root(a), g.root(b); g.txns[a].id > g.txns[b].id {
		a, b = b, a
	}
	g.txns[b].parent = a
}

// Stays reports whether a transaction stays. It follows Solve, and is false for one that the Graph was not given.
// Any number of goroutines may call it, and Group.
func (g *Graph) Stays(id uint64) bool {
	i, known := g.index[id]
	return known && g.txns[i].stays
}

// Group names the group of a transaction that goes, by its least member.
func (g *Graph) Group(id uint64) uint64 {
	if i, known := g.index[id]; known {
		return g.txns[g.txns[i].parent].id
	}
	return id
}
