package mvcc

import (
	"bytes"
	"container/heap"
	"errors"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
)

// indexed reports whether the index has every logical version in (after, upTo].
func (v *View) indexed(after, upTo int64) bool {
	return after >= v.Threshold && v.Index.covers(after, upTo)
}

// chunks reads the chunks of one replica.
type chunks struct {
	reader *Reader
	bodies *pebble.Iterator // made when the first is read
	err    error
}

// each visits the summaries of the chunks that may have a change of some keys in (after, upTo], until visit returns false.
func (c *chunks) each(hull *pb.Span, after, upTo int64, visit func(*summary) bool) error {
	x := &c.reader.view.Index
	if after >= x.sealed {
		return nil
	}
	it, err := c.reader.clone(chunkBounds(x.rangeID, summaryPart, after, x.sealed))
	if err != nil {
		return err
	}
	var s summary
	for more := it.First(); more && c.err == nil; more = more && it.Next() {
		if value, err := it.ValueAndErr(); err != nil {
			c.err = err
		} else if !s.decode(it.Key(), value) {
			c.err = errMalformedIndex
		} else if s.earliest <= upTo && bytes.Compare(s.lastKey, hull.Start) >= 0 && (len(hull.End) == 0 || bytes.Compare(s.firstKey, hull.End) < 0) {
			more = visit(&s)
		}
	}
	return errors.Join(c.err, it.Close())
}

// body returns a reader of the body of a chunk, given its summary's key.
func (c *chunks) body(summaryKey []byte, earliest int64) *bodyReader {
	b, key := &bodyReader{earliest: earliest}, bodyKey(summaryKey)
	if c.bodies == nil && c.err == nil {
		c.bodies, c.err = c.reader.clone(indexBounds(c.reader.view.Index.rangeID))
	}
	if c.err != nil {
		return b
	}
	if c.bodies.SeekGE(key) && bytes.Equal(c.bodies.Key(), key) {
		b.in.Rest, c.err = c.bodies.ValueAndErr()
		b.in.Rest = bytes.Clone(b.in.Rest)
	} else if c.err = c.bodies.Error(); c.err == nil {
		c.err = errMalformedIndex
	}
	return b
}

func (c *chunks) close() error {
	if c.bodies == nil {
		return c.err
	}
	return errors.Join(c.err, c.bodies.Close())
}

// dropChunks adds to edits the deletion of the chunks whose latest time is in (after, upTo].
func (r *Reader) dropChunks(edits *Edits, after, upTo int64) error {
	id := r.view.Index.rangeID
	it, err := r.clone(chunkBounds(id, summaryPart, after, upTo))
	if err != nil {
		return err
	}
	var found [][]byte
	for it.First(); it.Valid() && len(found) < longRun; it.Next() {
		found = append(found, bytes.Clone(it.Key()))
	}
	if err = it.Close(); len(found) == longRun {
		for _, part := range []byte{summaryPart, bodyPart} {
			lower, upper := chunkBounds(id, part, after, upTo)
			err = errors.Join(err, edits.batch.DeleteRange(lower, upper, nil))
		}
		return err
	}
	for _, key := range found {
		err = errors.Join(err, edits.batch.Delete(key, nil), edits.batch.Delete(bodyKey(key), nil))
	}
	return err
}

// Tally passes add the logical versions of some spans in (after, upTo], in runs and in no order, until it returns
// false. Each run's times satisfy together. It reports whether it has passed them all, which it cannot
// if the index lacks some. Most runs come from summaries, so its time does not follow the number of versions.
func (r *Reader) Tally(spans []*pb.Span, after, upTo int64, together func(first, last int64) bool, add func(Run) bool) (all bool, err error) {
	if all = r.view.indexed(after, upTo); !all {
		return false, nil
	}
	if spans = keys.Clip(spans, r.view.Span); len(spans) == 0 {
		return true, nil
	}
	one := func(run Run, key []byte, at int64) {
		if after < at && at <= upTo && keys.Has(spans, key) {
			run.Count, run.First, run.Last = 1, at, at
			all = all && add(run)
		}
	}
	c := chunks{reader: r}
	err = c.each(keys.Hull(spans), after, upTo, func(s *summary) bool {
		r.yield()
		whole := after < s.earliest && s.latest <= upTo && !slices.ContainsFunc(s.runs, func(run Run) bool { return !together(run.First, run.Last) })
		if around := keys.Overlapping(spans, keys.Point(s.firstKey)); whole && len(around) > 0 && keys.Contains(around[0], s.lastKey) {
			for _, run := range s.runs {
				all = all && add(run)
			}
			return all
		}
		b := c.body(s.key, s.earliest)
		for all && b.next() && b.writer < uint64(len(s.runs)) {
			one(s.runs[b.writer], b.key, b.at)
		}
		if all && (b.in.Malformed || b.writer >= uint64(len(s.runs))) {
			c.err = errMalformedIndex
		}
		return all
	})
	var run Run
	for change := range r.view.Index.tail.all() {
		run = readWriter(&rows.Fields{Rest: change.writer}, run)
		one(run, change.key, change.at)
	}
	return all, errors.Join(err, c.close())
}

// changedKeys is the keys that have a logical version in a window, in order. It merges the chunks that overlap that.
type changedKeys struct {
	after, upTo int64
	bodies      bodyHeap
	malformed   bool
}

