package route

import (
	"math/bits"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// A node cannot say that it is busy when the queue is in the network. Heartbeats wait there too, so ranges lose their leaders,
// and then each call costs probes and further tries. Among thousands of ranges few calls share a probe. Clients would send
// several times their usual traffic just when there is no room for it, and the cluster would stay down for as long as they ran.
//
// So a client of a large cluster watches for congestion: more nodes say late that they do not lead than answer promptly.
// A dead node says nothing, so no failover looks like that. Silence counts only if no node at all has been prompt for longer
// than a failover takes. From then on all the client's tries and probes share one window, as TCP's packets do.
// That shrinks while some nodes answer only late, and grows with each prompt answer. It is lifted once no call waits for it.

const (
	// lateBy is how much longer than two of its quickest round trips a client waits before an answer counts as late.
	// Queues of this length are well short of costing a leader its lease. It is also how often the answers are judged.
	lateBy = 100 * time.Millisecond
	// longestRoundTrip caps the quickest, since a client that starts amid congestion has never seen the network empty.
	longestRoundTrip = 50 * time.Millisecond
	// farthest caps one node's quickest in the same way. An answer within lateBy of that is prompt too, or a distant node's never would be.
	farthest = 300 * time.Millisecond
	// fewestRefusers is how many nodes must refuse late in that time to show congestion.
	fewestRefusers = 3
	// The window opens at firstWindow. In a round trip it falls to the share windowFallTo, or rises by windowRiseBy times its square root.
	firstWindow, windowFallTo, windowRiseBy = 8, 0.7, 0.25
	// It falls if one node is late for every lateShare that are prompt. Leaders are uneven after so many elections, and the
	// busiest nodes would lose theirs again.
	lateShare = 8
	// windowAge takes the place of inFlightAge. It is longer than the queues that the window is to prevent.
	windowAge = 400 * time.Millisecond
	// The window stays for at least shortestCongestion. After longestCongestion it no longer shrinks, since answers that are
	// still late, and cost no leader, are late for some other reason.
	shortestCongestion, longestCongestion = 2 * time.Second, time.Minute
)

// congestion notices that the network is full, and then limits all that a router has in flight.
type congestion struct {
	window throttle
	// seen is when congestion was last seen, or 0 while the window is lifted. lastPrompt is about when an answer was last prompt.
	// All three are on the monotonic clock.
	seen, lastPrompt, nextVerdict atomic.Int64
	// quickest is the shortest time in which any node has answered.
	quickest shortest
	// These are the nodes that have been tried since the last verdict. Those that refused are also late.
	prompt, late, refused, silent nodeSet
}

// shortest is the least of some times, or 0.
type shortest struct{ least atomic.Int64 }

// with takes in one more, and returns the least.
func (s *shortest) with(d time.Duration) time.Duration {
	least := s.least.Load()
	if least != 0 && least <= int64(d) {
		return time.Duration(least)
	}
	s.least.CompareAndSwap(least, int64(d))
	return d
}

func (s *shortest) get() time.Duration { return time.Duration(s.least.Load()) }

// nodeSet has a bit for each node, which many nodes may share.
type nodeSet struct{ bits atomic.Uint64 }

func (s *nodeSet) add(node uint32) {
	if bit := uint64(1) << (node % 64); s.bits.Load()&bit == 0 { // most calls write nothing, and so share no cache line
		s.bits.Or(bit)
	}
}

func (s *nodeSet) take() int { return bits.OnesCount64(s.bits.Swap(0)) }

var errCongested = pb.Errorf(pb.Code_OVERLOADED, "the network is congested, and earlier requests are still waiting to be sent")

// tryInWindow is tryInTurn, after a wait for the window if there is congestion. Like that, it may return nil with nothing sent.
func (c *call) tryInWindow(s *search, node uint32, timeout time.Duration, outdated func() bool) *pb.Response {
	r, g := c.r, &c.r.congestion
	if r.links.earn(); s.probe == nil && len(c.causes) == 0 && r.start.lasts() {
		p, placed, waited := c.awaitStart()
		if placed {
			defer r.start.window.leave(p, nil)
		}
		if waited {
			if timeout = c.timeLeft(); timeout == 0 || outdated() {
				return nil
			}
		}
	}
	if g.seen.Load() != 0 {
		if s.probe != nil {
			c.age = 0 // calls are waiting for it
			if s.trouble.failures.Load() > 0 {
				c.age = r.clock.Now() // but a range that stays down must not keep the head of the queue
			}
		}
		p, left, refusal := c.awaitPlace(&g.window, false, timeout, outdated, errCongested)
		if timeout = left; timeout == 0 {
			return refusal
		}
		defer g.window.leave(p, nil)
	}
	c.sent = r.rt.Mono()
	resp := c.tryInTurn(node, timeout, outdated)
	now := r.rt.Mono()
	if late, missing := c.noteLateness(s, node, resp, now); missing {
		g.silent.add(node)
	} else if code := resp.GetError().GetCode(); resp.GetClock() != 0 && code != pb.Code_INTERRUPTED {
		took := now - c.sent
		g.observe(node, now, late, s.probe != nil || resp.Busy, code == pb.Code_NOT_LEADER)
		r.start.observe(now, late && !resp.Busy, g.isQueued(took))
	}
	if next := g.nextVerdict.Load(); int64(now) >= next && g.nextVerdict.CompareAndSwap(next, int64(now+lateBy)) {
		g.judge(now)
	}
	return resp
}

// isLate takes in the time that a node's answer took, and reports whether that is more than the distance explains.
func (g *congestion) isLate(l *link, took time.Duration) bool {
	quickest := g.quickest.with(took)
	return took > lateBy+max(2*min(quickest, longestRoundTrip), min(max(quickest, l.quickest.get()), farthest), l.distance.with(took))
}

// isQueued reports whether an answer may have met a queue, if only a short one.
func (g *congestion) isQueued(took time.Duration) bool {
	return took > queueSign+2*g.quickest.with(took)
}

// observe takes in one answer. kept says that the node may have kept the request waiting.
func (g *congestion) observe(node uint32, now time.Duration, late, kept, refusal bool) {
	seen := time.Duration(g.seen.Load())
	switch {
	case !late:
		g.prompt.add(node)
	case kept:
	case refusal:
		g.refused.add(node)
		fallthrough
	default:
		g.late.add(node)
	}
	if seen != 0 && (!late || now-seen > longestCongestion) && g.window.full() {
		g.window.rise(g.window.limit.Load(), windowRiseBy)
	}
}

// judge imposes, shrinks or lifts the window, by the answers since it last ran.
func (g *congestion) judge(now time.Duration) {
	g.late.bits.And(^g.prompt.bits.Load()) // if a node was prompt too, some requests were only slow to serve
	prompt, late, refused := g.prompt.take(), g.late.take(), g.refused.take()
	if silent := g.silent.take(); prompt > 0 {
		g.lastPrompt.Store(int64(now))
	} else if now-time.Duration(g.lastPrompt.Load()) > replacedAfter { // by now the successors of dead nodes would answer
		refused = max(refused, silent)
		late = max(late, silent)
	}
	if refused >= fewestRefusers && refused > prompt && g.seen.Swap(int64(now)) == 0 {
		g.window.setLimit(firstWindow)
		return
	}
	switch seen := time.Duration(g.seen.Load()); {
	case seen == 0:
	case late*lateShare > prompt && now-seen <= longestCongestion:
		g.window.fall(windowFallTo)
	case now-seen >= shortestCongestion && g.window.waiting.Load() == 0:
		g.seen.Store(0)
	}
}
