package query

import (
	"bytes"
	"slices"
	"sync"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// A page that is only a census needs no chains, since whether a write counts does not depend on the key's other writes.
// So it goes through the index by time, which takes no merging and reads no version. It answers for all its spans or not at all.

// mostCounted bounds the changes that such a page decodes, to about half a second.
const mostCounted = 8 << 20

// spareCensus has room in which a census can grow. It is then copied once.
var spareCensus = sync.Pool{New: func() any { return new([]byte) }}

var spareTimes = sync.Pool{New: func() any { return new([]int64) }}

// sliced reports whether the page is the census of a slice of time.
func (c *chainsPage) sliced() bool { return c.query.SliceUpTo != 0 }

// inSlice reports whether a timestamp is in the page's slice, if it has one.
func (c *chainsPage) inSlice(at int64) bool {
	q := c.query
	return q.SliceUpTo == 0 || q.SliceAfter < at && at <= q.SliceUpTo && (len(c.times) == 0 || hasTime(c.times, at))
}

func hasTime(sorted []int64, at int64) bool {
	_, found := slices.BinarySearch(sorted, at)
	return found
}

// slice selects the writes of the page's slice.
func (c *chainsPage) slice() mvcc.Selection {
	s := mvcc.Selection{After: c.query.SliceAfter, UpTo: c.query.SliceUpTo, Writes: true}
	if times := c.times; len(times) > 0 {
		s.After, s.UpTo, s.Times = max(s.After, times[0]-1), min(s.UpTo, times[len(times)-1]), times
	}
	return s
}

// countByTime reports whether it has made the page's census from the index. If not, it has changed nothing.
func (c *chainsPage) countByTime() (done bool, err error) {
	q, at := c.query, c.request.At
	if !c.countsOnly && !c.sliced() || q.Locate || q.Skip > 0 || c.expired() {
		return false, nil
	}
	w := mvcc.WritesWalk{Spans: c.spans(), Most: mostCounted, Together: !q.OpenAdds}
	if w.Selection, done = c.reader.WritesSwitchedBy(q.Rule, q.To, at); !done {
		return false, nil
	}
	if w.After = max(w.After, q.Since); q.Rule.GetUndoes() == 0 {
		w.After = max(w.After, q.To)
	}
	if s := c.slice(); c.sliced() {
		w.After, w.UpTo, w.Times = max(w.After, s.After), min(w.UpTo, s.UpTo), s.Times
	}
	if !q.Tally {
		w.SwitchedAt = at
	}
	var adds []byte
	room, _ := spareCensus.Get().(*[]byte)
	defer spareCensus.Put(room)
	census := &pb.Census{Writes: (*room)[:0]}
	done, err = c.reader.EachWrite(w, func(found *chain.Chain) bool {
		found.Assign(q.To, q.Rule)
		for i := range found.Writes {
			c.narrow(&found.Writes[i])
		}
		if q.OpenAdds {
			adds = appendOpenAdds(adds, found.Key, found.Writes, q.To)
			return len(adds) < indexPages*c.Bytes
		}
		c.enter(census, found.Writes)
		c.omitIfLarge(census)
		return censusBytes(census) < indexPages*c.Bytes
	})
	if cap(census.Writes) > cap(*room) && cap(census.Writes) <= c.Bytes {
		*room = census.Writes
	}
	if done {
		census.Writes = bytes.Clone(census.Writes)
		c.result.Census, c.result.Chains = census, append(c.result.Chains, adds...)
		c.endAt(nil)
	} else {
		c.checksum = chain.Checksum{}
	}
	return done, err
}

// narrow leaves a write that has its role only as much of a say as the page is about.
func (c *chainsPage) narrow(w *chain.Write) {
	w.Counted = w.Counted && w.At > c.query.Since && c.inSlice(w.At)
	if c.query.Tally || c.sliced() && !w.Counted || c.countsOnly && (w.Role != chain.Goes || !w.Counted) {
		w.Role, w.Moved = chain.StaysOff, false
	}
}

// mayOmit reports whether a census of so many writes may be left out, if it comes from the index. The slices of the page's
// stretch will have all the writes of each key, so a page that has only some of one key's must count them itself.
func (c *chainsPage) mayOmit(entered uint64) bool {
	return c.query.CensusLimit != 0 && entered > c.query.CensusLimit && !c.sliced() && c.query.Skip == 0
}

func (c *chainsPage) omitIfLarge(census *pb.Census) {
	if !census.Omitted && c.mayOmit(census.Entered) {
		chain.Omit(census)
	}
}

func censusBytes(c *pb.Census) int { return len(c.Writes) + 4*len(c.Alone) }

func (c *chainsPage) count(writes []chain.Write) { c.enter(c.result.Census, writes) }

// countRead counts a key's writes. An undo may pass on a census that would be dear to read again, to be divided by time. Such a
// census therefore has the time of a write that stands alone too.
func (c *chainsPage) countRead(cursor *mvcc.Cursor, writes []chain.Write) {
	if q := c.query; q.Abridged && q.CensusLimit != 0 && q.Rule.GetUndoes() != 0 && !cursor.FromIndex() {
		for i := range writes {
			writes[i].Alone = writes[i].Alone && writes[i].SpanSum != 0 // with that sum it would seem to lack its span deletes
		}
	}
	c.count(writes)
}

func (c *chainsPage) enter(census *pb.Census, writes []chain.Write) {
	if chain.Enter(census, writes, c.query.To); c.query.CensusLimit != 0 {
		c.checksum.Enter(writes, c.query.Tally)
	}
}

// filled reports whether the page can take no more keys.
func (c *chainsPage) filled() bool { return c.size+censusBytes(c.result.Census) >= c.Bytes }
