package route

import (
	"context"
	"maps"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// In a large cluster, all the clients of one hot key can fill one node's network while every other node is prompt, so the
// congestion window stays lifted. No client has more than a call or two in flight there, so no throttle binds either.
// The node would lose its leaders, the key would swamp its other replicas in turn, and probes would keep them all down.
//
// A node counts as swamped once it has answered only late for a while, though others are prompt. Each range there then gets
// a pacer, which lets one call through at a time, and rests after each late answer. So a hot range's calls wait with their
// callers, and the node's other ranges hardly notice. Probes are rationed too, in probe_ration.go.
//
// Answers are also late if they wait for a slow disk, a distant follower or a lock, and pacing those would only make them fail.
// A greeting waits for none of these. So the first late answer is followed by one, and if that meets no queue the node is excused.

const (
	// All this is only for clusters of more than largeCluster nodes.
	largeCluster = 32
	// swampedAfter is for how long a node's answers must have been late.
	swampedAfter = 200 * time.Millisecond
	// A pacer rests for as long as its node has been late, up to longestRest. That is also its throttle's period.
	longestRest = time.Second
	// Each prompt answer lets one more call through at a time. The pacer ends at widestPace, or pacerLife after its node was swamped.
	widestPace, pacerLife = 64, 10 * time.Second
	// excuseLife is for how long after a quick greeting a node's late answers do not count.
	excuseLife = time.Second
)

var errSwamped = pb.Errorf(pb.Code_OVERLOADED, "it answers late, and earlier requests are still waiting to be sent to it")

// isExcused follows a late answer, and reports whether the node's network has lately proved clear. If not, it may check that.
func (r *Router) isExcused(node uint32, l *link, now time.Duration) bool {
	if int64(now) < l.late.excused.Load() {
		return true
	}
	// The checks of a node that stays late get further and further apart.
	next, gap := l.late.nextCheck.Load(), max(excuseLife, l.late.lasted(now))
	if r.dir.NodeCount() > largeCluster && int64(now) >= next && l.late.nextCheck.CompareAndSwap(next, int64(now+min(gap, pacerLife))) {
		r.rt.Go(func() {
			resp := r.Direct(context.Background(), node, &pb.Request{Op: &pb.Request_Hello{Hello: &pb.Hello{}}}, pathTimeout)
			if took := r.rt.Mono() - now; resp.Error == nil && !r.congestion.isLate(l, took) && took <= queueSign+2*l.quickest.with(took) {
				l.late.excused.Store(int64(now + took + excuseLife))
				l.late.observe(now, false)
			}
		})
	}
	return false
}

type pacer struct {
	throttle
	// expires is on the monotonic clock, and needs pacers.mu.
	expires time.Duration
}

// pacers are by range, so that one follows a hot key to its next leader.
type pacers struct {
	// count is the length of byRange, so that a sound network costs no lock.
	count     atomic.Int64
	mu        sync.Mutex
	byRange   map[uint64]*pacer
	nextSweep time.Duration
}

// swampedFor returns for how long a node has been late if it is swamped, and otherwise 0.
func (r *Router) swampedFor(l *link, now time.Duration) time.Duration {
	lasted := l.late.lasted(now)
	if lasted < swampedAfter || now-time.Duration(r.congestion.lastPrompt.Load()) > swampedAfter || r.dir.NodeCount() <= largeCluster {
		return 0
	}
	return lasted
}

// pacerOf returns the pacer for a try of a range at a node, or nil.
func (r *Router) pacerOf(id uint64, l *link) *pacer {
	ps := &r.pacers
	if ps.count.Load() == 0 && l.late.since.Load() == 0 {
		return nil
	}
	now := r.rt.Mono()
	swamped := r.swampedFor(l, now) > 0
	if !swamped && ps.count.Load() == 0 {
		return nil
	}
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if now >= ps.nextSweep {
		ps.nextSweep = now + lateBy
		maps.DeleteFunc(ps.byRange, func(_ uint64, p *pacer) bool { return now >= p.expires || p.width() >= widestPace })
	}
	p := ps.byRange[id]
	if swamped {
		if p == nil {
			p = new(pacer)
			if p.init(r.rt, longestRest); ps.byRange == nil {
				ps.byRange = map[uint64]*pacer{}
			}
			ps.byRange[id] = p
		}
		p.setLimit(1)
		p.expires = now + pacerLife
	}
	ps.count.Store(int64(len(ps.byRange)))
	return p
}

func (p *pacer) width() float64 { return math.Float64frombits(p.limit.Load()) }

// leavePacer gives a place back, after a try at a node.
func (r *Router) leavePacer(p *pacer, held place, l *link) {
	if rest := r.swampedFor(l, r.rt.Mono()); rest > 0 {
		r.rt.Go(func() {
			sched.Sleep(context.Background(), r.rt, min(rest, longestRest))
			p.leave(held, nil)
		})
		return
	}
	if l.late.since.Load() == 0 {
		p.setLimit(p.width() + 1)
	}
	p.leave(held, nil)
}

// tryPaced is tryInWindow, after a wait for the range's pacer if it has one. Like that, it may return nil with nothing sent.
func (c *call) tryPaced(s *search, node uint32, timeout time.Duration, outdated func() bool) *pb.Response {
	r := c.r
	if s.probe != nil && r.rationsProbes() {
		return c.tryRationed(s, node, timeout, outdated)
	}
	// A claim is meant to wait at its node, for a commit that must not be queued behind it.
	if !r.hasManyNodes() || !c.isTraffic() || !c.isSmall() || c.isUrgent() {
		return c.tryInTurn(node, timeout, outdated)
	}
	l := r.link(node)
	p := r.pacerOf(c.seg.ID(), l)
	if p == nil {
		return c.tryInWindow(s, node, timeout, outdated)
	}
	held, timeout, refusal := c.awaitPlace(&p.throttle, false, timeout, outdated, errSwamped)
	if timeout == 0 {
		return refusal
	}
	resp := c.tryInWindow(s, node, timeout, outdated)
	if resp == nil || resp.Error != nil {
		p.leave(held, nil)
	} else {
		r.leavePacer(p, held, l)
	}
	return resp
}
