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
// and collection drops a prefix. span_parts.go has how a record stays small when rewinds cut it.

// SpanDeleteRecord starts the key of a record that this package looks after, and that a replica need not decode.
const SpanDeleteRecord = "x"

func spanDeletesFrom(rangeID uint64, changed int64) []byte {
	return appendRecordKey(nil, rangeID, string(binary.BigEndian.AppendUint64([]byte(SpanDeleteRecord), uint64(changed))))
}

// spanDeleteHead is the length of a record's name before the first key.
const spanDeleteHead = len(SpanDeleteRecord) + 16

func spanDeleteKey(rangeID uint64, changed, made int64, first []byte) []byte {
	name := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte(SpanDeleteRecord), uint64(changed)), uint64(made))
	return appendRecordKey(nil, rangeID, string(append(name, first...)))
}

// timesOf returns the timestamps in a record's name.
func timesOf(name string) (changed, made int64) {
	times := []byte(name[len(SpanDeleteRecord):spanDeleteHead])
	return int64(binary.BigEndian.Uint64(times)), int64(binary.BigEndian.Uint64(times[8:]))
}

func setSpanDelete(batch *pebble.Batch, rangeID uint64, changed int64, d *pb.SpanDelete) error {
	return encodeSpanDelete(rangeID, changed, d, func(key, value []byte) error { return batch.Set(key, value, nil) })
}

// encodeSpanDelete passes on, in order, the entries that hold a record.
func encodeSpanDelete(rangeID uint64, changed int64, d *pb.SpanDelete, add func(key, value []byte) error) error {
	for _, piece := range divided(d) {
		value, _ := piece.MarshalVT() // generated marshalling has no failing path
		if err := add(spanDeleteKey(rangeID, changed, d.At, firstKey(piece)), value); err != nil {
			return err
		}
	}
	return nil
}

// NoteSpanDelete records the deletion of a span of a range, even if it found no key. The keys that it did
// find are written as deletions at the same timestamp. by has the fields that the transaction's versions share.
func (b *Batch) NoteSpanDelete(rangeID uint64, span *pb.Span, at int64, by Stored) {
	b.check(setSpanDelete(b.batch, rangeID, at, &pb.SpanDelete{
		At: at, Tag: by.Tag, User: by.User, Client: by.Client, Sequence: by.Sequence, Count: by.Count, SpanSum: by.SpanSum,
		Parts: []*pb.SpanDelete_Part{{Spans: []*pb.Span{span}}},
	}))
}

// Dividing is the refusal of what must wait for SplitSpanDeletes to finish.
func Dividing(rangeID uint64) error {
	return pb.Errorf(pb.Code_OVERLOADED, "range %d has just been split, and is still dividing its records of span deletes", rangeID)
}

// SplitSpanDeletes takes a step of dividing a range's records of span deletes between its halves. A pass starts with from nil
// and goes on from resume until that is nil. A step reads about budget small records. Repeating a step or a pass is harmless.
func (b *Batch) SplitSpanDeletes(left, right *pb.Range, from []byte, budget int) (resume []byte) {
	if from == nil {
		from = spanDeletesFrom(left.Id, 0)
	}
	err := b.eachPending(from, spanDeletesFrom(left.Id, math.MaxInt64), func(key, value []byte) error {
		if budget <= 0 {
			resume = bytes.Clone(key)
			return errEditsFull
		}
		budget -= 1 + len(value)/bytesPerStep
		_, name, _ := splitRecordKey(key)
		if name[spanDeleteHead:] >= string(right.Span.Start) {
			b.SetRecord(right.Id, name, value)
			return b.batch.Delete(key, nil)
		}
		d := new(pb.SpanDelete)
		err := pb.DecodeStored(d, value)
		if err != nil || !slices.ContainsFunc(d.Parts, func(p *pb.SpanDelete_Part) bool { return keys.Overlap(keys.Hull(p.Spans), right.Span) }) {
			return err
		}
		changed, _ := timesOf(name)
		onwards := &pb.Span{Start: right.Span.Start} // what lies past the range has yet to be mended: see mislaid.go
		return errors.Join(b.batch.Delete(key, nil),
			setSpanDelete(b.batch, left.Id, changed, clipped(d, left.Span)), setSpanDelete(b.batch, right.Id, changed, clipped(d, onwards)))
	})
	b.check(err)
	return resume
}