// changedKeys returns those of a walk's keys, or nil if the index lacks some or the chunks have more than limit changes.
func (r *Reader) changedKeys(hull *pb.Span, after, upTo int64, limit int) (*changedKeys, error) {
	if !r.view.indexed(after, upTo) {
		return nil, nil
	}
	c := chunks{reader: r}
	var found []summary
	err := c.each(hull, after, upTo, func(s *summary) bool {
		found, limit = append(found, summary{key: bytes.Clone(s.key), earliest: s.earliest}), limit-s.count
		r.ration -= 1 + s.count/changesPerStep
		return limit >= 0
	})
	if err != nil || limit < 0 {
		return nil, err
	}
	var bodies []*bodyReader
	for _, s := range found {
		bodies = append(bodies, c.body(s.key, s.earliest))
	}
	var recent []change
	buffered := 0
	for change := range r.view.Index.tail.all() {
		buffered++
		if after < change.at && change.at <= upTo && keys.Contains(hull, change.key) {
			recent = append(recent, change)
		}
	}
	if r.ration -= buffered / changesPerStep; len(recent) > 0 {
		b := &bodyReader{earliest: slices.MinFunc(recent, compareTimes).at}
		slices.SortStableFunc(recent, compareTimes)
		_, b.in.Rest = encodeChunk(recent)
		bodies = append(bodies, b)
	}
	k := &changedKeys{after: after, upTo: upTo}
	for _, b := range bodies {
		if k.advance(b, hull.Start) {
			k.bodies = append(k.bodies, b)
		}
	}
	heap.Init(&k.bodies)
	return k, c.close()
}

// advance moves a body to its next change in the window whose key is at least from.
func (k *changedKeys) advance(b *bodyReader, from []byte) bool {
	for b.next() {
		if k.after < b.at && b.at <= k.upTo && bytes.Compare(b.key, from) >= 0 {
			return true
		}
	}
	k.malformed = k.malformed || b.in.Malformed
	return false
}

// seek returns the first key at or above from, which must not fall from one call to the next. It is valid until then.
func (k *changedKeys) seek(from []byte) (key []byte, found bool) {
	for len(k.bodies) > 0 {
		if b := k.bodies[0]; bytes.Compare(b.key, from) >= 0 {
			return b.key, true
		} else if k.advance(b, from) {
			heap.Fix(&k.bodies, 0)
		} else {
			heap.Pop(&k.bodies)
		}
	}
	return nil, false
}

type bodyHeap []*bodyReader

func (h bodyHeap) Len() int           { return len(h) }
func (h bodyHeap) Less(i, j int) bool { return bytes.Compare(h[i].key, h[j].key) < 0 }
func (h bodyHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *bodyHeap) Push(b any)        { *h = append(*h, b.(*bodyReader)) }

func (h *bodyHeap) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}

// A walk loads the changes of its window at once if they are few. Otherwise it steps from key to key, which is
// quickest where most have changed, and loads them when it has missed some. Each page loads them again, so there
// may be only a few for each step of its budget.
const (
	fewChanges     = 2000
	changesPerStep = 5
	mostChanges    = 300_000
)

// beginIndex follows the index from the start if the window has few changes. A condition's window has no end, and
// its span is most often too small to gain by that.
func (c *Cursor) beginIndex() {
	w := c.walk
	if c.indexTried = w.After == 0 || w.Reverse || len(c.spans) == 0; c.indexTried {
		return
	}
	hull := keys.Intersect(keys.Hull(c.spans), c.bounds)
	if c.end = hull.End; w.UpTo != math.MaxInt64 {
		c.loadChanges(hull.Start, fewChanges)
	}
}

// followsIndex reports whether the pass does, which it may begin to now.
func (c *Cursor) followsIndex() bool {
	if c.changed == nil && !c.indexTried && c.misses >= scoutAfter {
		c.indexTried = true
		c.loadChanges(c.Key(), mostChanges)
	}
	return c.changed != nil
}

func (c *Cursor) loadChanges(from []byte, limit int) {
	var err error
	limit = min(limit, changesPerStep*min(c.walk.Budget, mostChanges))
	c.changed, err = c.reader.changedKeys(&pb.Span{Start: from, End: c.end}, c.walk.After, c.walk.UpTo, limit)
	c.fail(err)
}

// nextChanged puts in seekKey the prefix of the first changed key at or above from, if the present span has one.
func (c *Cursor) nextChanged(from []byte) bool {
	key, found := c.changed.seek(from)
	if c.changed.malformed {
		c.fail(errMalformedIndex)
	}
	c.seekKey = appendPrefix(c.seekKey[:0], c.view.Space.region(), key)
	return found && compare(c.seekKey, c.upper) < 0
}

// followIndex moves the iterator to the next changed key of the present span.
func (c *Cursor) followIndex() bool {
	if !c.nextChanged(c.prefix[1:]) { // the key and a zero byte, which is the next there can be
		return false
	}
	if c.at != 0 {
		c.it.NextPrefix()
	}
	if !c.it.Valid() || compare(c.it.Key(), c.seekKey) >= 0 {
		return c.it.Valid()
	}
	c.work += seekWork
	return c.it.SeekGE(c.seekKey)
}
