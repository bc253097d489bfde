package repair

import (
	"cmp"
	"unsafe"

	"github.com/ebbkv/ebb/internal/storage/chain"
)

// graph has a node for each transaction with an open write in a chain that is not inert. Those are few unless the bad
// transactions build on each other, and then there may be millions, so they are numbers in arrays.
type graph struct {
	nodes list[node]
	edges list[edge]
	// index finds a node by its fingerprint. It is an open hash table, at most half full, in which 0 marks a free slot.
	index []uint32

	// firm has the nodes that can be reached from root. It only grows.
	firm bitset

	// If the rewind cuts transactions, each write of a key is a node by itself. owner then gives its transaction, or 0 for a span delete's node.
	cuts  bool
	owner list[uint64]

	prefixes prefixes
	// holding counts the firm nodes by the prefix through which each was first reached.
	holding []uint64
	stack   []edge
	// fetched keeps the compiler from dropping prefetch's loads.
	fetched int64
}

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

func (g *graph) init(cuts bool) {
	g.cuts, g.index = cuts, make([]uint32, 16)
	g.add(node{}, 0)
	g.edges.push(edge{})
	g.firm.set(root, true)
}

func (g *graph) bytes() int64 {
	const bitsets = 1 // byte, for all of them
	return int64(g.nodes.len*(int(unsafe.Sizeof(node{}))+bitsets) + g.edges.len*int(unsafe.Sizeof(edge{})) + 4*len(g.index) + 8*g.owner.len)
}

// maxMemory keeps the numbers of a plan's nodes and edges within their 32 bits.
const maxMemory = 1 << 31 * int64(unsafe.Sizeof(edge{}))

func (g *graph) add(n node, owner uint64) uint32 {
	if g.nodes.len%64 == 0 {
		g.firm = append(g.firm, 0)
	}
	if g.cuts {
		g.owner.push(owner)
	}
	return g.nodes.push(n)
}

// home returns where the search of the index for a fingerprint starts, and after where it goes on.
func (g *graph) home(print uint32) int { return int(print) & (len(g.index) - 1) }
func (g *graph) after(slot int) int    { return (slot + 1) & (len(g.index) - 1) }

// find returns a transaction's node, or else root and the free slot of the index where it belongs.
func (g *graph) find(t transaction) (n uint32, slot int) {
	for slot = g.home(chain.Fingerprint(t.txn)); g.index[slot] != 0; slot = g.after(slot) {
		if n = g.index[slot]; g.nodes.at(n).transaction == t {
			return n, slot
		}
	}
	return root, slot
}

// withPrint adds to a list the nodes in a set that have a fingerprint.
func (g *graph) withPrint(list []uint32, print uint32, among bitset) []uint32 {
	for slot := g.home(print); g.index[slot] != 0; slot = g.after(slot) {
		if n := g.index[slot]; among.has(n) && chain.Fingerprint(g.nodes.at(n).txn) == print {
			list = append(list, n)
		}
	}
	return list
}

// unit returns the node that decides an open write of a key.
func (g *graph) unit(w *chain.Write, key []byte) uint32 {
	t, owner := transaction{w.Txn, w.At}, uint64(0)
	if g.cuts && w.Kind != chain.Pass {
		t.txn, owner = chain.Alone(w.Txn, key), w.Txn
	}
	n, slot := g.find(t)
	if n == root {
		n = g.add(node{transaction: t}, owner)
		if g.index[slot] = n; 2*g.nodes.len > len(g.index) {
			g.growIndex()
		}
	}
	return n
}

// transactionOf returns the transaction that a node is, or is a write of.
func (g *graph) transactionOf(n uint32) transaction {
	t := g.nodes.at(n).transaction
	if g.cuts {
		t.txn = cmp.Or(*g.owner.at(n), t.txn)
	}
	return t
}

func (g *graph) growIndex() {
	g.index = make([]uint32, 2*len(g.index))
	for n := uint32(1); int(n) < g.nodes.len; n++ {
		slot := g.home(chain.Fingerprint(g.nodes.at(n).txn))
		for g.index[slot] != 0 {
			slot = g.after(slot)
		}
		g.index[slot] = n
	}
}

// prefetch has the processor fetch the nodes of some writes. Looking them up one by one would wait for memory twice
// each. A loop of loads that do not depend on each other waits once for many.
func (g *graph) prefetch(writes []chain.Write) {
	var nodes [prefetched]uint32
	for i := range writes {
		nodes[i] = g.index[g.home(chain.Fingerprint(writes[i].Txn))]
	}
	for _, n := range nodes[:len(writes)] {
		g.fetched += g.nodes.at(n).at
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
		n := g.nodes.at(from)
		n.edges = g.edges.push(edge{to, n.edges, prefix})
	}
}

// spread adds to a set all that an edge leads to, by the graph's edges and by some extra ones.
func (g *graph) spread(set bitset, holding *[]uint64, extra map[uint32][]edge, first edge) {
	for g.stack = append(g.stack[:0], first); len(g.stack) > 0; {
		e := g.stack[len(g.stack)-1]
		if g.stack = g.stack[:len(g.stack)-1]; set.has(e.to) {
			continue
		}
		set.set(e.to, true)
		g.nodes.at(e.to).by = e.next
		for len(*holding) <= int(e.prefix) {
			*holding = append(*holding, 0)
		}
		(*holding)[e.prefix]++
		for next := g.nodes.at(e.to).edges; next != 0; next = g.edges.at(next).next {
			g.stack = append(g.stack, edge{g.edges.at(next).to, e.to, g.edges.at(next).prefix})
		}
		g.stack = append(g.stack, extra[e.to]...)
	}
}
