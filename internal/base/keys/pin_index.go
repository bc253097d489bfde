package keys

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// PinIndex has the oldest pin over each key. Making one sorts the pins' spans, and asking it does not. The zero value has no pins.
type PinIndex struct {
	// The keys from starts[i] up to the next start are pinned from times[i], or unpinned. The first start is the least key.
	starts [][]byte
	times  []int64
	oldest []*pb.Pin
}

const unpinned = math.MaxInt64

// IndexPins returns the index of some pins.
//
// A backup's pin holds collection back, but opens the past to nobody else. Otherwise how far back
// users can read would depend on whether the backups' store happens to be down.
func IndexPins(pins []*pb.Pin) PinIndex {
	x := indexPins(slices.DeleteFunc(slices.Clone(pins), IsBackupPin), (*pb.Pin).GetAt)
	if slices.ContainsFunc(pins, func(pin *pb.Pin) bool { return pin.KeepsFrom != 0 || IsBackupPin(pin) }) {
		x.oldest = indexPins(pins, KeptFrom).oldest
	}
	return x
}

// KeptFrom returns the time from which a pin holds collection back.
func KeptFrom(pin *pb.Pin) int64 { return min(pin.At, cmp.Or(pin.KeepsFrom, pin.At)) }

func indexPins(pins []*pb.Pin, from func(*pb.Pin) int64) (x PinIndex) {
	pins = slices.SortedStableFunc(slices.Values(pins), func(a, b *pb.Pin) int { return cmp.Compare(from(a), from(b)) })
	starts := [][]byte{nil}
	for _, pin := range pins {
		for _, span := range pin.Spans {
			starts = append(starts, span.Start, span.End)
		}
	}
	slices.SortFunc(starts, bytes.Compare)
	starts = slices.CompactFunc(starts, bytes.Equal)

	// Each piece goes to the first pin that reaches it. free leads from a piece towards the next that has none.
	owners, free := make([]*pb.Pin, len(starts)), make([]int, len(starts)+1)
	for i := range free {
		free[i] = i
	}
	nextFree := func(i int) int {
		for ; free[i] != i; i = free[i] {
			free[i] = free[free[i]]
		}
		return i
	}
	for _, pin := range pins {
		owner := &pb.Pin{Name: pin.Name, At: from(pin)}
		x.oldest = append(x.oldest, owner)
		for _, span := range pin.Spans {
			first, end := pieces(starts, span)
			for i := nextFree(first); i < end; i = nextFree(i) {
				owners[i], free[i] = owner, i+1
			}
		}
	}

	var last *pb.Span
	for i, owner := range owners {
		if i > 0 && owner == owners[i-1] {
			continue
		}
		if last != nil {
			last.End, last = starts[i], nil
		}
		at := int64(unpinned)
		if owner != nil {
			at, last = owner.At, &pb.Span{Start: starts[i]}
			owner.Spans = append(owner.Spans, last)
		}
		x.starts, x.times = append(x.starts, starts[i]), append(x.times, at)
	}
	x.oldest = slices.DeleteFunc(x.oldest, func(pin *pb.Pin) bool { return len(pin.Spans) == 0 })
	return x
}

// pieces returns the indexes of the starts of the pieces that a span overlaps.
func pieces(starts [][]byte, span *pb.Span) (first, end int) {
	first, found := slices.BinarySearchFunc(starts, span.GetStart(), bytes.Compare)
	if !found {
		first--
	}
	if end = len(starts); len(span.GetEnd()) > 0 {
		end, _ = slices.BinarySearchFunc(starts, span.End, bytes.Compare)
	}
	return first, end
}

// From returns the oldest time from which the pins cover all of spans, if that is before edge, and otherwise edge.
func (x PinIndex) From(spans []*pb.Span, edge int64) (from int64) {
	if len(x.oldest) == 0 || len(spans) == 0 {
		return edge
	}
	for _, span := range spans {
		if first, end := pieces(x.starts, span); first < end {
			from = max(from, slices.Max(x.times[first:end]))
		}
	}
	return min(from, edge)
}

// Oldest returns the pins, each at its KeptFrom and with only the keys for which it is the oldest. So no two of their spans overlap.
func (x PinIndex) Oldest() []*pb.Pin { return x.oldest }
