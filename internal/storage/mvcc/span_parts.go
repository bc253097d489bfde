package mvcc

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// A rewind that covers only some of a span delete cuts it into parts. One of a million keys would cut each of a queue's
// overlapping trims into two million spans. So a part with many is kept as its bounds and a set that all such parts share:
//
//	trim 1    a──────f           off within S, on within not-S
//	trim 2    a────────────m     off within S, on within not-S
//	S          · · ·· ·  · ·· ·  stored once, and likewise not-S
//
// A set is stored as records of the same form as a span delete's, so splits, snapshots and collection need not tell them apart.
// In place of when it was made, it has a hash of its keys with the highest bit set. It has the same time of change as the
// records that name it, and so lasts as long.

const (
	// maxRecordBytes is about the most that one record holds. More is divided among several, by key.
	maxRecordBytes = 256 << 10
	// SharedSpans is the fewest spans of a part that are worth sharing.
	SharedSpans = 64
)

// ShareSpans lets settling store the parts of span deletes that have at least so many spans as shared sets.
func (r *Reader) ShareSpans(fewest int) { r.sets.fewest = fewest }

// StoreBackTo lets settling store with each part of a span delete what its rewinds went back to.
func (r *Reader) StoreBackTo() { r.sets.backTo = true }

// spanSet is a set of keys that parts share. The nil one has every key.
type spanSet struct {
	spans []*pb.Span
	// id is 0 until the set is to be stored.
	id int64
}

// part is the keys of a span delete that rewinds have switched alike: those of bounds that are in set.
type part struct {
	bounds           []*pb.Span
	set              *spanSet
	switched, backTo []int64
}

func (p part) empty() bool { return p.set != nil && !keys.Meet(p.bounds, p.set.spans) }

// spanSets are those that a reader has met.
type spanSets struct {
	fewest int
	backTo bool
	loaded map[storedSet]*spanSet
	halves map[cutSet][2]*spanSet
}

type storedSet struct{ changed, id int64 }

type cutSet struct {
	set *spanSet
	by  *pb.Marker
}

// partsOf returns the parts of a record that has been read. What a split has mislaid past the range's end is a part by itself,
// which no marker meets. A set would cut it off.
func (r *Reader) partsOf(d *pb.SpanDelete, changed int64) (parts []part, err error) {
	for _, stored := range d.Parts {
		p := part{bounds: stored.Spans, switched: stored.Switched, backTo: stored.BackTo}
		if stored.Within != 0 {
			if p.set, err = r.loadSet(storedSet{changed, stored.Within}); err != nil {
				return nil, err
			}
		} else if end := r.view.Span.GetEnd(); len(end) > 0 && keys.Overlap(keys.Hull(p.bounds), &pb.Span{Start: end}) {
			past := p
			past.bounds = keys.Clip(p.bounds, &pb.Span{Start: end})
			if parts, p.bounds = append(parts, past), keys.Subtract(p.bounds, past.bounds); len(p.bounds) == 0 {
				continue
			}
		}
		parts = append(parts, p)
	}
	return parts, nil
}

// loadSet returns what is left of a set. The keys that another range has, or whose history is gone, may be missing.
func (r *Reader) loadSet(name storedSet) (*spanSet, error) {
	if set := r.sets.loaded[name]; set != nil {
		return set, nil
	}
	set, lower := new(spanSet), spanDeleteKey(r.view.Range, name.changed, name.id, nil)
	err := r.eachRecord(lower, spanDeleteKey(r.view.Range, name.changed, name.id+1, nil), setsToo, func(_ []byte, _ int64, d *pb.SpanDelete) error {
		set.spans = append(set.spans, d.Parts[0].Spans...)
		return nil
	})
	if err != nil {
		return nil, err
	}
	if r.sets.loaded == nil {
		r.sets.loaded = map[storedSet]*spanSet{}
	}
	r.sets.loaded[name] = set
	return set, nil
}

// cut divides a part into what a marker covers and the rest. Either may have no bounds.
func (r *Reader) cut(p part, m *pb.Marker) (inside, outside part) {
	inside, outside = p, p
	fewest := r.sets.fewest
	if fewest == 0 {
		fewest = SharedSpans
	}
	if p.set == nil && r.view.piecesOf(m, keys.Hull(p.bounds)) < fewest {
		inside.bounds = r.view.coveredBy(m, p.bounds)
		outside.bounds = keys.Subtract(p.bounds, inside.bounds)
		return inside, outside
	}
	halves, known := r.sets.halves[cutSet{p.set, m}]
	if !known {
		// A set stays within the range, or a split could leave part of it under the id that the whole would get again.
		whole := keys.Clip([]*pb.Span{keys.All()}, r.view.Span)
		if p.set != nil {
			whole = p.set.spans
		}
		covered := r.view.coveredBy(m, whole)
		if halves = [2]*spanSet{{spans: covered}, {spans: keys.Subtract(whole, covered)}}; r.sets.halves == nil {
			r.sets.halves = map[cutSet][2]*spanSet{}
		}
		r.sets.halves[cutSet{p.set, m}] = halves
	}
	inside.set, outside.set = halves[0], halves[1]
	switch {
	case inside.empty():
		return part{}, p
	case outside.empty():
		return p, part{}
	}
	return inside, outside
}

