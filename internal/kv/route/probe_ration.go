package route

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// A cluster may have thousands of clients. If each polled a range's replicas forty times a second, one range without a leader
// would fill their networks, and their other ranges would lose theirs. So a node that answers only late is asked less and less
// often, by all of a router's probes together. In a large cluster so is one whose answers name no leader. The first that names one ends that.
//
// A node may also be late because it is far away. So each call that it does serve earns it a further question.

// A node is left alone for half as long as it has been of no help, up to longestProbeGap, or up to longestLateGap if it is late.
// All is forgotten once it has gone unasked for forgetRation beyond that.
const longestProbeGap, longestLateGap, forgetRation = time.Second, 3 * time.Second, 3 * time.Second

// A probe's first round is free, except at nodes that answer late. So is one after firstFreeGap, and ever fewer after that.
// Otherwise the probes of ranges that stay down would leave no turn for that of a range which has a leader.
const firstFreeGap = 600 * time.Millisecond

// probeKept is how long a follower that expects an election keeps a probe before it refuses it.
const probeKept = 400 * time.Millisecond

// mostEarned bounds the questions that a late node has earned.
const mostEarned = 64

// probeRation spaces the questions to one node. Its times are on the monotonic clock.
type probeRation struct {
	// unsent says that the last probe was refused before it reached the network.
	unsent atomic.Bool

	mu sync.Mutex
	// vainSince is when a run of answers without a leader began, or 0. next is when the node may be asked again.
	vainSince, next time.Duration
	earned          int
}

// take reports whether the node may be asked, whose answers have been late for so long.
func (p *probeRation) take(now, late time.Duration) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if late == 0 {
		p.earned = 0
	}
	if now < p.next && (late > 0 || p.vainSince != 0) {
		spends := p.earned > 0 && p.vainSince == 0
		if spends {
			p.earned--
		}
		return spends
	}
	if now-p.next > forgetRation {
		p.vainSince = 0
	}
	gap := min(late/2, longestLateGap)
	if p.vainSince != 0 {
		gap = max(gap, min((now-p.vainSince)/2, longestProbeGap))
	}
	p.next = now + gap
	return true
}

// earn follows a call that the node has served late.
func (p *probeRation) earn() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.earned = min(p.earned+1, mostEarned)
}

func (p *probeRation) observe(now time.Duration, helped bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if helped {
		p.vainSince, p.next = 0, now
	} else if p.vainSince == 0 {
		p.vainSince = now
	}
}

func (r *Router) isClient() bool { return r.cfg.FewNodes > 0 }

// rationsProbes is false for the nodes of a small cluster, which are too few to fill a network.
func (r *Router) rationsProbes() bool { return r.isClient() || r.dir.NodeCount() > largeCluster }

// tryRationed is tryInWindow for a probe. If that may not ask the node yet, it goes on to the other replicas, which know the leader too.
func (c *call) tryRationed(s *search, node uint32, timeout time.Duration, outdated func() bool) *pb.Response {
	r, l, now := c.r, c.r.link(node), c.r.rt.Mono()
	if len(s.tried) == 0 {
		if s.free = now >= s.nextFree; s.free {
			s.nextFree = now + max(firstFreeGap, 3*(now-s.probe.began))
		}
	}
	// A try for a node that is lost is often refused without a packet. But a swamped node passes for lost too.
	late, costless := l.late.proven(), r.lostFor(node) > 0 && l.probes.unsent.Load()
	if !costless && (!l.probes.take(now, late) && (!s.free || late > 0 && !s.probe.forTime) || (!s.free || !s.probe.forTime) && !r.mayAsk(&r.links.distress.probes)) {
		s.tried, s.spared = append(s.tried, node), true
		return nil
	}
	var resp *pb.Response
	known := c.seg.Leader()
	if r.hasManyNodes() {
		resp = c.tryInWindow(s, node, timeout, outdated)
	} else {
		c.sent = now
		resp = c.tryInTurn(node, timeout, outdated)
		c.noteLateness(s, node, resp, r.rt.Mono())
	}
	if resp != nil {
		l.probes.unsent.Store(resp.Clock == 0 && resp.Error.GetCode() == pb.Code_UNREACHABLE)
	}
	if resp.GetClock() != 0 {
		if took := r.rt.Mono() - c.sent; took < probeKept && !resp.Kept && r.congestion.isQueued(took) {
			s.queued = max(s.queued, took)
		}
		routes := resp.Error.GetRoutes()
		helped := resp.Error == nil || len(routes) > 0 && routes[0].GetLeader() != 0 && routes[0].GetLeader() != known
		if r.dir.NodeCount() > largeCluster || resp.Error == nil && !r.hasManyNodes() { // whose calls are not timed, and earn nothing
			l.probes.observe(r.rt.Mono(), helped)
		}
	}
	return resp
}
