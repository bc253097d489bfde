package route

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// A node's neighbours know within a lease that it has gone, and say so in every answer. A router takes that news, which costs
// no message, in place of finding out for itself. It sends the calls for a dead node's ranges to their likely heirs, and looks for
// a relay only if a replica says that it still hears its leader. The news only orders the tries, so if it is wrong it costs a round trip.

// trustFor is how long the word of a node or its follower that it is up outweighs the news. One cut link is in the news for as long as it lasts.
const trustFor = 5 * time.Second

// link is what a router knows of its way to one node. Its times are on the monotonic clock.
type link struct {
	throttle
	pathSearch
	r    *Router
	node uint32
	// lostAt is when the direct path failed, or 0 if it has answered since.
	lostAt atomic.Int64
	// reported says that a neighbour has called the node silent, since it was last known to be up. That was at upAt, or 0 if it has failed since.
	reported atomic.Bool
	upAt     atomic.Int64
}

func (r *Router) link(node uint32) *link {
	l, found := r.links.Load(node)
	if !found {
		fresh := &link{r: r, node: node}
		fresh.init(r.rt)
		l, _ = r.links.LoadOrStore(node, fresh)
	}
	return l.(*link)
}

// isDown reports whether the news says so of a node, and the router knows no better.
func (r *Router) isDown(node uint32) bool {
	l := r.link(node)
	if !l.reported.Load() || l.via.Load() != nil {
		return false
	}
	return l.upAt.Load() == 0 || r.rt.Mono()-time.Duration(l.upAt.Load()) > trustFor
}

// hearNews takes what a response says of other nodes.
func (r *Router) hearNews(t outgoing, resp *pb.Response) {
	for _, node := range resp.Silent {
		if l := r.link(node); node != r.cfg.Self && !l.reported.Load() {
			l.reported.Store(true)
		}
	}
	// A follower that has begun to miss its leader keeps a probe before it refuses it.
	if resp.Error.GetCode() != pb.Code_NOT_LEADER || resp.Kept || len(resp.Error.Routes) == 0 {
		return
	}
	if leader := resp.Error.Routes[0].GetLeader(); leader != 0 && leader != t.to.node && !slices.Contains(resp.Silent, leader) {
		l, witness := r.link(leader), t.to
		if t.via != (target{}) || t.link == nil { // the follower is itself behind a relay, or is this node
			witness = t.via
		}
		if l.isUp(); l.lostAt.Load() != 0 && l.via.Load() == nil {
			l.seek(segment{}, witness)
		}
	}
}

func (l *link) isUp() {
	l.upAt.Store(int64(l.rt.Mono()))
	l.reported.Store(false)
}

// reached records that the node has answered directly.
func (l *link) reached() {
	l.isUp()
	l.lostAt.Store(0)
	l.failures.Store(0)
}

// noteAnswer learns from how a try has ended, which went through via unless that is zero. If it lost touch, it may return what else is known.
func (l *link) noteAnswer(resp *pb.Response, via target, seg segment) (why string) {
	relayed := via != target{}
	if !lostTouch(resp, relayed) {
		if !relayed && resp.Clock != 0 && (l.reported.Load() || l.lostAt.Load() != 0) { // most calls write nothing, so that they share no cache line
			if l.reached(); resp.Error != nil && slices.Contains(resp.Silent, l.node) { // it is cut off from the others
				l.reported.Store(true)
				l.upAt.Store(0)
			}
		}
		return ""
	}
	l.upAt.Store(0)
	if l.lostAt.CompareAndSwap(0, int64(l.rt.Mono())); relayed {
		l.seek(seg, target{})
	}
	switch {
	case l.failures.Load() > 0:
		return "no other node that was asked reaches it"
	case l.reported.Load():
		return "its neighbours do not hear it either"
	}
	return ""
}
