package mvcc

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

// The deletion of a span leaves a version only in the keys that it finds. A rewind must know of the others too,
// or it would revive a key from under a later erasure. So each range keeps a record of the span, under
//
//	SpanDeleteRecord | when it was made or last switched | when it was made | the span's first key
//
// There may be very many, so they are read only when needed. In this order a rewind reads a suffix of them,
// and collection drops a prefix.

// SpanDeleteRecord starts the key of a record that this package looks after, and that a replica need not decode.
const SpanDeleteRecord = "x"

func spanDeletesFrom(rangeID uint64, changed int64) []byte {
	return appendRecordKey(nil, rangeID, string(binary.BigEndian.AppendUint64([]byte(SpanDeleteRecord), uint64(changed))))
}

// lastChanged returns when a span delete was made or last switched.
func lastChanged(d *pb.SpanDelete) int64 {
	changed := d.At
	for _, part := range d.Parts {
		changed = slices.Max(append(slices.Clip(part.Switched), changed))
	}
	return changed
}

func setSpanDelete(batch *pebble.Batch, rangeID uint64, d *pb.SpanDelete) error {
	changed, first := lastChanged(d), d.Parts[0].Spans[0].Start
	for _, part := range d.Parts {
		if start := part.Spans[0].Start; bytes.Compare(start, first) < 0 {
			first = start
		}
	}
	name := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte(SpanDeleteRecord), uint64(changed)), uint64(d.At))
	value, err := d.MarshalVT()
	return errors.Join(err, batch.Set(appendRecordKey(nil, rangeID, string(append(name, first...))), value, nil))
}

// NoteSpanDelete records the deletion of a span of a range, even if it found no key. The keys that it did
// find are written as deletions at the same timestamp. by has the fields that the transaction's versions share.
func (b *Batch) NoteSpanDelete(rangeID uint64, span *pb.Span, at int64, by Stored) {
	b.check(setSpanDelete(b.batch, rangeID, &pb.SpanDelete{
		At: at, Tag: by.Tag, User: by.User, Client: by.Client, Sequence: by.Sequence, Count: by.Count,
		Parts: []*pb.SpanDelete_Part{{Spans: []*pb.Span{span}}},
	}))
}

// SplitSpanDeletes divides a range's records of span deletes between its halves. The store's loop waits for it, so it
// rewrites only those that reach into both.
func (b *Batch) SplitSpanDeletes(left, right *pb.Range) {
	b.check(b.eachPending(spanDeletesFrom(left.Id, 0), spanDeletesFrom(left.Id, math.MaxInt64), func(key, value []byte) error {
		_, name, _ := splitRecordKey(key)
		if name[len(SpanDeleteRecord)+16:] >= string(right.Span.Start) {
			b.SetRecord(right.Id, name, value)
			return b.batch.Delete(key, nil)
		}
		d := new(pb.SpanDelete)
		err := pb.DecodeStored(d, value)
		if err != nil || !slices.ContainsFunc(d.Parts, func(p *pb.SpanDelete_Part) bool { return keys.Overlap(keys.Hull(p.Spans), right.Span) }) {
			return err
		}
		return errors.Join(b.batch.Delete(key, nil), setSpanDelete(b.batch, left.Id, clipped(d, left.Span)), setSpanDelete(b.batch, right.Id, clipped(d, right.Span)))
	}))
}

// clipped returns the part of a span delete within bounds, which it must reach into.
func clipped(d *pb.SpanDelete, bounds *pb.Span) *pb.SpanDelete {
	d = d.CloneVT()
	for _, part := range d.Parts {
		part.Spans = keys.Clip(part.Spans, bounds)
	}
	d.Parts = slices.DeleteFunc(d.Parts, func(p *pb.SpanDelete_Part) bool { return len(p.Spans) == 0 })
	return d
}

