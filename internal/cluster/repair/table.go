package repair

import (
	"encoding/binary"
	"iter"
	"math"
	"sync"
	"unsafe"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
	"github.com/ebbkv/ebb/internal/storage/chain"
	"github.com/ebbkv/ebb/internal/storage/spill"
)

// table counts some transactions, and the writes that have been seen of each. Only take locks it.
type table struct {
	mu sync.Mutex
	slots
	totals
	// fetched keeps the compiler from dropping the loads that fetch ahead.
	fetched int64
}

// newTable returns one that can spill to a store. The zero table stays in memory.
func newTable(s *spill.Store) *table { return &table{slots: slots{entries: spill.Make[entry](s, 0)}} }

type entry struct {
	transaction
	// missing is how many of its writes have not been seen, as far as it recorded them. If it isSummed, the sum of
	// the spans that have not been seen is added, and the total wraps around: it is 0 once nothing is missing.
	missing int32
	// flags also has, above them, how many of its writes the rewind sets out to switch.
	flags uint32
}

const entryBytes = int(unsafe.Sizeof(entry{}))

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

// short reports whether the rewind concerns a transaction, and has not seen all of it. It is false of a free entry.
func (e entry) short() bool {
	return e.flags&isConcerned != 0 && (e.lacks(e.missing) || e.flags&wasFound != 0)
}

// lacks reports whether a value of missing would leave any of the transaction unseen.
func (e entry) lacks(missing int32) bool { return missing > 0 || missing < 0 && e.flags&isSummed != 0 }

// appendTo packs an entry for another node, as its four fields in order.
func (e entry) appendTo(packed []byte) []byte {
	packed = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(packed, e.txn), uint64(e.at))
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(packed, uint32(e.missing)), e.flags)
}

// unpackEntries is the reverse of appendTo.
func unpackEntries(packed []byte) iter.Seq[entry] {
	return func(yield func(entry) bool) {
		for in := binary.LittleEndian; len(packed) >= entryBytes; packed = packed[entryBytes:] {
			if !yield(entry{transaction{in.Uint64(packed), int64(in.Uint64(packed[8:]))}, int32(in.Uint32(packed[16:])), in.Uint32(packed[20:])}) {
				return
			}
		}
	}
}

// totals are of the transactions that the rewind concerns.
type totals struct {
	// returning are those with chain.Returning.
	concerned, returning uint64
	short                int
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

// meets reports whether the period may have a timestamp in (after, upTo].
func (p period) meets(after, upTo int64) bool { return after < p.last && p.first <= upTo }

func (t *totals) add(more totals) {
	t.concerned, t.returning, t.short = t.concerned+more.concerned, t.returning+more.returning, t.short+more.short
	t.uncounted.include(more.uncounted)
	t.summed.include(more.summed)
	t.sums += more.sums
}

var errMalformedCensus = pb.Errorf(pb.Code_INTERNAL, "a range sent a malformed census")

var spareBatches = sync.Pool{New: func() any { return new([prefetched]chain.Counted) }}

// take counts some packed writes. Each batch goes through see, which may leave some out.
// Many tasks may call it at once.
func (t *table) take(packed []byte, origin int64, see func([]chain.Counted) []chain.Counted) error {
	room, _ := spareBatches.Get().(*[prefetched]chain.Counted)
	defer spareBatches.Put(room)
	for len(packed) > 0 {
		n := 0
		for ; n < len(room) && len(packed) > 0; n++ {
			if packed = room[n].Cut(packed, origin); room[n].At <= 0 {
				return errMalformedCensus
			}
		}
		t.count(see(room[:n]))
	}
	return nil
}

func (t *table) count(writes []chain.Counted) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.reserve(len(writes))
	// One look after another would each wait for memory. Loads that do not depend on each other wait once for many.
	for i := range writes {
		if home := t.home(writes[i].Txn); t.entries.InMemory(home) {
			t.fetched += t.entries.Get(home).at
		}
	}
	for i := range writes {
		t.note(&writes[i])
	}
}

func (t *table) note(w *chain.Counted) {
	e, slot := t.slot(transaction{w.Txn, w.At})
	if e.at == 0 {
		e, t.used = entry{transaction: transaction{w.Txn, w.At}, missing: max(w.Count, 0) + int32(w.SpanSum)}, t.used+1
	} else if e.short() {
		t.short--
	}
	if w.Concerned && e.flags&isConcerned == 0 {
		e.flags, t.concerned, t.returning = e.flags|isConcerned, t.concerned+1, t.returning+w.Txn&chain.Returning
		if w.Count == chain.Unknown {
			e.flags |= isUncounted
			t.uncounted.include(period{w.At, w.At})
		}
		if w.SpanSum != 0 {
			e.flags |= isSummed
			t.noteSummed(e.at)
		}
	}
	if e.missing -= int32(w.Piece); !w.Pass {
		if e.missing--; w.Concerned && e.flags <= math.MaxUint32-oneWrite {
			e.flags += oneWrite
		}
	} else if w.Concerned {
		e.flags |= switchesSpan
	}
	if t.entries.Set(slot, e); e.short() {
		t.short++
	}
}

func (t *table) noteSummed(at int64) {
	t.sums++
	t.summed.include(period{at, at})
}

// put adds an entry that was made elsewhere, and that the table lacks. It is counted in concerned already.
func (t *table) put(made entry) {
	if t.set(made); made.short() {
		t.short++
	}
	if made.flags&isSummed != 0 {
		t.noteSummed(made.at)
	}
}

// shortEntries yields the transactions that are short.
func (t *table) shortEntries() iter.Seq[transaction] {
	return func(yield func(transaction) bool) {
		left := t.short
		for e := range t.entries.All() {
			if left == 0 {
				return
			} else if !e.short() {
				continue
			}
			if left--; !yield(e.transaction) {
				return
			}
		}
	}
}
