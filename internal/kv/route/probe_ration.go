package route

import (
	"sync"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// A large cluster has thousands of clients. If each polled a range's replicas forty times a second, one range without a leader
// would fill their networks, and their other ranges would lose theirs. So a node whose answers name no leader is asked less and less
// often, by all of a router's probes together. The first answer that names one ends that. A node that answers only late is spared in the
// same way, in smaller clusters too.

// A node is left alone for half as long as it has been of no help, up to longestProbeGap. All is forgotten after three of those.
const longestProbeGap = time.Second

// A probe's first round is free, except at nodes that answer late. So is one after firstFreeGap, and ever fewer after that.
// Otherwise the probes of ranges that stay down would leave no turn for that of a range which has a leader.
const firstFreeGap = 600 * time.Millisecond

// probeRation spaces the probes of one node. Its times are on the monotonic clock.
type probeRation struct {
	mu sync.Mutex
	// vainSince is when a run of answers without a leader began, or 0. next is when the node may be asked again.
	vainSince, next time.Duration
}

// take reports whether a probe may ask the node, whose answers have been late for so long.
func (p *probeRation) take(now, late time.Duration) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now < p.next && (late > 0 || p.vainSince != 0) {
		return false
	}
	if now-p.next > 3*longestProbeGap {
		p.vainSince = 0
	}
	if p.vainSince != 0 {
		late = max(late, now-p.vainSince)
	}
	p.next = now + min(late/2, longestProbeGap)
	return true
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

// tryRationed is tryInWindow for a probe. If that may not ask the node yet, it goes on to the other replicas, which know the leader too.
func (c *call) tryRationed(s *search, node uint32, timeout time.Duration, outdated func() bool) *pb.Response {
	r, l, now := c.r, c.r.link(node), c.r.rt.Mono()
	if len(s.tried) == 0 {
		if s.free = now >= s.nextFree; s.free {
			s.nextFree = now + max(firstFreeGap, 3*(now-s.probe.began))
		}
	}
	// A try for a node that is lost is refused without a packet.
	late := l.late.lasted(now)
	if r.lostFor(node) == 0 && !l.probes.take(now, late) && (!s.free || late > 0 && !s.probe.forTime) {
		s.tried, s.spared = append(s.tried, node), true
		return nil
	}
	known := c.seg.Leader()
	resp := c.tryInWindow(s, node, timeout, outdated)
	if resp.GetClock() != 0 && r.dir.NodeCount() > largeCluster {
		routes := resp.Error.GetRoutes()
		l.probes.observe(r.rt.Mono(), resp.Error == nil || len(routes) > 0 && routes[0].GetLeader() != 0 && routes[0].GetLeader() != known)
	}
	return resp
}
