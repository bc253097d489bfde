package fix

import (
	"bytes"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// scanTree finds those of a draft's scans that meet a span, however they overlap each other.
type scanTree struct {
	// scans are in the order of their starts. The middle of a stretch of them is the root of its two halves.
	scans []draftRead
	// ends has, at each root, the highest end in its stretch.
	ends [][]byte
}

func newScanTree(scans []draftRead) scanTree {
	slices.SortStableFunc(scans, func(a, b draftRead) int { return bytes.Compare(a.Start, b.Start) })
	t := scanTree{scans, make([][]byte, len(scans))}
	if len(scans) > 0 {
		t.measure(0, len(scans))
	}
	return t
}

// measure fills in the ends of a stretch that is not empty, and returns the highest.
func (t scanTree) measure(from, to int) []byte {
	root := (from + to) / 2
	end := t.scans[root].End
	for _, half := range [...][2]int{{from, root}, {root + 1, to}} {
		if half[0] == half[1] {
			continue
		} else if other := t.measure(half[0], half[1]); len(end) > 0 && keys.Below(end, other) {
			end = other
		}
	}
	t.ends[root] = end
	return end
}

func (t scanTree) meeting(span *pb.Span, take func(draftRead)) { t.search(0, len(t.scans), span, take) }

func (t scanTree) search(from, to int, span *pb.Span, take func(draftRead)) {
	root := (from + to) / 2
	if from == to || !keys.Below(span.Start, t.ends[root]) || !keys.Below(t.scans[from].Start, span.End) {
		return
	}
	t.search(from, root, span, take)
	if keys.Overlap(t.scans[root].Span, span) {
		take(t.scans[root])
	}
	t.search(root+1, to, span, take)
}