// spanWriter stores span deletes in one step of settling.
type spanWriter struct {
	*Reader
	edits *Edits
	// whole has the sets that are stored, or are in the edits.
	whole map[storedSet]bool
}

// maxSpanEditBytes ends a step that settles span deletes. Each step works its sets out again, so it is more than maxEditBytes.
const maxSpanEditBytes = 2 << 20

func (w *spanWriter) full() bool { return w.edits.batch.Len() >= maxSpanEditBytes }

// replace gives a record new parts. It may instead store only some of the sets that they need, and return errEditsFull.
func (w *spanWriter) replace(key []byte, changed int64, d *pb.SpanDelete, parts []part) error {
	d.Parts = nil
	for _, p := range parts {
		stored := &pb.SpanDelete_Part{Spans: p.bounds, Switched: p.switched}
		if w.sets.backTo {
			stored.BackTo = p.backTo
		}
		switch {
		case p.empty():
			continue
		case p.set == nil:
		case w.sets.fewest == 0:
			stored.Spans = keys.Common(p.bounds, p.set.spans)
		default:
			if err := w.storeSet(p.set, changed); err != nil {
				return err
			}
			stored.Within = p.set.id
		}
		d.Parts = append(d.Parts, stored)
	}
	return errors.Join(w.edits.batch.Delete(key, nil), setSpanDelete(&w.edits.batch, w.view.Range, changed, d))
}

// storeSet adds to the edits those records of a set that earlier steps have not.
func (w *spanWriter) storeSet(set *spanSet, changed int64) error {
	if set.id == 0 {
		set.id = hashOf(set.spans)
	}
	name := storedSet{changed, set.id}
	if w.whole[name] {
		return nil
	}
	it, err := w.clone(spanDeleteKey(w.view.Range, changed, set.id, nil), spanDeleteKey(w.view.Range, changed, set.id+1, nil))
	if err != nil {
		return err
	}
	for _, piece := range divided(&pb.SpanDelete{At: set.id, Parts: []*pb.SpanDelete_Part{{Spans: set.spans}}}) {
		if key := spanDeleteKey(w.view.Range, changed, set.id, firstKey(piece)); it.SeekGE(key) && bytes.Equal(it.Key(), key) {
			continue
		}
		if err = errEditsFull; !w.full() {
			err = setSpanDelete(&w.edits.batch, w.view.Range, changed, piece)
		}
		if err != nil {
			break
		}
	}
	w.whole[name] = err == nil
	if failed := it.Close(); failed != nil {
		return failed
	}
	return err
}

// hashOf returns the id of a set: an even number below zero, so that the next id is no set's.
func hashOf(spans []*pb.Span) int64 {
	var h xxhash.Digest
	var buf []byte
	h.Reset()
	for _, s := range spans {
		buf = append(binary.AppendUvarint(buf[:0], uint64(len(s.Start))), s.Start...)
		buf = append(binary.AppendUvarint(buf, uint64(len(s.End))), s.End...)
		_, _ = h.Write(buf) // it has no error
	}
	return int64(h.Sum64()&^1) | math.MinInt64
}

// divided returns records of about maxRecordBytes at most, in key order, that together say what one does.
func divided(d *pb.SpanDelete) (pieces []*pb.SpanDelete) {
	if d.SizeVT() <= maxRecordBytes {
		return []*pb.SpanDelete{d}
	}
	var spans []*pb.Span
	for _, p := range d.Parts {
		spans = append(spans, p.Spans...)
	}
	slices.SortFunc(spans, func(a, b *pb.Span) int { return bytes.Compare(a.Start, b.Start) })
	start, size := spans[0].Start, 0
	for _, s := range spans {
		if size >= maxRecordBytes && !bytes.Equal(s.Start, start) {
			pieces, start, size = append(pieces, clipped(d, &pb.Span{Start: start, End: s.Start})), s.Start, 0
		}
		size += s.SizeVT()
	}
	return append(pieces, clipped(d, &pb.Span{Start: start}))
}

// clipped returns the part of a record within bounds, which it must reach into.
func clipped(d *pb.SpanDelete, bounds *pb.Span) *pb.SpanDelete {
	piece := &pb.SpanDelete{At: d.At, Tag: d.Tag, User: d.User, Client: d.Client, Sequence: d.Sequence, Count: d.Count, SpanSum: d.SpanSum, UnsureUntil: d.UnsureUntil}
	for _, p := range d.Parts {
		if spans := keys.Clip(p.Spans, bounds); len(spans) > 0 {
			piece.Parts = append(piece.Parts, &pb.SpanDelete_Part{Spans: spans, Switched: p.Switched, BackTo: p.BackTo, Within: p.Within})
		}
	}
	return piece
}

func firstKey(d *pb.SpanDelete) []byte {
	return slices.MinFunc(d.Parts, func(a, b *pb.SpanDelete_Part) int { return bytes.Compare(a.Spans[0].Start, b.Spans[0].Start) }).Spans[0].Start
}
