// Package rangemap holds the routes of very many ranges in little memory, and moves them in bulk at little cost.
//
// A Map divides all keys into entries. Each has the newest route that has covered its keys, or none. Only a recovery joins
// ranges. Until that is learned, two entries may lead to one range. When only one half of a split is learned, the
// other keeps the parent's route and is marked as outdated: its replicas are the best guess, and the only one while the
// meta range is down.
//
// A route here is only what a sender needs: the range's id and generation, its members' nodes, and its leader. It takes
// its first key and about 27 bytes, with no pointer for the garbage collector to follow. A Range that comes out of a
// Map must therefore never be taken for a replica's descriptor.
//
// Entries lie in blocks (list.go). Readers take no lock. A new leader is one atomic store, and any other news replaces
// the blocks that it touches (merge.go). packed.go is the form in which routes cross the network.
package rangemap

import (
	"bytes"
	"iter"
	"sync"
	"sync/atomic"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// blockEntries is the most that a block holds. Learning of one split copies one block, and the list of all blocks.
const blockEntries = 128

// Map is safe for concurrent use. Its owner may attach a note of type N to any entry.
type Map[N any] struct {
	// mu is held for every change, so that none is lost in a block that is being replaced.
	mu     sync.Mutex
	blocks atomic.Pointer[[]*block[N]]
}

type block[N any] struct {
	start []byte // the first entry's
	list
	notes atomic.Pointer[[blockEntries]atomic.Pointer[N]]
}

// New returns a map that knows no route.
func New[N any]() *Map[N] {
	m, b := new(Map[N]), new(block[N])
	b.add(nil, nil, 0)
	b.add(nil, nil, 0)
	m.blocks.Store(&[]*block[N]{b})
	return m
}

// blockOf returns the index of the block that holds a key.
func blockOf[N any](blocks []*block[N], key []byte) int {
	low, high := 0, len(blocks)
	for high-low > 1 {
		if middle := (low + high) / 2; bytes.Compare(blocks[middle].start, key) <= 0 {
			low = middle
		} else {
			high = middle
		}
	}
	return low
}

// Find returns the entry that holds a key.
func (m *Map[N]) Find(key []byte) Entry[N] {
	blocks := *m.blocks.Load()
	b := blocks[blockOf(blocks, key)]
	return Entry[N]{b, b.search(key)}
}

// From yields the entries in order, from the one that holds a key.
func (m *Map[N]) From(key []byte) iter.Seq[Entry[N]] {
	return func(yield func(Entry[N]) bool) {
		blocks := *m.blocks.Load()
		blocks = blocks[blockOf(blocks, key):]
		i := blocks[0].search(key)
		for _, b := range blocks {
			for ; i < b.len(); i++ {
				if !yield(Entry[N]{b, i}) {
					return
				}
			}
			i = 0
		}
	}
}

// SetLeader records that a node has answered as the leader of an entry's range. Its term is unknown, so the old one stays:
// hints of that term cannot bring the old leader back, and any later term still wins.
func (m *Map[N]) SetLeader(of Entry[N], node uint32) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if e := m.Find(of.Start()); e.Known() && e.ID() == of.ID() {
		e.b.setLead(e.i, leadOf(node, e.lead().term()))
	}
}

// Annotate returns the note of the entry that holds a key, after making one if there is none.
func (m *Map[N]) Annotate(key []byte) *N {
	m.mu.Lock()
	defer m.mu.Unlock()
	e := m.Find(key)
	if e.Note() == nil {
		e.setNote(new(N))
	}
	return e.Note()
}

// DropNote takes a note from the entry that holds a key, if it still has that one.
func (m *Map[N]) DropNote(key []byte, note *N) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if e := m.Find(key); e.Note() == note {
		e.setNote(nil)
	}
}

// Entry is a run of keys with one route, or with none. It stays valid, but may miss news that came after it was found.
// The keys that it returns must not be modified.
type Entry[N any] struct {
	b *block[N]
	i int
}

// Known reports whether the entry has a route. If not, it has only its bounds. The zero Entry has neither.
func (e Entry[N]) Known() bool { return e.b != nil && len(e.record()) > 0 }

// Start returns the entry's first key.
func (e Entry[N]) Start() []byte { return e.b.key(e.i) }

// End returns the next entry's first key, or nothing for the last.
func (e Entry[N]) End() []byte { return e.b.key(e.i + 1) }

// Span returns the entry's keys. They are all of its range's, unless it is outdated.
func (e Entry[N]) Span() *pb.Span { return &pb.Span{Start: e.Start(), End: e.End()} }

// Outdated reports whether the entry is what is left of a range that has split.
func (e Entry[N]) Outdated() bool { return e.record().outdated() }

// ID returns the range's.
func (e Entry[N]) ID() uint64 { return e.record().id() }

// Generation returns the range's.
func (e Entry[N]) Generation() uint64 { return e.record().generation() }

// Leader returns the node that is thought to lead the range, or 0.
func (e Entry[N]) Leader() uint32 { return e.lead().node() }

// Lead returns that leader, and the latest term that was heard of.
func (e Entry[N]) Lead() (leader uint32, term uint64) {
	lead := e.lead()
	return lead.node(), lead.term()
}

// UsualMembers is room for the replicas of nearly any range.
const UsualMembers = 8

// Member is a replica.
type Member struct {
	Node  uint32
	Votes bool
}

// Members appends the range's replicas to room, so that a caller need not allocate.
func (e Entry[N]) Members(room []Member) []Member { return e.record().members(room) }

// Has reports whether a node has a replica.
func (e Entry[N]) Has(node uint32) bool { return e.record().has(node) }

// Range returns what is known of the range, with the entry's span.
func (e Entry[N]) Range() *pb.Range {
	rg := &pb.Range{Id: e.ID(), Span: e.Span(), Generation: e.Generation()}
	for _, m := range e.Members(make([]Member, 0, UsualMembers)) {
		rg.Members = append(rg.Members, &pb.Member{Node: m.Node, Learner: !m.Votes})
	}
	return rg
}

// Route is Range with its leader.
func (e Entry[N]) Route() *pb.Route {
	leader, term := e.Lead()
	return &pb.Route{Range: e.Range(), Leader: leader, Term: term}
}

// Note returns the entry's note, or nil.
func (e Entry[N]) Note() *N {
	if notes := e.b.notes.Load(); notes != nil {
		return notes[e.i].Load()
	}
	return nil
}

func (e Entry[N]) setNote(note *N) {
	if e.b.notes.Load() == nil {
		e.b.notes.Store(new([blockEntries]atomic.Pointer[N]))
	}
	e.b.notes.Load()[e.i].Store(note)
}

func (e Entry[N]) record() record { return e.b.record(e.i) }
func (e Entry[N]) lead() lead     { return e.b.lead(e.i) }
