package route

import (
	"sync"
	"sync/atomic"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// segment is a run of keys with one route.
type segment struct {
	// span is within the route's range, and smaller only if that range is known to have split.
	span *pb.Span
	// route's Range never changes: a new generation makes a new segment.
	route atomic.Pointer[pb.Route]
	// failures counts the rounds of tries that found no leader, since the last try that found one.
	failures atomic.Uint32
	// explored is set once the ranges that replaced an outdated route have been asked for.
	explored atomic.Bool

	// probe is set while calls wait for a leader. mu is held to change it, and what it points to.
	probe atomic.Pointer[probe]
	mu    sync.Mutex
}

func newSegment(span *pb.Span, route *pb.Route) *segment {
	seg := &segment{span: span}
	seg.route.Store(route)
	return seg
}

// is reports whether the segment is the whole of rg, in the same generation.
func (s *segment) is(rg *pb.Range) bool {
	return s.route.Load().Range.Generation == rg.Generation && keys.Encloses(s.span, rg.Span)
}

// outdated reports whether the segment is what is left of a range that has split.
func (s *segment) outdated() bool { return !keys.Encloses(s.span, s.route.Load().Range.Span) }

// hear takes a route's word on the leader, if it is of this range and of a later term.
func (s *segment) hear(route *pb.Route) {
	for {
		old := s.route.Load()
		news := route.Term > old.Term || route.Term == old.Term && old.Leader == 0 && route.Leader != 0
		if !news || route.Range.Id != old.Range.Id {
			return
		}
		if s.route.CompareAndSwap(old, &pb.Route{Range: old.Range, Leader: route.Leader, Term: route.Term}) {
			if route.Leader != 0 {
				s.wakeAll()
			}
			return
		}
	}
}

// ledBy records that node has answered as the leader. Its term is unknown, so the old one stays:
// hints of that term cannot bring the old leader back, and any later term still wins.
func (s *segment) ledBy(node uint32) {
	old := s.route.Load()
	s.route.CompareAndSwap(old, &pb.Route{Range: old.Range, Leader: node, Term: old.Term})
}
