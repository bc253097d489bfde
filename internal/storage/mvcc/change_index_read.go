package mvcc

import (
	"bytes"
	"errors"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
)

// indexed reports whether the index has every logical version in (after, upTo], or else every write.
func (v *View) indexed(after, upTo int64, writesOnly bool) bool {
	return after >= v.Threshold && (v.ChangeIndex.covers(after, upTo) || writesOnly && v.ChangeIndex.onlyRewinds)
}

// chunks reads the chunks of one replica.
type chunks struct {
	reader *Reader
	// The iterators of the parts are made when they are first needed.
	bodies, facts *pebble.Iterator
	err           error
}

// each visits the summaries of the chunks that may have a change of some keys in (after, upTo], until visit returns false.
func (c *chunks) each(hull *pb.Span, after, upTo int64, visit func(*summary) bool) error {
	x := &c.reader.view.ChangeIndex
	if after >= x.sealed {
		return nil
	}
	it, err := c.reader.clone(chunkBounds(x.rangeID, summaryPart, after, x.sealed))
	if err != nil {
		return err
	}
	var s summary
	for more, read := it.First(), 0; more && c.err == nil; more = more && it.Next() {
		if read += 1 + len(s.runs)/changesPerStep; read >= yieldWork {
			read = 0
			c.reader.yield()
		}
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

// body returns a reader of the body of a chunk, given its summary's key. It is valid until the next is asked for.
func (c *chunks) body(summaryKey []byte, earliest int64) bodyReader {
	b := bodyReader{earliest: earliest, body: c.part(&c.bodies, summaryKey, bodyPart)}
	if b.body == nil && c.err == nil {
		c.err = errMalformedIndex
	}
	return b
}

// part returns one of a chunk's, or nil if it has none such.
func (c *chunks) part(iterator **pebble.Iterator, summaryKey []byte, part byte) (value []byte) {
	if *iterator == nil && c.err == nil {
		*iterator, c.err = c.reader.clone(chunkBounds(c.reader.view.ChangeIndex.rangeID, part, 0, math.MaxInt64))
	}
	if c.err != nil {
		return nil
	}
	if it, key := *iterator, partKey(summaryKey, part); !it.SeekGE(key) || !bytes.Equal(it.Key(), key) {
		c.err = it.Error()
	} else {
		value, c.err = it.ValueAndErr()
	}
	return value
}

func (c *chunks) close() error {
	for _, it := range []*pebble.Iterator{c.bodies, c.facts} {
		if it != nil {
			c.err = errors.Join(c.err, it.Close())
		}
	}
	return c.err
}

// dropChunks adds to edits the deletion of the chunks whose latest time is in (after, upTo].
func (r *Reader) dropChunks(edits *Edits, after, upTo int64) error {
	id := r.view.ChangeIndex.rangeID
	it, err := r.clone(chunkBounds(id, summaryPart, after, upTo))
	if err != nil {
		return err
	}
	var found [][]byte
	for it.First(); it.Valid() && len(found) < longRun; it.Next() {
		found = append(found, bytes.Clone(it.Key()))
	}
	if err = it.Close(); len(found) == longRun {
		for _, part := range chunkParts {
			lower, upper := chunkBounds(id, part, after, upTo)
			err = errors.Join(err, edits.batch.DeleteRange(lower, upper, nil))
		}
		return err
	}
	for _, key := range found {
		for _, part := range chunkParts {
			err = errors.Join(err, edits.batch.Delete(partKey(key, part), nil))
		}
	}
	return err
}

// Tally passes add the logical versions of some spans in (after, upTo], in runs and in no order, until it returns
// false. Each run's times satisfy together. It reports whether it has passed them all, which it cannot
// if the index lacks some. Most runs come from summaries, so its time does not follow the number of versions.
// With writesOnly it may leave out the versions that rewinds of format 2 have made.
func (r *Reader) Tally(spans []*pb.Span, after, upTo int64, writesOnly bool, together func(first, last int64) bool, add func(Run) bool) (all bool, err error) {
	if all = r.view.indexed(after, upTo, writesOnly); !all {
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
		whole := after < s.earliest && s.latest <= upTo && !slices.ContainsFunc(s.runs, func(run Run) bool { return !together(run.First, run.Last) })
		if around := keys.Overlapping(spans, keys.Point(s.firstKey)); whole && len(around) > 0 && keys.Contains(around[0], s.lastKey) {
			for _, run := range s.runs {
				all = all && add(run)
			}
			return all
		}
		r.yield()
		b := c.body(s.key, s.earliest)
		for all && b.next() && b.writer < uint64(len(s.runs)) {
			one(s.runs[b.writer], b.key, b.at)
		}
		if all && (b.malformed || b.writer >= uint64(len(s.runs))) {
			c.err = errMalformedIndex
		}
		return all
	})
	for change := range r.view.ChangeIndex.tail.all() {
		one(readWriter(&rows.Fields{Rest: change.writer}), change.key, change.at)
	}
	return all, errors.Join(err, c.close())
}

// Rewound reports whether any rewind may have reached the range after a timestamp, even one that switched only span deletes.
func (r *Reader) Rewound(after int64) bool { return r.view.Rewound > after }

// NoRewind reports whether it is certain that no rewind of format 2 has given a key of some spans a version in (after, upTo].
func (r *Reader) NoRewind(spans []*pb.Span, after, upTo int64) bool {
	if !r.Rewound(after) {
		return true
	}
	none, err := r.Tally(spans, after, upTo, false, func(int64, int64) bool { return true }, func(run Run) bool { return !run.Rewound })
	return none && err == nil // whoever goes on to read the index meets the error
}