// eachPending visits in order what would lie between two keys if the batch were committed. It cannot be yet: it holds part
// of a log entry. visit may add to the batch, or stop with errEditsFull.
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
	own := slices.SortedFunc(maps.Keys(changed), func(a, b string) int { return compare([]byte(a), []byte(b)) })
	for it.First(); err == nil && it.Error() == nil && (it.Valid() || len(own) > 0); {
		if len(own) > 0 && (!it.Valid() || compare([]byte(own[0]), it.Key()) < 0) {
			if value := changed[own[0]]; value != nil {
				err = visit([]byte(own[0]), value)
			}
			own = own[1:]
			continue
		}
		_, replaced := changed[string(it.Key())]
		if !replaced && !slices.ContainsFunc(cleared, func(bounds [2][]byte) bool { return within(it.Key(), bounds[0], bounds[1]) }) {
			err = visit(it.Key(), it.Value())
		}
		it.Next()
	}
	if errors.Is(err, errEditsFull) {
		err = nil
	}
	return errors.Join(err, it.Close())
}

// eachSpanDelete visits the records that were made or last switched between two timestamps, but for those of shared sets.
func (r *Reader) eachSpanDelete(after, before int64, visit func(key []byte, changed int64, d *pb.SpanDelete) error) error {
	return r.eachRecord(spanDeletesFrom(r.view.Range, after+1), spanDeletesFrom(r.view.Range, before), noSets, visit)
}

// A shared set has a negative number where a record's name says when it was made.
func noSets(made int64) bool { return made >= 0 }
func setsToo(int64) bool     { return true }

// eachRecord decodes and visits those whose names pass a test.
func (r *Reader) eachRecord(lower, upper []byte, wanted func(made int64) bool, visit func(key []byte, changed int64, d *pb.SpanDelete) error) error {
	if r.view.Dividing {
		return Dividing(r.view.Range)
	}
	it, err := r.clone(lower, upper)
	if err != nil {
		return err
	}
	for it.First(); it.Valid() && err == nil; it.Next() {
		_, name, _ := splitRecordKey(it.Key())
		changed, made := timesOf(name)
		if !wanted(made) {
			continue
		}
		d := new(pb.SpanDelete)
		if err = pb.DecodeStored(d, it.Value()); err != nil {
			err = fmt.Errorf("storage holds a malformed span delete: %w", err)
		} else {
			err = visit(it.Key(), changed, d)
		}
	}
	return errors.Join(err, it.Close())
}

// SpanDelete is the part of a span delete that rewinds have treated alike. Its chain has one write, a chain.Pass.
type SpanDelete struct {
	// Hull is the smallest span that encloses its keys. Those are the keys of bounds that are in within, which others share.
	Hull   *pb.Span
	bounds []*pb.Span
	within *keys.Summed
	*chain.Chain
	// UnsureUntil, if set, says that the chain may lack switches up to then.
	UnsureUntil int64
	request     Request
}

// Has reports whether it passed over a key.
func (d *SpanDelete) Has(key []byte) bool {
	return keys.Has(d.bounds, key) && keys.Has(d.within.Set, key)
}

// Spans returns its keys within some bounds.
func (d *SpanDelete) Spans(bounds *pb.Span) []*pb.Span {
	return keys.Common(keys.Clip(d.bounds, bounds), d.within.Set)
}

// Sum returns the keys.Sum of those, without listing them.
func (d *SpanDelete) Sum(bounds *pb.Span) (sum uint32) {
	for _, s := range keys.Clip(d.bounds, bounds) {
		sum += d.within.Sum(s)
	}
	return sum
}

// commonHull returns the hull of the keys that are in both sets, or nil.
func commonHull(a, b []*pb.Span) (hull *pb.Span) {
	for _, s := range a {
		if common := keys.Overlapping(b, s); len(common) > 0 {
			if s = keys.Intersect(s, keys.Hull(common)); hull != nil {
				s = &pb.Span{Start: hull.Start, End: s.End}
			}
			hull = s
		}
	}
	return hull
}