// eachPending visits what would lie between two keys if the batch were committed. It cannot be yet: it holds part
// of a log entry. visit may add to the batch.
func (b *Batch) eachPending(lower, upper []byte, visit func(key, value []byte) error) error {
	within := func(key, lower, upper []byte) bool { return compare(lower, key) <= 0 && compare(key, upper) < 0 }
	// changed has the batch's value for each key that it names, or nil for a deletion. cleared has the bounds of its range deletions.
	changed, cleared := map[string][]byte{}, [][2][]byte{}
	for reader := b.batch.Reader(); len(reader) > 0; {
		switch kind, key, value, _, err := reader.Next(); {
		case err != nil:
			return err
		case kind == pebble.InternalKeyKindRangeDelete:
			maps.DeleteFunc(changed, func(k string, _ []byte) bool { return within([]byte(k), key, value) })
			cleared = append(cleared, [2][]byte{bytes.Clone(key), bytes.Clone(value)})
		case !within(key, lower, upper):
		case kind == pebble.InternalKeyKindSet:
			changed[string(key)] = bytes.Clone(value)
		default:
			changed[string(key)] = nil
		}
	}
	it, err := b.engine.db.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	for it.First(); it.Valid() && err == nil; it.Next() {
		_, replaced := changed[string(it.Key())]
		if !replaced && !slices.ContainsFunc(cleared, func(bounds [2][]byte) bool { return within(it.Key(), bounds[0], bounds[1]) }) {
			err = visit(it.Key(), it.Value())
		}
	}
	for _, key := range slices.Sorted(maps.Keys(changed)) {
		if value := changed[key]; value != nil && err == nil {
			err = visit([]byte(key), value)
		}
	}
	return errors.Join(err, it.Close())
}

// eachSpanDelete visits the records that were made or last switched between two timestamps.
func (r *Reader) eachSpanDelete(after, before int64, visit func(key []byte, d *pb.SpanDelete) error) error {
	it, err := r.clone(spanDeletesFrom(r.view.Range, after+1), spanDeletesFrom(r.view.Range, before))
	if err != nil {
		return err
	}
	for it.First(); it.Valid() && err == nil; it.Next() {
		d := new(pb.SpanDelete)
		if err = pb.DecodeStored(d, it.Value()); err != nil {
			err = fmt.Errorf("storage holds a malformed span delete: %w", err)
		} else {
			err = visit(it.Key(), d)
		}
	}
	return errors.Join(err, it.Close())
}

// SpanDelete is the part of a span delete that rewinds have treated alike. Its chain has one write, a chain.Pass.
type SpanDelete struct {
	Spans []*pb.Span
	*chain.Chain
}

func chainOfPart(d *pb.SpanDelete, part *pb.SpanDelete_Part, upTo int64) *chain.Chain {
	c := &chain.Chain{Writes: []chain.Write{{
		At: d.At, Txn: chain.TxnOf(d.At, d.Client, d.Sequence), By: &chain.Writer{Tag: d.Tag, User: d.User},
		Count: countOf(&Stored{Count: d.Count}), Kind: chain.Pass, On: true,
	}}}
	for _, at := range part.Switched {
		if at <= upTo {
			c.Writes[0].Flips = true
			c.Commit(at, 0)
		}
	}
	return c
}

// applyMarker switches the parts of a span delete that a marker does, and reports whether there are any.
// Applying a marker again changes nothing.
func (r *Reader) applyMarker(d *pb.SpanDelete, m *pb.Marker) (changed bool) {
	if m.Rule == nil || d.At >= m.At {
		return false
	}
	for _, part := range d.Parts {
		if slices.Contains(part.Switched, m.At) || !keys.Meet(part.Spans, m.Spans) {
			continue
		}
		c := chainOfPart(d, part, m.At)
		if c.Assign(m.To, m.Rule); !c.Decide(m.Rule, r.view.exceptions(m)) {
			continue
		}
		inside := r.view.coveredBy(m, part.Spans)
		if len(inside) == 0 {
			continue
		}
		outside := keys.Subtract(part.Spans, inside)
		if len(outside) > 0 {
			d.Parts = append(d.Parts, &pb.SpanDelete_Part{Spans: outside, Switched: slices.Clone(part.Switched)})
		}
		part.Spans, part.Switched, changed = inside, append(part.Switched, m.At), true
	}
	return changed
}

