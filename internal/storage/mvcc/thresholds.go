package mvcc

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// mostPinned bounds the spans of one range that have thresholds of their own. With more, its oldest pin holds it all.
const mostPinned = 4096

// Thresholds has the earliest timestamp at which each key of a range can be read. A key's never falls.
type Thresholds struct {
	// Highest is that of every key outside Pinned.
	Highest int64
	// Pinned is disjoint spans in order, each with a lower threshold. It is not modified.
	Pinned []*pb.Pinned_Part
}

// overlapping returns the pinned parts that share a key with a span.
func (t Thresholds) overlapping(span *pb.Span) []*pb.Pinned_Part {
	parts := t.from(span.GetStart())
	return parts[:sort.Search(len(parts), func(i int) bool { return !keys.Below(parts[i].Span.GetStart(), span.GetEnd()) })]
}

// from returns the pinned parts that end after a key.
func (t Thresholds) from(key []byte) []*pb.Pinned_Part {
	return t.Pinned[sort.Search(len(t.Pinned), func(i int) bool { return keys.Below(key, t.Pinned[i].Span.GetEnd()) }):]
}

// OfKey returns the threshold of one key.
func (t Thresholds) OfKey(key []byte) int64 {
	if parts := t.from(key); len(parts) > 0 && keys.Contains(parts[0].Span, key) {
		return parts[0].Threshold
	}
	return t.Highest
}

// Of returns the earliest timestamp at which all of some spans can be read.
func (t Thresholds) Of(spans ...*pb.Span) int64 {
	if len(t.Pinned) == 0 || len(spans) == 0 {
		return t.Highest
	}
	var highest int64
	for _, span := range spans {
		parts, next := t.overlapping(span), span.GetStart()
		for _, part := range parts {
			if !keys.Contains(part.Span, next) {
				return t.Highest
			}
			highest, next = max(highest, part.Threshold), part.Span.GetEnd()
		}
		if len(parts) == 0 || len(next) > 0 && keys.Below(next, span.GetEnd()) {
			return t.Highest
		}
	}
	return highest
}

// Lowest returns the lowest threshold of any key.
func (t Thresholds) Lowest() int64 {
	lowest := t.Highest
	for _, part := range t.Pinned {
		lowest = min(lowest, part.Threshold)
	}
	return lowest
}

// Released returns the lowest threshold of a pinned span that has a higher one in next, if there is any.
func (t Thresholds) Released(next Thresholds) (lowest int64, any bool) {
	lowest = t.Highest
	for _, part := range t.Pinned {
		if next.Of(part.Span) > part.Threshold {
			lowest, any = min(lowest, part.Threshold), true
		}
	}
	return lowest, any
}

// Clip returns the thresholds of the keys within bounds.
func (t Thresholds) Clip(bounds *pb.Span) Thresholds {
	clipped := Thresholds{Highest: t.Highest}
	for _, part := range t.overlapping(bounds) {
		clipped.Pinned = append(clipped.Pinned, &pb.Pinned_Part{Span: keys.Intersect(part.Span, bounds), Threshold: part.Threshold})
	}
	return clipped
}

// Raise returns the thresholds of a range once each has risen as far towards limit as the pins over its key allow.
func (t Thresholds) Raise(bounds *pb.Span, limit int64, pins []*pb.Pin) Thresholds {
	var holding []*pb.Pin
	spans := 0
	for _, pin := range pins {
		if n := len(keys.Overlapping(pin.Spans, bounds)); pin.At < limit && n > 0 {
			holding, spans = append(holding, pin), spans+n
		}
	}
	if len(holding) == 0 && len(t.Pinned) == 0 {
		return Thresholds{Highest: max(t.Highest, limit)}
	}
	slices.SortFunc(holding, func(a, b *pb.Pin) int { return cmp.Compare(b.At, a.At) })
	if spans <= mostPinned {
		if raised := t.raise(bounds, limit, holding); len(raised.Pinned) <= mostPinned || len(holding) == 0 {
			return raised
		}
	}
	return t.raise(bounds, holding[len(holding)-1].At, nil)
}

// raise takes the pins newest first. It cuts the range wherever a threshold may change, and works out each piece's.
func (t Thresholds) raise(bounds *pb.Span, limit int64, pins []*pb.Pin) Thresholds {
	starts := [][]byte{bounds.GetStart()}
	cut := func(span *pb.Span) {
		if span = keys.Intersect(span, bounds); bytes.Equal(span.GetEnd(), bounds.GetEnd()) {
			starts = append(starts, span.GetStart())
		} else {
			starts = append(starts, span.GetStart(), span.GetEnd())
		}
	}
	for _, part := range t.overlapping(bounds) {
		cut(part.Span)
	}
	for _, pin := range pins {
		for _, span := range keys.Overlapping(pin.Spans, bounds) {
			cut(span)
		}
	}
	slices.SortFunc(starts, bytes.Compare)
	starts = slices.CompactFunc(starts, bytes.Equal)

	thresholds := slices.Repeat([]int64{limit}, len(starts))
	for _, pin := range pins {
		for _, span := range keys.Overlapping(pin.Spans, bounds) {
			i, _ := slices.BinarySearchFunc(starts, span.GetStart(), bytes.Compare)
			for ; i < len(starts) && keys.Below(starts[i], span.GetEnd()); i++ {
				thresholds[i] = pin.At
			}
		}
	}
	raised := Thresholds{Highest: t.Highest}
	for i, start := range starts {
		thresholds[i] = max(thresholds[i], t.OfKey(start))
		raised.Highest = max(raised.Highest, thresholds[i])
	}
	for i, end := range append(starts[1:len(starts):len(starts)], bounds.GetEnd()) {
		switch {
		case thresholds[i] == raised.Highest:
		case i > 0 && thresholds[i] == thresholds[i-1]:
			raised.Pinned[len(raised.Pinned)-1].Span.End = end
		default:
			raised.Pinned = append(raised.Pinned, &pb.Pinned_Part{Span: &pb.Span{Start: starts[i], End: end}, Threshold: thresholds[i]})
		}
	}
	return raised
}
