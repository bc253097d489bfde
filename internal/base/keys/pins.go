package keys

import (
	"cmp"
	"slices"
	"sort"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// PinnedFrom returns the oldest time from which pins cover all of spans, if that is before edge, and otherwise edge.
func PinnedFrom(pins []*pb.Pin, spans []*pb.Span, edge int64) int64 {
	var old []*pb.Pin
	for _, pin := range pins {
		if pin.At < edge && Meet(pin.Spans, spans) {
			old = append(old, pin)
		}
	}
	slices.SortFunc(old, func(a, b *pb.Pin) int { return cmp.Compare(a.At, b.At) })
	last := sort.Search(len(old), func(last int) bool {
		var held []*pb.Span
		for _, pin := range old[:last+1] {
			held = append(held, pin.Spans...)
		}
		return len(Subtract(spans, Normalize(held))) == 0
	})
	if last == len(old) {
		return edge
	}
	return old[last].At
}
