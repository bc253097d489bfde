package repair

import (
	"unsafe"

	"github.com/ebbkv/ebb/internal/storage/chain"
)

// graph has a node for each transaction that a rewind may switch. There may be tens of millions, so they are numbers
// in arrays, with no pointer for the garbage collector to follow.
type graph struct {
	nodes list[node]
	edges list[edge]
	// index finds a node by its transaction. It is an open hash table, at most half full, in which 0 marks a free slot.
	// Beside its node a slot has a few bits of the transaction, so that a search seldom looks at another's node.
	index []uint32

	// firm has the nodes that can be reached from root. It only grows.
	firm bitset
	// concerned has the transactions with a write that the rewind sets out to switch, and returning those with chain.Returning.
	concerned, returning bitset
	// short has those with writes that have not been seen, and uncounted those that did not record how many they have.
	short, uncounted bitset
	lastChosen       int64

	// If the rewind cuts transactions, each write with an edge is a node too. owner then gives its
	// transaction's node; and for a transaction, how many of its writes the rewind sets out to switch.
	cuts  bool
	owner list[uint32]

	prefixes prefixes
	// holding counts the firm nodes by the prefix through which each was first reached.
	holding []uint64
	stack   []edge
	// fetched keeps the compiler from dropping prefetch's loads.
	fetched int64
}

// root stands for every write that stays whatever happens.
const root = 0

type node struct {
	txn uint64
	at  int64
	// missing is how many of its writes have not been seen.
	missing int32
	// edges is the latest edge from it, or 0.
	edges uint32
}

type edge struct{ to, next, prefix uint32 }

func (g *graph) init(cuts bool) {
	g.cuts, g.index = cuts, make([]uint32, 16)
	g.add(node{})
	g.edges.push(edge{})
	g.firm.set(root, true)
}

func (g *graph) bytes() int64 {
	const bitsets = 10
	perNode := int(unsafe.Sizeof(node{})) + bitsets/8 + 1
	return int64(g.nodes.len*perNode + g.edges.len*int(unsafe.Sizeof(edge{})) + 4*(len(g.index)+g.owner.len))
}

func (g *graph) add(n node) uint32 {
	if g.nodes.len%64 == 0 {
		for _, b := range [...]*bitset{&g.firm, &g.concerned, &g.returning, &g.short, &g.uncounted} {
			*b = append(*b, 0)
		}
	}
	if g.cuts {
		g.owner.push(0)
	}
	return g.nodes.push(n)
}

// home returns where the search of the index for a transaction starts.
func (g *graph) home(txn uint64) int { return int(txn>>1) & (len(g.index) - 1) }

const (
	nodeBits = 27
	nodeMask = 1<<nodeBits - 1
	// maxMemory keeps a plan's nodes below nodeMask.
	maxMemory = nodeMask * int64(unsafe.Sizeof(node{}))
)

func slotOf(txn uint64, n uint32) uint32 { return uint32(txn>>32)&^nodeMask | n }

// find returns a transaction's node, or else root and the free slot of the index where it belongs.
func (g *graph) find(txn uint64, at int64) (n uint32, slot int) {
	for slot = g.home(txn); g.index[slot] != 0; slot = (slot + 1) & (len(g.index) - 1) {
		if n = g.index[slot] & nodeMask; g.index[slot] == slotOf(txn, n) && g.nodes.at(n).txn == txn && g.nodes.at(n).at == at {
			return n, slot
		}
	}
	return root, slot
}

// intern returns a transaction's node, and whether it is new.
func (g *graph) intern(txn uint64, at int64) (n uint32, isNew bool) {
	n, slot := g.find(txn, at)
	if n != root {
		return n, false
	}
	n = g.add(node{txn: txn, at: at})
	if g.index[slot] = slotOf(txn, n); 2*g.nodes.len > len(g.index) {
		g.growIndex()
	}
	return n, true
}

func (g *graph) growIndex() {
	g.index = make([]uint32, 2*len(g.index))
	for n := uint32(1); int(n) < g.nodes.len; n++ {
		txn := g.nodes.at(n).txn
		slot := g.home(txn)
		for g.index[slot] != 0 {
			slot = (slot + 1) & (len(g.index) - 1)
		}
		g.index[slot] = slotOf(txn, n)
	}
}

// prefetch has the processor fetch the nodes of some writes. Looking them up one by one would wait for memory twice
// each, which was most of the planner's time. A loop of loads that do not depend on each other waits once for many.
func (g *graph) prefetch(writes []chain.Write) {
	var slots [prefetched]uint32
	for i := range writes {
		slots[i] = g.index[g.home(writes[i].Txn)]
	}
	for _, slot := range slots[:len(writes)] {
		g.fetched += g.nodes.at(slot & nodeMask).at
	}
}

const prefetched = 128

// count notes a write of a transaction, and returns its node.
func (g *graph) count(w *chain.Write) uint32 {
	n, isNew := g.intern(w.Txn, w.At)
	txn := g.nodes.at(n)
	if isNew {
		txn.missing = max(w.Count, 0)
		g.returning.set(n, w.Txn&chain.Returning != 0)
		g.uncounted.set(n, w.Count == chain.Unknown)
	}
	if w.Role >= chain.Goes {
		if g.concerned.set(n, true); w.Role != chain.Returns {
			g.lastChosen = max(g.lastChosen, w.At)
		}
	}
	if w.Counted && w.Kind != chain.Pass {
		if txn.missing--; g.cuts && w.Role >= chain.Goes {
			*g.owner.at(n)++
		}
	}
	if w.Count != chain.Unknown {
		g.short.set(n, txn.missing > 0)
	}
	return n
}

// unit returns the node that decides a write of transaction n, or root if nothing can make it an exception yet.
func (g *graph) unit(n uint32, w *chain.Write, key []byte, named bool) uint32 {
	switch {
	case !g.cuts || w.Kind == chain.Pass:
		return n
	case !named:
		return root
	}
	alone, _ := g.intern(chain.Alone(w.Txn, key), w.At)
	*g.owner.at(alone) = n
	return alone
}

// link says that if from is an exception, so is to.
func (g *graph) link(from, to, prefix uint32) {
	switch {
	case g.firm.has(to):
	case g.firm.has(from):
		g.spread(g.firm, &g.holding, nil, edge{to: to, prefix: prefix})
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
		for len(*holding) <= int(e.prefix) {
			*holding = append(*holding, 0)
		}
		(*holding)[e.prefix]++
		for next := g.nodes.at(e.to).edges; next != 0; next = g.edges.at(next).next {
			g.stack = append(g.stack, *g.edges.at(next))
		}
		g.stack = append(g.stack, extra[e.to]...)
	}
}
