// Package keys is the arithmetic of spans, and says which keys a request touches.
//
// A span's empty end means "to the last key". A "set" is a list of spans that is sorted and
// disjoint, as Normalize returns it. Nothing here modifies its arguments.
package keys

import (
	"bytes"
	"fmt"
	"slices"
	"sort"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// All returns the span of every key.
func All() *pb.Span { return &pb.Span{} }

// Next returns the first key after key.
func Next(key []byte) []byte { return append(slices.Clip(key), 0) }

// Point returns the span that holds only key.
func Point(key []byte) *pb.Span { return &pb.Span{Start: key, End: Next(key)} }

// IsPoint reports whether a span holds exactly one key.
func IsPoint(s *pb.Span) bool {
	n := len(s.GetStart())
	return len(s.GetEnd()) == n+1 && s.End[n] == 0 && bytes.HasPrefix(s.End, s.Start)
}

// Prefix returns the span of the keys that start with prefix.
func Prefix(prefix []byte) *pb.Span {
	for i, b := range slices.Backward(prefix) {
		if b != 0xff {
			return &pb.Span{Start: prefix, End: append(slices.Clip(prefix[:i]), b+1)}
		}
	}
	return &pb.Span{Start: prefix}
}

// Below reports whether key comes before a span's end.
func Below(key, end []byte) bool { return len(end) == 0 || bytes.Compare(key, end) < 0 }

// endsBy reports whether end a is at or before end b.
func endsBy(a, b []byte) bool { return len(b) == 0 || len(a) > 0 && bytes.Compare(a, b) <= 0 }

// Contains reports whether key is in s.
func Contains(s *pb.Span, key []byte) bool {
	return bytes.Compare(s.GetStart(), key) <= 0 && Below(key, s.GetEnd())
}

// Encloses reports whether every key of inner is in outer.
func Encloses(outer, inner *pb.Span) bool {
	return bytes.Compare(outer.GetStart(), inner.GetStart()) <= 0 && endsBy(inner.GetEnd(), outer.GetEnd())
}

// Overlap reports whether two spans share a key.
func Overlap(a, b *pb.Span) bool {
	return Below(a.GetStart(), b.GetEnd()) && Below(b.GetStart(), a.GetEnd())
}

// Intersect returns the keys in both spans, which must overlap.
func Intersect(a, b *pb.Span) *pb.Span {
	if Encloses(b, a) {
		return a
	} else if Encloses(a, b) {
		return b
	}
	s := &pb.Span{Start: a.GetStart(), End: a.GetEnd()}
	if bytes.Compare(b.GetStart(), s.Start) > 0 {
		s.Start = b.Start
	}
	if endsBy(b.GetEnd(), s.End) {
		s.End = b.GetEnd()
	}
	return s
}

// Normalize returns the set of the keys in any of spans.
func Normalize(spans []*pb.Span) []*pb.Span {
	sorted := slices.DeleteFunc(slices.Clone(spans), func(s *pb.Span) bool { return !Below(s.Start, s.End) })
	slices.SortFunc(sorted, func(a, b *pb.Span) int { return bytes.Compare(a.Start, b.Start) })
	set := sorted[:0]
	for _, s := range sorted {
		last := len(set) - 1
		switch {
		case last < 0 || len(set[last].End) > 0 && bytes.Compare(set[last].End, s.Start) < 0:
			set = append(set, s)
		case !endsBy(s.End, set[last].End):
			set[last] = &pb.Span{Start: set[last].Start, End: s.End}
		}
	}
	return set
}

// IsSet reports whether spans are sorted, disjoint and each not empty.
func IsSet(spans []*pb.Span) bool {
	for i, s := range spans {
		if s == nil || !Below(s.Start, s.End) || i > 0 && Below(s.Start, spans[i-1].End) {
			return false
		}
	}
	return true
}

// from returns the spans of a set that end after key.
func from(set []*pb.Span, key []byte) []*pb.Span {
	return set[sort.Search(len(set), func(i int) bool { return Below(key, set[i].End) }):]
}

// Has reports whether key is in a set.
func Has(set []*pb.Span, key []byte) bool {
	rest := from(set, key)
	return len(rest) > 0 && bytes.Compare(rest[0].Start, key) <= 0
}

// Covers reports whether one span of a set holds all of span.
func Covers(set []*pb.Span, span *pb.Span) bool {
	rest := from(set, span.Start)
	return len(rest) > 0 && Encloses(rest[0], span)
}

// Overlapping returns the spans of a set that overlap bounds. Unlike Clip it copies nothing,
// which matters to a pass that takes many steps through 100,000 spans.
func Overlapping(set []*pb.Span, bounds *pb.Span) []*pb.Span {
	set = from(set, bounds.GetStart())
	return set[:sort.Search(len(set), func(i int) bool { return !Below(set[i].Start, bounds.GetEnd()) })]
}

// Clip returns the part of a set that is within bounds.
func Clip(set []*pb.Span, bounds *pb.Span) []*pb.Span {
	var clipped []*pb.Span
	for _, s := range from(set, bounds.GetStart()) {
		if !Below(s.Start, bounds.GetEnd()) {
			break
		}
		clipped = append(clipped, Intersect(s, bounds))
	}
	return clipped
}

// Meet reports whether two sets share a key.
func Meet(a, b []*pb.Span) bool {
	if len(a) > len(b) {
		a, b = b, a
	}
	for _, s := range a {
		if b = from(b, s.Start); len(b) > 0 && Below(b[0].Start, s.End) {
			return true
		}
	}
	return false
}

// Common returns the keys that are in both sets.
func Common(a, b []*pb.Span) []*pb.Span {
	if len(a) > len(b) {
		a, b = b, a
	}
	var common []*pb.Span
	for _, s := range a {
		b = from(b, s.Start)
		common = append(common, Clip(b, s)...)
	}
	return common
}

// Subtract returns the keys of set a that are not in set b.
func Subtract(a, b []*pb.Span) []*pb.Span {
	var rest []*pb.Span
	for _, s := range a {
		start, open := s.Start, true
		for _, cut := range Clip(b, s) {
			if bytes.Compare(start, cut.Start) < 0 {
				rest = append(rest, &pb.Span{Start: start, End: cut.Start})
			}
			start, open = cut.End, len(cut.End) > 0
		}
		if open && Below(start, s.End) {
			rest = append(rest, &pb.Span{Start: start, End: s.End})
		}
	}
	return rest
}

// Hull returns the smallest span that encloses a set, which must not be empty.
func Hull(set []*pb.Span) *pb.Span {
	if len(set) == 1 {
		return set[0]
	}
	return &pb.Span{Start: set[0].Start, End: set[len(set)-1].End}
}

// Format shows a span in a message.
func Format(s *pb.Span) string {
	if IsPoint(s) {
		return fmt.Sprintf("%q", s.Start)
	}
	if len(s.GetEnd()) == 0 {
		return fmt.Sprintf("%q..", s.GetStart())
	}
	return fmt.Sprintf("%q..%q", s.Start, s.End)
}
