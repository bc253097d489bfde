package repair

import (
	"iter"
	"math"
	"sort"

	"github.com/ebbkv/ebb/internal/storage/chain"
	"github.com/ebbkv/ebb/internal/storage/spill"
)

// census counts a rewind's transactions, and the writes that have been seen of each. All the writes of a transaction have
// one timestamp, so time can be cut into slices that are counted apart, and on other nodes:
//
//	   summed        summed         held         summed        held
//	─────────────┼─────────────┼─────────────┼─────────────┼─────────────▶ time
//	            a long reading, cut into slices             small readings
//
// Of a slice that is summed, the plan has totals, and entries only for the exceptions and for the transactions that delete
// spans. A slice that is held has an entry for every transaction. The last one always is, and takes the readings that
// are too small to cut. Whoever needs other entries has their slices held first: see Plan.hold.
//
// It belongs to the plan, and is guarded in the same way.
type census struct {
	// slices tile all time, in order.
	slices []*slice
	// unsliced has the transactions that are in no slice's totals: those that a checksum has counted, and the writes that are
	// transactions by themselves and came with their pages.
	unsliced totals
	// lastChosen is when the last transaction was made that the rewind sets out to take back.
	lastChosen int64
	// sieved is what sieve last returned, and sievedSums of how many transactions.
	sieved     chain.Sieve
	sievedSums int
}

// slice is the transactions that committed in (after, upTo].
type slice struct {
	after, upTo int64
	*table
	// others is nil if the slice is held.
	others *others
	// cached is where its transactions can be looked up without any reading: see cached_slices.go.
	cached address

	// The rest says how to count it again. round is nil if it has never been summed.
	round *round
	// given has those of its writes that ranges have sent, as in pb.CountSlice. writes is about how many it has in all.
	given  [][]byte
	writes uint64
}

// others are the short transactions of a summed slice that have no entry. None is an exception.
type others struct {
	// leaving leaves out those with chain.Returning. For an undo, which needs neither number, short may be too high and leaving too low.
	short, leaving         uint64
	whenShort, whenLeaving period
}

// take takes out one that has been given an entry.
func (o *others) take(e entry) {
	if o.short--; e.txn&chain.Returning == 0 && o.leaving > 0 {
		o.leaving--
	}
}

func (c *census) init(tables *spill.Store) {
	c.slices = []*slice{{upTo: math.MaxInt64, table: newTable(tables)}}
}

// open returns the last slice.
func (c *census) open() *slice { return c.slices[len(c.slices)-1] }

// cut puts some slices, which tile their time, in place of the end of the last one. That must have nothing so late.
func (c *census) cut(slices []*slice) {
	tables := c.open().entries.Store()
	c.open().upTo = slices[0].after
	for _, s := range append(slices[:len(slices):len(slices)], &slice{after: slices[len(slices)-1].upTo, upTo: math.MaxInt64}) {
		s.table, c.slices = newTable(tables), append(c.slices, s)
	}
}

// sliceAt returns the slice that has a timestamp.
func (c *census) sliceAt(at int64) *slice {
	return c.slices[sort.Search(len(c.slices), func(i int) bool { return at <= c.slices[i].upTo })]
}

// endOfWrites returns the end of the slice by which those from a timestamp on have about so many writes.
func (c *census) endOfWrites(from int64, writes uint64) int64 {
	for _, s := range c.slices {
		if s.upTo >= from && s.writes >= writes {
			return s.upTo
		} else if s.upTo >= from {
			writes -= s.writes
		}
	}
	return math.MaxInt64
}

func (c *census) totals() totals {
	sum := c.unsliced
	for _, s := range c.slices {
		if sum.add(s.totals); s.others != nil {
			sum.short += int(s.others.short)
		}
	}
	return sum
}

// others totals those of all slices.
func (c *census) others() (sum others) {
	for _, s := range c.slices {
		if o := s.others; o != nil && o.short > 0 {
			sum.short, sum.leaving = sum.short+o.short, sum.leaving+o.leaving
			if sum.whenShort.include(o.whenShort); o.leaving > 0 {
				sum.whenLeaving.include(o.whenLeaving)
			}
		}
	}
	return sum
}

// sieve returns one of the transactions that recorded a sum of spans, or nil if none did. It must not be changed.
func (c *census) sieve() chain.Sieve {
	if sums := c.totals().sums; sums != c.sievedSums {
		c.sieved, c.sievedSums = chain.NewSieve(sums), sums
		for e := range c.entries() {
			if e.flags&isSummed != 0 {
				c.sieved.Add(e.at)
			}
		}
	}
	return c.sieved
}

// entry returns a transaction's, or a free one. A write that stands alone has none.
func (c *census) entry(t transaction) entry { return c.sliceAt(t.at).get(t) }

// found notes a write outside the spans, and reports whether the rewind has met its transaction. Its slice must be held.
func (c *census) found(t transaction) bool {
	s := c.sliceAt(t.at)
	e := s.get(t)
	if !e.short() && e.flags&isConcerned != 0 {
		s.short++
	}
	if e.flags |= wasFound; e.at != 0 {
		s.set(e)
	}
	return e.at != 0
}

// complete notes that a short transaction, which has not been found, has no write left to find. Its slice must be held.
func (c *census) complete(t transaction) {
	s := c.sliceAt(t.at)
	s.set(entry{t, 0, s.get(t).flags})
	s.short--
}

// switches returns how many of a transaction's writes the rewind sets out to switch. Its span deletes count as one more.
func (c *census) switches(t transaction) uint32 {
	if e := c.entry(t); e.at != 0 {
		return e.flags/oneWrite + e.flags&switchesSpan/switchesSpan
	}
	return 1
}

// entries yields them all, and the free ones too.
func (c *census) entries() iter.Seq[entry] {
	return func(yield func(entry) bool) {
		for _, s := range c.slices {
			for e := range s.entries.All() {
				if !yield(e) {
					return
				}
			}
		}
	}
}

// short yields the transactions that the rewind concerns, and has not seen all of, if they have entries.
func (c *census) short() iter.Seq[transaction] {
	return func(yield func(transaction) bool) {
		for _, s := range c.slices {
			for t := range s.shortEntries() {
				if !yield(t) {
					return
				}
			}
		}
	}
}

// uncounted yields those that it concerns, that are not short, and that did not record how many writes they have.
// If there are any, every slice is held.
func (c *census) uncounted() iter.Seq[transaction] {
	return func(yield func(transaction) bool) {
		for e := range c.entries() {
			if e.flags&isUncounted != 0 && !e.short() && !yield(e.transaction) {
				return
			}
		}
	}
}
