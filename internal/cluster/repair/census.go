package repair

import (
	"iter"
	"math"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

// census counts a rewind's transactions, and the writes that have been seen of each. There may be tens of millions, and
// every write comes here, so it takes pages from many tasks at once, and has no pointer for the garbage collector to follow.
type census struct {
	shards [shards]shard
	bytes  atomic.Int64
	// sieved is what sieve last returned, and of how many transactions.
	sieved struct {
		sync.Mutex
		sieve chain.Sieve
		sums  int
	}
}

// shards divide the transactions by their highest bits.
const (
	shardBits = 6
	shards    = 1 << shardBits
)

// shard is an open hash table, in which an entry without a timestamp is free.
type shard struct {
	sync.Mutex
	entries []entry
	used    int
	totals
	// fetched keeps the compiler from dropping the loads that fetch ahead.
	fetched int64
}

type entry struct {
	txn uint64
	at  int64
	// missing is how many of its writes have not been seen, as far as it recorded them. If it isSummed, the sum of
	// the spans that have not been seen is added, and the total wraps around: it is 0 once nothing is missing.
	missing int32
	// flags also has, above them, how many of its writes the rewind sets out to switch.
	flags uint32
}

const (
	// isConcerned marks a transaction with a write that the rewind sets out to switch.
	isConcerned = 1 << iota
	// wasFound marks one that a search has found outside the spans, or for an undo, among what later rewinds have switched.
	wasFound
	// switchesSpan marks one with a span delete that the rewind sets out to switch.
	switchesSpan
	// isUncounted marks one that the rewind concerns, and that did not record how many writes it has.
	isUncounted
	// isSummed marks one that recorded the sum of the spans that it deleted.
	isSummed
	oneWrite
)

// short reports whether the rewind concerns a transaction, and has not seen all of it. e is nil for one that the census lacks.
func (e *entry) short() bool {
	return e != nil && e.flags&isConcerned != 0 && (e.lacks(e.missing) || e.flags&wasFound != 0)
}

// lacks reports whether a value of missing would leave any of the transaction unseen.
func (e *entry) lacks(missing int32) bool { return missing > 0 || missing < 0 && e.flags&isSummed != 0 }

// totals are of the transactions that the rewind concerns.
type totals struct {
	// returning are those with chain.Returning.
	concerned, returning uint64
	short                int
	// lastChosen is when the last was made that the rewind sets out to take back.
	lastChosen int64
	// uncounted is the time of those that did not record how many writes they have.
	uncounted period
	// summed is the time of those that recorded a sum of spans, and sums their number.
	summed period
	sums   int
}

// period encloses some timestamps. Its last is 0 if there are none.
type period struct{ first, last int64 }

func (p *period) include(other period) {
	p.first, p.last = rows.Earlier(p.first, other.first), max(p.last, other.last)
}

func (t *totals) add(more totals) {
	t.concerned, t.returning, t.short = t.concerned+more.concerned, t.returning+more.returning, t.short+more.short
	t.lastChosen = max(t.lastChosen, more.lastChosen)
	t.uncounted.include(more.uncounted)
	t.summed.include(more.summed)
	t.sums += more.sums
}

func (c *census) totals() (sum totals) {
	for i := range c.shards {
		s := &c.shards[i]
		s.Lock()
		sum.add(s.totals)
		s.Unlock()
	}
	return sum
}

// sieve returns one of the transactions that recorded a sum of spans, or nil if none did. It must not be changed.
func (c *census) sieve() chain.Sieve {
	last := &c.sieved
	last.Lock()
	defer last.Unlock()
	if sums := c.totals().sums; sums != last.sums {
		last.sieve, last.sums = chain.NewSieve(sums), sums
		for i := range c.shards {
			s := &c.shards[i]
			s.Lock()
			for _, e := range s.entries {
				if e.flags&isSummed != 0 {
					last.sieve.Add(e.at)
				}
			}
			s.Unlock()
		}
	}
	return last.sieve
}

// batches holds writes by shard, so that a shard is locked once for many.
type batches [shards][]chain.Counted

const batchLength = 64

var spareBatches = sync.Pool{New: func() any { return new(batches) }}

// take counts a page's writes, and returns their transactions' fingerprints.
func (c *census) take(page *pb.Census, origin int64) (prints []uint32, err error) {
	const usualBytes = 13 // of a packed write
	prints = append(make([]uint32, 0, len(page.GetAlone())+len(page.GetWrites())/usualBytes), page.GetAlone()...)
	waiting, _ := spareBatches.Get().(*batches)
	defer spareBatches.Put(waiting)
	for rest := page.GetWrites(); len(rest) > 0; {
		var w chain.Counted
		if w, rest = chain.CutCounted(rest, origin); w.At <= 0 {
			err = pb.Errorf(pb.Code_INTERNAL, "a range sent a malformed census")
			break
		}
		i := w.Txn >> (64 - shardBits)
		if prints, waiting[i] = append(prints, chain.Print(w.Txn, w.Held)), append(waiting[i], w); len(waiting[i]) == batchLength {
			waiting[i] = c.count(&c.shards[i], waiting[i])
		}
	}
	for i := range waiting {
		waiting[i] = c.count(&c.shards[i], waiting[i])
	}
	s := &c.shards[0]
	s.Lock()
	defer s.Unlock()
	s.add(totals{concerned: page.GetConcerned(), returning: page.GetReturning(), lastChosen: page.GetLastChosen()})
	return prints, err
}

// count takes some of a shard's writes, and returns their list emptied.
func (c *census) count(s *shard, writes []chain.Counted) []chain.Counted {
	if len(writes) == 0 {
		return writes
	}
	s.Lock()
	defer s.Unlock()
	if needed := s.used + len(writes); 5*needed > 4*len(s.entries) {
		c.bytes.Add(s.grow(needed * 7 / 4))
	}
	// One look after another would each wait for memory. Loads that do not depend on each other wait once for many.
	for i := range writes {
		s.fetched += s.entries[s.home(writes[i].Txn)].at
	}
	for i := range writes {
		s.note(&writes[i])
	}
	return writes[:0]
}

func (s *shard) note(w *chain.Counted) {
	e := s.find(w.Txn, w.At)
	if e.at == 0 {
		*e, s.used = entry{txn: w.Txn, at: w.At, missing: max(w.Count, 0) + int32(w.SpanSum)}, s.used+1
	} else if e.short() {
		s.short--
	}
	if w.Concerned && e.flags&isConcerned == 0 {
		e.flags, s.concerned, s.returning = e.flags|isConcerned, s.concerned+1, s.returning+w.Txn&chain.Returning
		if w.Count == chain.Unknown {
			e.flags |= isUncounted
			s.uncounted.include(period{w.At, w.At})
		}
		if w.SpanSum != 0 {
			e.flags, s.sums = e.flags|isSummed, s.sums+1
			s.summed.include(period{w.At, w.At})
		}
	}
	if e.missing -= int32(w.Piece); !w.Pass {
		if e.missing--; w.Concerned && e.flags <= math.MaxUint32-oneWrite {
			e.flags += oneWrite
		}
	} else if w.Concerned {
		e.flags |= switchesSpan
	}
	if e.short() {
		s.short++
	}
}

// home returns where the search for a transaction starts. It keeps their order, so growing goes through memory once.
func (s *shard) home(txn uint64) int { return int(uint64(uint32(txn)) * uint64(len(s.entries)) >> 32) }

// find returns a transaction's entry, or else the free one where it belongs.
func (s *shard) find(txn uint64, at int64) *entry {
	for i := s.home(txn); ; i++ {
		if i == len(s.entries) {
			i = 0
		}
		if e := &s.entries[i]; e.at == 0 || e.txn == txn && e.at == at {
			return e
		}
	}
}

// grow returns the bytes that it has added.
func (s *shard) grow(size int) int64 {
	const entriesInAPage = 4096 / int(unsafe.Sizeof(entry{}))
	old := s.entries
	s.entries = make([]entry, size+1)
	for i := 0; i < len(s.entries); i += entriesInAPage { // fresh memory that is read before it is written faults twice
		s.entries[i].flags = 0
	}
	for _, e := range old {
		if e.at != 0 {
			*s.find(e.txn, e.at) = e
		}
	}
	return int64(len(s.entries)-len(old)) * int64(unsafe.Sizeof(entry{}))
}

// found notes a write outside the spans, and reports whether the rewind has met its transaction.
func (c *census) found(t transaction) bool {
	s := &c.shards[t.txn>>(64-shardBits)]
	s.Lock()
	defer s.Unlock()
	e := c.entry(t)
	if e != nil && !e.short() && e.flags&isConcerned != 0 {
		s.short++
	}
	if e != nil {
		e.flags |= wasFound
	}
	return e != nil
}

// The rest is for one task, while no page is being taken.

// entry returns a transaction's, or nil. A write that stands alone has none.
func (c *census) entry(t transaction) *entry {
	if s := &c.shards[t.txn>>(64-shardBits)]; s.used > 0 {
		if e := s.find(t.txn, t.at); e.at != 0 {
			return e
		}
	}
	return nil
}

// complete notes that a short transaction, which has not been found, has no write left to find.
func (c *census) complete(t transaction) {
	c.entry(t).missing = 0
	c.shards[t.txn>>(64-shardBits)].short--
}

// switches returns how many of a transaction's writes the rewind sets out to switch. Its span deletes count as one more.
func (c *census) switches(t transaction) uint32 {
	if e := c.entry(t); e != nil {
		return e.flags/oneWrite + e.flags&switchesSpan/switchesSpan
	}
	return 1
}

// short yields the transactions that the rewind concerns, and has not seen all of.
func (c *census) short() iter.Seq[transaction] {
	return func(yield func(transaction) bool) {
		for i := range c.shards {
			s := &c.shards[i]
			for j, left := 0, s.short; left > 0; j++ {
				if e := &s.entries[j]; e.short() {
					if left--; !yield(transaction{e.txn, e.at}) {
						return
					}
				}
			}
		}
	}
}

// uncounted yields those that it concerns, that are not short, and that did not record how many writes they have.
func (c *census) uncounted() iter.Seq[transaction] {
	return func(yield func(transaction) bool) {
		for i := range c.shards {
			for _, e := range c.shards[i].entries {
				if e.flags&isUncounted != 0 && !e.short() && !yield(transaction{e.txn, e.at}) {
					return
				}
			}
		}
	}
}
