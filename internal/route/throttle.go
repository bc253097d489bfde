package route

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/ebbkv/ebb/internal/pb"
	"github.com/ebbkv/ebb/internal/sched"
)

// Work that a node cannot get to should wait with its caller. There it holds no lock and none of the
// node's memory, delays no heartbeat, and can be dropped for nothing. So a router limits the requests
// that it has in flight to each node, and queues the others. The limit falls by a share in each round
// trip in which the node says that it is busy, and otherwise rises more slowly, so that routers that
// share a node come to equal limits.

const (
	minInFlight, maxInFlight = 4, 8192
	// In a round trip the limit falls to this share, or rises by this many times its square root.
	fallTo, riseBy = 0.8, 2
	// A request stops counting after one or two of these. By then it is waiting for a lock or a leader,
	// which costs the node little and must not shut out the requests for other keys.
	inFlightAge = 100 * time.Millisecond
)

// throttle limits the requests in flight to one node.
type throttle struct {
	rt sched.Runtime

	mu    sync.Mutex
	limit float64
	// young and old count the requests in flight that were let through in this period and the last.
	young, old int
	period     uint32
	// cuts counts the times that the limit fell. Only a request sent since the last can say if that was enough.
	cuts   uint32
	queue  []*waiter // oldest first
	ageing bool      // age is running
}

// place is one request's share of the limit.
type place struct{ period, cuts uint32 }

type waiter struct {
	wake sched.Signal
	place
	placed, left bool
}

func (r *Router) throttle(node uint32) *throttle {
	t, found := r.throttles.Load(node)
	if !found {
		t, _ = r.throttles.LoadOrStore(node, &throttle{rt: r.rt, limit: maxInFlight})
	}
	return t.(*throttle)
}

func (t *throttle) full() bool { return float64(t.young+t.old) >= t.limit }

func (t *throttle) take() place {
	t.young++
	return place{t.period, t.cuts}
}

// enter returns a place, or else a waiter to await.
func (t *throttle) enter(urgent bool) (place, *waiter) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if urgent || !t.full() {
		return t.take(), nil
	}
	if !t.ageing {
		t.ageing = true
		t.rt.Go(t.age)
	}
	w := &waiter{wake: t.rt.NewSignal()}
	t.queue = append(t.queue, w)
	return place{}, w
}

// await reports whether the waiter got a place before ctx ended.
func (t *throttle) await(ctx context.Context, w *waiter) bool {
	if w.wake.Wait(ctx, sched.Forever) {
		return true
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	w.left = true
	return w.placed
}

// leave gives a place back. resp is nil if the request was not sent.
func (t *throttle) leave(p place, resp *pb.Response) {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case resp == nil || p.cuts != t.cuts:
	case resp.Busy:
		t.limit = max(minInFlight, fallTo*min(t.limit, float64(t.young+t.old)))
		t.cuts++
	case resp.Error == nil:
		t.limit = min(maxInFlight, t.limit+riseBy/math.Sqrt(t.limit))
	}
	switch t.period - p.period {
	case 0:
		t.young--
	case 1:
		t.old--
	}
	t.admit()
}

// admit fills the free places from the queue, so that nobody waits unless the throttle is full.
func (t *throttle) admit() {
	for len(t.queue) > 0 && !t.full() {
		w := t.queue[0]
		if t.queue[0], t.queue = nil, t.queue[1:]; !w.left {
			w.place, w.placed = t.take(), true
			w.wake.Notify()
		}
	}
}

// age ends periods for as long as anyone waits.
func (t *throttle) age() {
	for waiting := true; waiting; {
		sched.Sleep(context.Background(), t.rt, inFlightAge)
		t.mu.Lock()
		t.period, t.old, t.young = t.period+1, t.young, 0
		t.admit()
		waiting = len(t.queue) > 0
		t.ageing = waiting
		t.mu.Unlock()
	}
}

var errThrottled = pb.Errorf(pb.Code_OVERLOADED, "it is too busy, and earlier requests are still waiting to be sent to it")

// tryInTurn is try for a request to a range. If that is a user's, it first waits for a place.
func (c *call) tryInTurn(node uint32, timeout time.Duration) *pb.Response {
	if c.req.Meta || c.txn == nil && c.req.GetGet() == nil && c.req.GetPage() == nil {
		return c.try(target{node: node}, timeout)
	}
	// The later steps of an update have had their wait, and others may be queueing for their keys.
	urgent := len(c.causes) == 0 && (c.txn.GetYields() || c.req.GetGet().GetClaim() != nil)
	t := c.r.throttle(node)
	p, w := t.enter(urgent)
	if w != nil {
		if c.bound(); !t.await(c.ctx, w) {
			return &pb.Response{Error: errThrottled}
		}
		// The head of a long queue is about to give up, and would be served for nothing.
		p, timeout = w.place, c.timeLeft()
		if timeout == 0 || c.r.rt.Remaining(c.ctx) < min(c.budget/8, lastTry) {
			t.leave(p, nil)
			sched.Sleep(c.ctx, c.r.rt, lastTry)
			return &pb.Response{Error: errThrottled}
		}
	}
	resp := c.try(target{node: node}, timeout)
	t.leave(p, resp)
	return resp
}
