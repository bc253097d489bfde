package repair

import (
	"bytes"
	"iter"
	"math/bits"
	"slices"
	"sort"
	"sync"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/storage/chain"
	"github.com/ebbkv/ebb/internal/storage/spill"
)

// part is a stretch of keys that one page covered, and in which some write counts towards the rewind's transactions.
type part struct {
	span *pb.Span
	// prints has the fingerprints of some of those transactions, and if the rewind cuts them, of the stretch's nodes. One that
	// is also another's only has the stretch told of an exception that it does not need. Some have chain.HeldBit.
	// Every write of a transaction that has been noted has one, in this part or in another that a slice has found.
	prints shelf[uint32]
	// gathering is zero in a part that a slice has found.
	gathering
}

const partBytes = 250

// sieve tells most fingerprints that they are not among some.
type sieve bitset

func newSieve(length uint64) sieve {
	const bitsForEach = 32
	return make(sieve, 1<<min(bits.Len64(length*bitsForEach/64), 20))
}

// bits returns the two that stand for a fingerprint, with or without chain.HeldBit. Each that passes may cost a read of the disk.
func (s sieve) bits(print uint32) (first, second uint32) {
	const odd = 0x9e3779b1
	mask := uint32(64*len(s) - 1)
	return print & mask, (print & allWrites * odd) >> 6 & mask
}

func (s sieve) add(txn uint64) {
	first, second := s.bits(chain.Fingerprint(txn))
	bitset(s).set(first, true)
	bitset(s).set(second, true)
}

func (s sieve) mayHave(print uint32) bool {
	first, second := s.bits(print)
	return bitset(s).has(first) && bitset(s).has(second)
}

// sifted is what a part has of some transactions.
type sifted[T any] struct {
	span  *pb.Span
	found shelf[T]
}

// sifters is how many tasks sift parts.
const sifters = 16

// Which of a part's writes sift looks at. It is how much of each print it keeps: one that keeps chain.HeldBit is found nowhere.
const (
	allWrites    = chain.HeldBit - 1
	unheldWrites = allWrites | chain.HeldBit
)

// sift returns what find adds to a list for the fingerprints of each part that pass a sieve, unless that is nothing.
func sift[T any](p *Plan, parts []*part, which uint32, s sieve, find func(list []T, print uint32) []T) *atlas[T] {
	const atOnce = 4096
	var mu sync.Mutex
	list, all := spill.Make[T](p.tables, 0), make([]sifted[T], len(parts))
	sched.Parallel(p.env.Runtime, len(parts), sifters, func(i int) {
		var found []T
		shelve := func() {
			mu.Lock()
			defer mu.Unlock()
			all[i].found.add(&list, found)
			found = found[:0]
		}
		all[i].span = parts[i].span
		for prints := range parts[i].prints.pieces() {
			for _, print := range prints {
				if s.mayHave(print) {
					found = find(found, print&which)
				}
			}
			if len(found) >= atOnce {
				shelve()
			}
		}
		if len(found) > 0 {
			shelve()
		}
	})
	return newAtlas(slices.DeleteFunc(all, func(s sifted[T]) bool { return s.found.len == 0 }))
}

// siftNodes is sift for a set of nodes, which must have been noted. It finds what as makes of each.
func siftNodes[T any](p *Plan, parts []*part, which uint32, among bitset, as func(n uint32) T) *atlas[T] {
	n := among.count()
	if n == 0 || len(parts) == 0 {
		return new(atlas[T])
	}
	s := newSieve(n)
	for n := range among.all() {
		s.add(p.node(n).txn)
	}
	return sift(p, parts, which, s, func(list []T, print uint32) []T {
		for _, n := range p.withPrint(make([]uint32, 0, 2), print, among) {
			list = append(list, as(n))
		}
		return list
	})
}

// nodesOf returns which of a set of nodes each of some parts has.
func (p *Plan) nodesOf(parts []*part, which uint32, among bitset) *atlas[uint32] {
	return siftNodes(p, parts, which, among, func(n uint32) uint32 { return n })
}

// atlas finds what has been sifted from the parts that reach into a span. It must be freed.
type atlas[T any] struct {
	parts []sifted[T]
	// reach has the furthest end of each part and those before it.
	reach [][]byte
}

func newAtlas[T any](parts []sifted[T]) *atlas[T] {
	slices.SortStableFunc(parts, func(a, b sifted[T]) int { return bytes.Compare(a.span.Start, b.span.Start) })
	a := &atlas[T]{parts: parts, reach: make([][]byte, len(parts))}
	for i, part := range parts {
		if a.reach[i] = part.span.End; i > 0 && len(part.span.End) > 0 && keys.Below(part.span.End, a.reach[i-1]) {
			a.reach[i] = a.reach[i-1]
		}
	}
	return a
}

// free gives back the room of all that has been sifted.
func (a *atlas[T]) free() {
	for i := 0; a != nil && i < len(a.parts); i++ {
		if list := a.parts[i].found.list; list != nil {
			list.Free()
		}
	}
}

// size counts all that has been sifted.
func (a *atlas[T]) size() (n int) {
	for _, part := range a.parts {
		n += part.found.len
	}
	return n
}

// reaching returns the index of the first part that ends after a key.
func (a *atlas[T]) reaching(key []byte) int {
	return sort.Search(len(a.parts), func(i int) bool { return keys.Below(key, a.reach[i]) })
}

// each yields what the parts have that reach into a span.
func (a *atlas[T]) each(span *pb.Span) iter.Seq[T] {
	return func(yield func(T) bool) {
		for _, part := range a.parts[a.reaching(span.Start):] {
			if !keys.Below(part.span.Start, span.End) {
				return
			} else if !keys.Overlap(part.span, span) {
				continue
			}
			for item := range part.found.all() {
				if !yield(item) {
					return
				}
			}
		}
	}
}

func (a *atlas[T]) within(span *pb.Span) []T { return slices.Collect(a.each(span)) }

func (a *atlas[T]) withinAll(spans []*pb.Span) (found []T) {
	for _, span := range spans {
		found = append(found, a.within(span)...)
	}
	return found
}

// stretch returns a part's share of some spans. Parts overlap in a key whose chain fills several pages, which goes to the first.
func (a *atlas[T]) stretch(i int, spans []*pb.Span) []*pb.Span {
	rest := keys.All()
	if i > 0 {
		rest.Start = a.reach[i-1]
	}
	if i > 0 && len(rest.Start) == 0 || !keys.Overlap(a.parts[i].span, rest) {
		return nil
	}
	return keys.Clip(spans, keys.Intersect(a.parts[i].span, rest))
}

// stretches returns the first so many of the shares that are not empty, in key order.
func (a *atlas[T]) stretches(spans []*pb.Span, most int) (found [][]*pb.Span) {
	if len(spans) == 0 {
		return nil
	}
	for i := a.reaching(spans[0].Start); i < len(a.parts) && len(found) < most; i++ {
		if stretch := a.stretch(i, spans); len(stretch) > 0 {
			found = append(found, stretch)
		}
	}
	return found
}
