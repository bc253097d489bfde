package mvcc

import (
	"sort"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

// The marker of a rewind with a long list of keys has a few wide spans, and covers only the keys that its pieces list.
// Their sequence numbers follow their first keys, and each has every listed key of the range from its first to its last.

// lists reports whether a key is in one of a marker's pieces, which come the latest first.
func lists(pieces chain.Exceptions, key []byte) bool {
	i := sort.Search(len(pieces), func(i int) bool {
		below, found := keys.List(pieces[i].Keys).Search(key)
		return below > 0 || found
	})
	if i == len(pieces) {
		return false
	}
	_, found := keys.List(pieces[i].Keys).Search(key)
	return found
}

// Listed returns a test of whether a key is one that has been staged for an attempt of a rewind.
func (r *Reader) Listed(job, attempt uint64) func(key []byte) bool {
	pieces := r.view.exceptions(&pb.Marker{Job: job, Attempt: attempt})
	return func(key []byte) bool { return lists(pieces, key) }
}

// ListedIn returns those keys within a set.
func (r *Reader) ListedIn(job, attempt uint64, set []*pb.Span) []*pb.Span {
	return r.view.coveredBy(&pb.Marker{Job: job, Attempt: attempt, Spans: set, Rule: &pb.Rule{Listed: true}}, set)
}

// piecesOf returns about how many spans a marker covers within bounds.
func (v *View) piecesOf(m *pb.Marker, bounds *pb.Span) (n int) {
	if !m.Rule.GetListed() {
		return len(keys.Overlapping(m.Spans, bounds))
	}
	for _, piece := range v.exceptions(m) {
		first, end := keys.List(piece.Keys).Within(bounds)
		n += end - first
	}
	return n
}

// coveredBy returns the part of a set that a marker covers.
func (v *View) coveredBy(m *pb.Marker, set []*pb.Span) []*pb.Span {
	if set = keys.Common(set, m.Spans); !m.Rule.GetListed() || len(set) == 0 {
		return set
	}
	var points []*pb.Span
	for _, piece := range v.exceptions(m) {
		list := keys.List(piece.Keys)
		for _, span := range keys.Overlapping(set, list.Hull()) {
			for i, end := list.Within(span); i < end; i++ {
				points = append(points, keys.Point(list.Key(i)))
			}
		}
	}
	return keys.Normalize(points)
}