// SpanDeletes returns, as of upTo, the span deletes within spans that were made or switched after a timestamp.
func (r *Reader) SpanDeletes(spans []*pb.Span, after, upTo int64) (found []SpanDelete, err error) {
	err = r.eachSpanDelete(r.view.storedAfter(after, upTo), math.MaxInt64, func(_ []byte, d *pb.SpanDelete) error {
		for _, m := range r.view.Markers {
			r.applyMarker(d, m)
		}
		for _, part := range d.Parts {
			if c := chainOfPart(d, part, upTo); d.At <= upTo && max(d.At, c.LastSwitch()) > after && keys.Meet(part.Spans, spans) {
				found = append(found, SpanDelete{keys.Common(part.Spans, spans), c})
			}
		}
		return nil
	})
	return found, err
}

var errEditsFull = errors.New("the step has enough edits")

// settleSpanDeletes switches the records that the oldest marker does, and reports whether it has got through them all.
// Each then has the marker's timestamp, so the next step need not be told where to go on.
func (r *Reader) settleSpanDeletes(edits *Edits, budget int) (done bool, err error) {
	m := r.view.Markers[0]
	settle := func(key []byte, d *pb.SpanDelete) error {
		if !r.applyMarker(d, m) {
			return nil
		}
		if budget--; budget < 0 {
			return errEditsFull
		}
		return errors.Join(edits.batch.Delete(key, nil), setSpanDelete(&edits.batch, r.view.Range, d))
	}
	if err = r.eachSpanDelete(m.To, m.At, settle); err == nil {
		// A later rewind of other keys may have been settled first, and have moved a record past this marker.
		err = r.eachSpanDelete(m.At-1, math.MaxInt64, settle)
	}
	if errors.Is(err, errEditsFull) {
		return false, nil
	}
	return true, err
}

// collectSpanDeletes drops the records that no rewind to upTo or later can need. One that an undo could switch
// back was itself switched later. Above held, a pin or a marker keeps those that reach into its spans, so the records
// after since are judged one by one. It returns the since of the next step, or 0 if it has finished.
func (r *Reader) collectSpanDeletes(edits *Edits, since, held, upTo int64, budget int) (next int64, err error) {
	lower, upper := spanDeletesFrom(r.view.Range, 0), spanDeletesFrom(r.view.Range, held+1)
	it, err := r.clone(lower, upper)
	if err != nil {
		return 0, err
	}
	if it.First() {
		err = edits.batch.DeleteRange(lower, upper, nil)
	}
	if err = errors.Join(err, it.Close()); err != nil || max(since, held) >= upTo {
		return 0, err
	}
	err = r.eachSpanDelete(max(since, held), upTo+1, func(key []byte, d *pb.SpanDelete) error {
		changed := lastChanged(d)
		if budget--; budget < 0 && next != 0 && changed > next {
			return errEditsFull
		}
		if next = changed; slices.ContainsFunc(d.Parts, func(part *pb.SpanDelete_Part) bool { return r.view.holds(part.Spans) }) {
			return nil
		}
		return edits.batch.Delete(key, nil)
	})
	if errors.Is(err, errEditsFull) {
		return next, nil
	}
	return 0, err
}

// holds reports whether a pin or a marker has any key of a set.
func (v *View) holds(spans []*pb.Span) bool {
	return slices.ContainsFunc(spans, func(s *pb.Span) bool { return len(v.thresholds().overlapping(s)) > 0 }) ||
		slices.ContainsFunc(v.Markers, func(m *pb.Marker) bool { return keys.Meet(m.Spans, spans) })
}
