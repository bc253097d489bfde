package repair

import (
	"cmp"
	"math"

	"github.com/ebbkv/ebb/internal/storage/chain"
	"github.com/ebbkv/ebb/internal/storage/spill"
)

// graph has a node for each transaction with an open write in a chain that is not inert. Those are few unless the bad
// transactions build on each other, and then there may be billions, so they are numbers in lists that can spill to disk.
type graph struct {
	nodes spill.List[node]
	edges spill.List[edge]
	// index finds a node by its fingerprint. It is an open hash table, at most three quarters full.
	index spill.List[indexed]

	// firm has the nodes that can be reached from root. It only grows.
	firm bitset

	// If the rewind cuts transactions, each write of a key is a node by itself. owner then gives its transaction, or 0 for a span delete's node.
	cuts  bool
	owner spill.List[uint64]

	prefixes prefixes
	// holding counts the firm nodes by the prefix through which each was first reached.
	holding []uint64
	stack   spill.List[edge]
	// fetched keeps the compiler from dropping prefetch's loads.
	fetched int64
}

// indexed is a slot of the index. It is free if its node is root.
type indexed struct{ print, node uint32 }

// root stands for every write that stays whatever happens.
const root = 0

// transaction names one. Its timestamp guards against two with one hash.
type transaction struct {
	txn uint64
	at  int64
}

func inCommitOrder(a, b transaction) int {
	return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.txn, b.txn))
}

type node struct {
	transaction
	// edges is the latest edge from it, or 0.
	edges uint32
	// by is the node through which it was first found to be an exception.
	by uint32
}

// edge has in next the one before it from the same node, or while it is being followed, that node.
type edge struct{ to, next, prefix uint32 }

func (g *graph) init(tables *spill.Store, cuts bool) {
	g.cuts, g.index, g.owner = cuts, spill.Make[indexed](tables, 16), spill.Make[uint64](tables, 0)
	g.nodes, g.edges, g.stack = spill.Make[node](tables, 0), spill.Make[edge](tables, 0), spill.Make[edge](tables, 0)
	g.add(node{}, 0)
	g.edges.Push(edge{})
	g.firm.set(root, true)
}

// bytes is the size of the plan's sets of nodes, which stay in memory.
func (g *graph) bytes() int64 {
	const sets = 5
	return int64(sets * 8 * len(g.firm))
}

// full reports whether the numbers of the nodes or the edges are about to outgrow their 32 bits.
func (g *graph) full() bool { return max(g.nodes.Len(), g.edges.Len()) >= math.MaxInt32 }

func (g *graph) node(n uint32) node { return g.nodes.Get(int(n)) }

func (g *graph) add(n node, owner uint64) uint32 {
	if g.nodes.Len()%64 == 0 {
		g.firm = append(g.firm, 0)
	}
	if g.cuts {
		g.owner.Push(owner)
	}
	return uint32(g.nodes.Push(n))
}

// home returns where the search of the index for a fingerprint starts, and after where it goes on.
// It keeps the fingerprints' order, so growing goes through the index once.
func (g *graph) home(print uint32) int {
	return int(uint64(print) * uint64(g.index.Len()) / chain.HeldBit)
}
func (g *graph) after(slot int) int { return (slot + 1) & (g.index.Len() - 1) }

// find returns a transaction's node, or else root and the free slot of the index where it belongs.
func (g *graph) find(t transaction) (n uint32, slot int) {
	print := chain.Fingerprint(t.txn)
	for slot = g.home(print); ; slot = g.after(slot) {
		if x := g.index.Get(slot); x.node == root || x.print == print && g.node(x.node).transaction == t {
			return x.node, slot
		}
	}
}

// withPrint adds to a list the nodes in a set that have a fingerprint. One with chain.HeldBit is found nowhere.
func (g *graph) withPrint(list []uint32, print uint32, among bitset) []uint32 {
	for slot := g.home(print); print&chain.HeldBit == 0; slot = g.after(slot) {
		if x := g.index.Get(slot); x.node == root {
			break
		} else if x.print == print && among.has(x.node) {
			list = append(list, x.node)
		}
	}
	return list
}

// unitOf returns what is kept whole along with a write of a key, and if that is only the write, its transaction.
func (g *graph) unitOf(w *chain.Write, key []byte) (_ transaction, owner uint64) {
	if g.cuts && w.Kind != chain.Pass {
		return transaction{chain.Alone(w.Txn, key), w.At}, w.Txn
	}
	return transaction{w.Txn, w.At}, 0
}

// unit returns the node that decides an open write of a key.
func (g *graph) unit(w *chain.Write, key []byte) uint32 {
	t, owner := g.unitOf(w, key)
	n, slot := g.find(t)
	if n == root {
		n = g.add(node{transaction: t}, owner)
		if g.index.Set(slot, indexed{chain.Fingerprint(t.txn), n}); 4*g.nodes.Len() > 3*g.index.Len() {
			g.growIndex()
		}
	}
	return n
}

// transactionOf returns the transaction that a node is, or is a write of.
func (g *graph) transactionOf(n uint32) transaction {
	t := g.node(n).transaction
	if g.cuts {
		t.txn = cmp.Or(g.owner.Get(int(n)), t.txn)
	}
	return t
}

func (g *graph) growIndex() {
	old := g.index
	defer old.Free()
	g.index = spill.Make[indexed](old.Store(), 2*old.Len())
	for x := range old.All() {
		if x.node == root {
			continue
		}
		slot := g.home(x.print)
		for g.index.Get(slot).node != root {
			slot = g.after(slot)
		}
		g.index.Set(slot, x)
	}
}

// prefetch has the processor fetch the nodes of some writes. Looking them up one by one would wait for memory twice
// each. A loop of loads that do not depend on each other waits once for many.
func (g *graph) prefetch(writes []chain.Write) {
	var nodes [prefetched]uint32
	for i := range writes {
		if slot := g.home(chain.Fingerprint(writes[i].Txn)); g.index.InMemory(slot) {
			nodes[i] = g.index.Get(slot).node
		}
	}
	for _, n := range nodes[:len(writes)] {
		if g.nodes.InMemory(int(n)) {
			g.fetched += g.node(n).at
		}
	}
}

const prefetched = 128

// link says that if from is an exception, so is to.
func (g *graph) link(from, to, prefix uint32) {
	switch {
	case g.firm.has(to):
	case g.firm.has(from):
		g.spread(g.firm, &g.holding, nil, edge{to, from, prefix})
	default:
		n := g.node(from)
		n.edges = uint32(g.edges.Push(edge{to, n.edges, prefix}))
		g.nodes.Set(int(from), n)
	}
}

// spread adds to a set all that an edge leads to, by the graph's edges and by some extra ones.
func (g *graph) spread(set bitset, holding *[]uint64, extra map[uint32][]edge, first edge) {
	for g.stack.Push(first); g.stack.Len() > 0; {
		e := g.stack.Pop()
		if set.has(e.to) {
			continue
		}
		set.set(e.to, true)
		n := g.node(e.to)
		n.by = e.next
		g.nodes.Set(int(e.to), n)
		for len(*holding) <= int(e.prefix) {
			*holding = append(*holding, 0)
		}
		(*holding)[e.prefix]++
		for next := (edge{next: n.edges}); next.next != 0; {
			next = g.edges.Get(int(next.next))
			g.stack.Push(edge{next.to, e.to, next.prefix})
		}
		g.stack.Append(extra[e.to])
	}
}
