package route

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// segment is a run of keys with one route, and the calls that wait for that route to work again.
//
// When a leader dies, thousands of calls can be waiting for the next one. If each polled, the
// survivors would drown just as they hold an election. So one call, the prober, polls often; the rest
// park here, and are woken as soon as anyone finds a leader.
type segment struct {
	// span is within the route's range, and smaller only if that range is known to have split.
	span *pb.Span
	// route's Range never changes: a new generation makes a new segment.
	route atomic.Pointer[pb.Route]
	// failures counts the rounds of tries that found no leader, since the last try that found one.
	failures atomic.Uint32
	// explored is set once the ranges that replaced an outdated route have been asked for.
	explored atomic.Bool

	// mu is held to change the fields below, and to read parked.
	mu sync.Mutex
	// hasProber says that some call is the prober.
	hasProber atomic.Bool
	// barren is when the leader was last found missing, on the monotonic clock, or 0 if there has been news since.
	barren atomic.Int64
	parked []sched.Signal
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
func (s *segment) ledBy(node uint32, old *pb.Route) {
	s.route.CompareAndSwap(old, &pb.Route{Range: old.Range, Leader: node, Term: old.Term})
}

// park adds a waiter whose round has just failed. It reports whether the caller has become the prober,
// until it resigns.
func (s *segment) park(wake sched.Signal, now time.Duration) (prober bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.parked = append(s.parked, wake)
	s.barren.Store(int64(now))
	return !s.hasProber.Swap(true)
}

// volunteer is for a call that has missed the leader, and so has shown any news of it to be false.
// It makes the caller the prober, until it resigns, unless there is one.
func (s *segment) volunteer(now time.Duration) (prober bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if prober = !s.hasProber.Swap(true); prober || s.barren.Load() == 0 {
		s.barren.Store(int64(now))
	}
	return prober
}

// searching reports whether there is a prober, and the leader has been found missing since a moment.
func (s *segment) searching(since time.Duration) bool {
	barren := time.Duration(s.barren.Load())
	return s.hasProber.Load() && barren != 0 && barren >= since
}

// join adds a waiter in place of a round, if searching(since). first says that nobody else is waiting.
func (s *segment) join(wake sched.Signal, since time.Duration) (joined, first bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.searching(since) {
		return false, false
	}
	s.parked = append(s.parked, wake)
	return true, len(s.parked) == 1
}

// leave removes a waiter that was not woken.
func (s *segment) leave(wake sched.Signal) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i := slices.Index(s.parked, wake); i >= 0 {
		s.parked = slices.Delete(s.parked, i, i+1)
	}
}

// resign ends the prober's turn, and wakes one waiter to take it over.
func (s *segment) resign() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.hasProber.Store(false)
	if last := len(s.parked) - 1; last >= 0 {
		s.parked[last].Notify()
		s.parked = s.parked[:last]
	}
}

func (s *segment) wakeAll() {
	s.mu.Lock()
	parked := s.parked
	s.parked = nil
	s.barren.Store(0)
	s.mu.Unlock()
	for _, wake := range parked {
		wake.Notify()
	}
}
