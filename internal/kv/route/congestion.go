package route

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// A node cannot say that it is busy when the queue is in the network. Heartbeats wait there too, so ranges lose their leaders,
// and then each call costs probes and further tries. Among thousands of ranges few calls share a probe. Clients would send
// several times their usual traffic just when there is no room for it, and the cluster would stay down for as long as they ran.
//
// So a client of a large cluster sends all of that extra traffic through one throttle, whichever node it is for. The limit falls
// while tries are answered late, and rises with each prompt answer, even a refusal. A call's first try never waits here.

const (
	// lateBy is how much longer than two of its quickest round trips a client waits before an answer counts as late.
	// Queues of this length are well short of costing a leader its lease.
	lateBy = 100 * time.Millisecond
	// While answers are late, the limit falls to this share in each lateBy.
	lateFallTo = 0.7
)

// retries limits a router's probes, and the tries that follow a failure to find a leader.
type retries struct {
	throttle
	// quickest is the shortest time in which a node has answered one, or 0. nextCut is on the monotonic clock.
	quickest, nextCut atomic.Int64
}

var errCongested = pb.Errorf(pb.Code_OVERLOADED, "the cluster is answering slowly, and earlier requests are still waiting to be tried again")

// tryPaced is tryInTurn, after a wait among the router's retries if this try is one. Like that, it may return nil with nothing sent.
func (c *call) tryPaced(s *search, node uint32, timeout time.Duration, outdated func() bool) *pb.Response {
	r, t := c.r, &c.r.retries
	if !r.hasManyNodes() || s.probe == nil && (!c.isTraffic() || !c.isSmall()) {
		return c.tryInTurn(node, timeout, outdated)
	}
	first := s.probe == nil && s.waits == 0 && c.timeouts == 0
	if !first || t.jammed() {
		p, left, refusal := c.awaitPlace(&t.throttle, false, timeout, outdated, errCongested)
		if timeout = left; timeout == 0 {
			return refusal
		}
		defer t.leave(p, nil)
	}
	sent := r.rt.Mono()
	resp := c.tryInTurn(node, timeout, outdated)
	switch code := resp.GetError().GetCode(); {
	case resp == nil:
	case first && resp.Error == nil, resp.Clock != 0 && t.isPrompt(r.rt.Mono()-sent):
		t.rise(t.limit.Load())
	case s.probe != nil: // a follower keeps a probe until it has a leader, so its lateness says nothing of the network
	case !first, code == pb.Code_NOT_LEADER, code == pb.Code_INTERRUPTED:
		t.cutIfLate(sent)
	}
	if s.probe != nil {
		c.age = r.clock.Now() // a range that stays down must not keep the head of the queue
	}
	return resp
}

// jammed reports whether hardly any try has succeeded since the limit last fell.
func (t *retries) jammed() bool { return math.Float64frombits(t.limit.Load()) < 2*minInFlight }

// paced runs f, which sends requests that no call is charged for. In a jam it first waits for its turn.
func (r *Router) paced(f func()) {
	if t := &r.retries; t.jammed() {
		p, w := t.enter(false, r.clock.Now())
		if w != nil {
			t.await(context.Background(), w)
			p = w.place
		}
		defer t.leave(p, nil)
	}
	f()
}

// isPrompt judges the time that a node took to answer, and remembers the shortest.
func (t *retries) isPrompt(took time.Duration) bool {
	if quickest := t.quickest.Load(); quickest == 0 || int64(took) < quickest {
		t.quickest.CompareAndSwap(quickest, int64(took))
	}
	return !t.isLate(took)
}

func (t *retries) isLate(took time.Duration) bool {
	return took > lateBy+min(2*time.Duration(t.quickest.Load()), farthest)
}

const farthest = 200 * time.Millisecond

func (t *retries) cutIfLate(sent time.Duration) {
	now, next := t.rt.Mono(), t.nextCut.Load()
	if t.isLate(now-sent) && int64(now) >= next && t.nextCut.CompareAndSwap(next, int64(now+lateBy)) {
		t.fall(lateFallTo)
	}
}
