package repair

import (
	"bytes"
	"math/bits"
	"slices"
	"sort"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

// part is a stretch of keys that one page covered, and in which some write counts towards the rewind's transactions.
type part struct {
	span *pb.Span
	// prints has the fingerprints of some of those transactions, and if the rewind cuts them, of the stretch's nodes. One that
	// is also another's only has the stretch told of an exception that it does not need. Some have chain.HeldBit.
	// Every write of a transaction that has been noted has one, in this part or in another that a slice has found.
	prints []uint32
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

func (s sieve) bit(print uint32) uint32   { return print & uint32(64*len(s)-1) }
func (s sieve) add(txn uint64)            { bitset(s).set(s.bit(chain.Fingerprint(txn)), true) }
func (s sieve) mayHave(print uint32) bool { return bitset(s).has(s.bit(print)) }

// sifted is what a part has of some transactions.
type sifted[T any] struct {
	span  *pb.Span
	found []T
}

// sifters is how many tasks sift parts.
const sifters = 16

// Which of a part's writes sift looks at. It is how much of each print it keeps: one that keeps chain.HeldBit is found nowhere.
const (
	allWrites    = chain.HeldBit - 1
	unheldWrites = allWrites | chain.HeldBit
)

// sift returns what find adds to a list for the fingerprints of each part that pass a sieve, unless that is nothing.
func sift[T any](rt sched.Runtime, parts []*part, which uint32, s sieve, find func(list []T, print uint32) []T) []sifted[T] {
	all := make([]sifted[T], len(parts))
	sched.Parallel(rt, len(parts), sifters, func(i int) {
		all[i].span = parts[i].span
		for _, print := range parts[i].prints {
			if s.mayHave(print) {
				all[i].found = find(all[i].found, print&which)
			}
		}
	})
	return slices.DeleteFunc(all, func(s sifted[T]) bool { return len(s.found) == 0 })
}

// nodesOf returns which of a set of nodes each of some parts has. They must have been noted.
func (p *Plan) nodesOf(parts []*part, which uint32, among bitset) []sifted[uint32] {
	n := among.count()
	if n == 0 || len(parts) == 0 {
		return nil
	}
	s := newSieve(n)
	for n := range among.all() {
		s.add(p.nodes.at(n).txn)
	}
	return sift(p.env.Runtime, parts, which, s, func(list []uint32, print uint32) []uint32 { return p.withPrint(list, print, among) })
}

// atlas finds what has been sifted from the parts that reach into a span.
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

// reaching returns the index of the first part that ends after a key.
func (a *atlas[T]) reaching(key []byte) int {
	return sort.Search(len(a.parts), func(i int) bool { return keys.Below(key, a.reach[i]) })
}

func (a *atlas[T]) within(span *pb.Span) (found []T) {
	for _, part := range a.parts[a.reaching(span.Start):] {
		if !keys.Below(part.span.Start, span.End) {
			break
		}
		if keys.Overlap(part.span, span) {
			found = append(found, part.found...)
		}
	}
	return found
}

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