func chainOfPart(d *pb.SpanDelete, p part, upTo int64) *chain.Chain {
	c := &chain.Chain{Writes: []chain.Write{{
		At: d.At, Txn: chain.TxnOf(d.At, d.Client, d.Sequence), By: &chain.Writer{Tag: d.Tag, User: d.User},
		Count: countOf(&Stored{Count: d.Count}), SpanSum: d.SpanSum, Kind: chain.Pass, On: true,
	}}}
	for i, at := range p.switched {
		var to int64
		if len(p.backTo) == len(p.switched) {
			to = p.backTo[i]
		}
		if at <= upTo {
			c.Writes[0].Flips = true
			c.Commit(at, to)
		}
	}
	return c
}

// applyMarker switches the parts of a span delete that a marker does, and reports whether there are any.
// Applying a marker again changes nothing.
func (r *Reader) applyMarker(d *pb.SpanDelete, parts *[]part, m *pb.Marker) (changed bool) {
	if m.Rule == nil || d.At >= m.At {
		return false
	}
	for i, p := range *parts {
		if slices.Contains(p.switched, m.At) || !keys.Meet(p.bounds, m.Spans) {
			continue
		}
		c, exceptions := chainOfPart(d, p, m.At), r.view.exceptions(m)
		if c.Assign(m.To, exceptions.WithIDs(m.Rule)); !c.Decide(m.Rule, exceptions) {
			continue
		}
		inside, outside := r.cut(p, m)
		if len(inside.bounds) == 0 {
			continue
		}
		inside.switched, inside.backTo = append(slices.Clip(p.switched), m.At), append(slices.Clip(p.backTo), m.To)
		if (*parts)[i], changed = inside, true; len(outside.bounds) > 0 {
			*parts = append(*parts, outside)
		}
	}
	return changed
}

// VisitSpanDeletes visits, as of upTo, the span deletes within spans that were made or switched after a timestamp.
// It passes over those that a filter does not choose, unless that is nil.
func (r *Reader) VisitSpanDeletes(spans []*pb.Span, after, upTo int64, only *pb.Filter, visit func(SpanDelete) error) error {
	return r.eachSpanDelete(r.view.storedAfter(after, upTo), math.MaxInt64, r.eachPart(spans, after, upTo, only, visit))
}

// eachPart returns what VisitSpanDeletes does with a record.
func (r *Reader) eachPart(spans []*pb.Span, after, upTo int64, only *pb.Filter, visit func(SpanDelete) error) func([]byte, int64, *pb.SpanDelete) error {
	within := map[*spanSet]*keys.Summed{nil: {Set: spans}}
	return func(_ []byte, changed int64, d *pb.SpanDelete) error {
		if d.At > upTo || only != nil && !only.Matches(d.Tag, d.User, d.At) {
			return nil
		}
		parts, err := r.partsOf(d, changed)
		for _, m := range r.view.Markers {
			r.applyMarker(d, &parts, m)
		}
		for _, p := range parts {
			c := chainOfPart(d, p, upTo)
			if max(d.At, c.LastSwitch(), d.UnsureUntil) <= after {
				continue
			}
			if _, known := within[p.set]; !known {
				within[p.set] = &keys.Summed{Set: keys.Common(p.set.spans, spans)}
			}
			if hull := commonHull(p.bounds, within[p.set].Set); hull != nil && err == nil {
				err = visit(SpanDelete{hull, p.bounds, within[p.set], c, d.UnsureUntil, Request{d.Client, d.Sequence}})
			}
		}
		return err
	}
}

var errEditsFull = errors.New("the step has enough edits")

// settleSpanDeletes switches the records that the oldest marker does, and reports whether it has got through them all.
// Each then has the marker's timestamp, so the next step need not be told where to go on.
func (r *Reader) settleSpanDeletes(edits *Edits, budget int) (done bool, err error) {
	m, w := r.view.Markers[0], &spanWriter{Reader: r, edits: edits, whole: map[storedSet]bool{}}
	settle := func(key []byte, changed int64, d *pb.SpanDelete) error {
		parts, err := r.partsOf(d, changed)
		if !r.applyMarker(d, &parts, m) {
			return err
		}
		if budget--; budget < 0 || w.full() {
			return errEditsFull
		}
		return w.replace(key, max(changed, m.At), d, parts)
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
	lower, upper = spanDeletesFrom(r.view.Range, max(since, held)+1), spanDeletesFrom(r.view.Range, upTo+1)
	err = r.eachRecord(lower, upper, setsToo, func(key []byte, changed int64, d *pb.SpanDelete) error {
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
