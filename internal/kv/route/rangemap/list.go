package rangemap

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// list is entries that follow on from each other. The last slot is no entry, and only has the key at which they end.
type list struct {
	// data has each slot's key and then its record.
	data  []byte
	slots []slot
}

type slot struct {
	lead        uint64 // atomic
	key, record uint32 // offsets in data
}

func (l *list) len() int { return len(l.slots) - 1 }

func (l *list) key(i int) []byte {
	s := &l.slots[i]
	if s.key == s.record {
		return nil
	}
	return l.data[s.key:s.record:s.record]
}

func (l *list) record(i int) record { return l.data[l.slots[i].record:l.slots[i+1].key] }

func (l *list) lead(i int) lead { return lead(atomic.LoadUint64(&l.slots[i].lead)) }

func (l *list) setLead(i int, to lead) { atomic.StoreUint64(&l.slots[i].lead, uint64(to)) }

// search returns the index of the entry that holds a key, which must not be below the first.
func (l *list) search(key []byte) int {
	low, high := 0, l.len()
	for high-low > 1 {
		if middle := (low + high) / 2; bytes.Compare(l.key(middle), key) <= 0 {
			low = middle
		} else {
			high = middle
		}
	}
	return low
}

func (l *list) add(key []byte, r record, to lead) {
	l.slots = append(l.slots, slot{uint64(to), uint32(len(l.data)), uint32(len(l.data) + len(key))})
	l.data = append(append(l.data, key...), r...)
}

// part returns a copy of some entries, in no more memory than they need.
func (l *list) part(from, to int) list {
	base := l.slots[from].key
	p := list{data: bytes.Clone(l.data[base:l.slots[to].record]), slots: make([]slot, to-from+1)}
	for i, s := range l.slots[from : to+1] {
		p.slots[i] = slot{s.lead, s.key - base, s.record - base}
	}
	return p
}

// drafts has the lists in which routes are unpacked and merged.
var drafts = sync.Pool{New: func() any { return new(list) }}

func newDraft() *list {
	l := drafts.Get().(*list)
	l.data, l.slots = l.data[:0], l.slots[:0]
	return l
}

// lead is a leader's node under its term. No range lives to see a term that does not fit.
type lead uint64

func leadOf(node uint32, term uint64) lead { return lead(min(term, math.MaxUint32)<<32 | uint64(node)) }

func (l lead) node() uint32 { return uint32(l) }
func (l lead) term() uint64 { return uint64(l >> 32) }

// isNewsTo reports whether l is of a later term than old, or names the leader of a term that had none.
func (l lead) isNewsTo(old lead) bool {
	return l.term() > old.term() || l.term() == old.term() && old.node() == 0 && l.node() != 0
}

// record is all of a route but its keys and its leader, or empty for keys without a route. It is a byte that says
// whether the route is outdated, and then varints: the generation, the id, and for each member twice its node, plus 1 if it votes.
type record []byte

func appendRecord(r record, rg *pb.Range) record {
	r = binary.AppendUvarint(binary.AppendUvarint(append(r, 0), rg.Generation), rg.Id)
	for _, m := range rg.Members {
		member := uint64(m.GetNode()) << 1
		if !m.GetLearner() {
			member++
		}
		r = binary.AppendUvarint(r, member)
	}
	return r
}

// valid reports whether a record has at least one member, and no number that is cut short or too long.
func (r record) valid() bool {
	numbers := 0
	for r = r[1:]; len(r) > 0; numbers++ {
		_, n := binary.Uvarint(r)
		if n <= 0 {
			return false
		}
		r = r[n:]
	}
	return numbers > 2
}

// next returns the first number, and what follows it.
func (r record) next() (uint64, record) {
	number, n := binary.Uvarint(r)
	return number, r[n:]
}

func (r record) outdated() bool { return r[0] != 0 }

func (r record) generation() uint64 {
	generation, _ := r[1:].next()
	return generation
}

func (r record) id() uint64 {
	_, r = r[1:].next()
	id, _ := r.next()
	return id
}

func (r record) members(list []Member) []Member {
	_, r = r[1:].next()
	for _, r = r.next(); len(r) > 0; {
		var member uint64
		member, r = r.next()
		list = append(list, Member{uint32(member >> 1), member&1 != 0})
	}
	return list
}

func (r record) has(node uint32) bool {
	return slices.ContainsFunc(r.members(make([]Member, 0, UsualMembers)), func(m Member) bool { return m.Node == node })
}
