package route

import (
	"iter"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// A connection costs each end as much as a dozen calls, and a deploy starts thousands of clients that each need hundreds.
// If they all dialled at once, their handshakes would take every core from the calls that wait for them. So a client's small
// calls are at first passed on by a node that it already has a connection to, as a relay does for one that is out of reach
// (relay.go), with the same guarantees. Now and then it greets the node that such a call is for, and from then on sends to
// it directly. The nodes that it needs most are thus soon connected, and its handshakes cost about as much as the passing on.

const (
	// linkLife is how long after a node's last answer its connection is counted on. The transport keeps an idle one for longer.
	linkLife = time.Minute
	// A client earns a greeting with every callsPerGreeting calls, and saves up to savedGreetings. Direct calls count too,
	// or it would slow down as it got connected, and be longest in reaching the last few nodes.
	callsPerGreeting, savedGreetings = 8, 256
	// maxPasses is how many nodes may fail to pass a call on before it is sent directly.
	maxPasses = 2
	// A node is also greeted if a call that is passed on to it has had no answer for passPatience, but only one each suspectEvery.
	passPatience, suspectEvery = 100 * time.Millisecond, time.Second
	// Nodes fall into passGroups groups by their ids, and a call is passed on within its node's group if it can be. Otherwise
	// every node would have to connect to every other, and send each such call in a packet of its own.
	passGroups = 16
	// A call is passed on only if it writes at most so many bytes, or reads at most so many keys.
	passedBytes, passedKeys = 16 << 10, 256
)

// link is what a router knows of its way to one node. Its time is that of Router.heard, so it costs no reading of the clock.
type link struct {
	throttle
	// answered is about when the node last answered directly.
	answered atomic.Int64
}

// links has a link for each node that has been sent a user's request.
type links struct {
	byNode sync.Map
	// earned counts the calls that have not been spent on a greeting.
	earned atomic.Int64
	// connected has a node of each group that has lately answered, or 0.
	connected [passGroups]atomic.Uint32
	// nextSuspect is on the monotonic clock.
	nextSuspect atomic.Int64
	// settled is set once the router has left its seed.
	settled atomic.Bool
	greeter greeter
}

func (r *Router) link(node uint32) *link {
	l, found := r.links.byNode.Load(node)
	if !found {
		fresh := new(link)
		fresh.init(r.rt)
		l, _ = r.links.byNode.LoadOrStore(node, fresh)
	}
	return l.(*link)
}

// earn counts a call. Once a client is connected it writes nothing, so that calls share no cache line.
func (ls *links) earn() {
	if ls.earned.Load() < callsPerGreeting*savedGreetings {
		ls.earned.Add(1)
	}
}

// passer returns the node that is to pass the call's next try on to another, or zero if the try should be sent as usual.
func (c *call) passer(node uint32, l *link) (via target) {
	r, answered := c.r, l.answered.Load()
	r.links.earn()
	if answered != 0 && time.Duration(r.heard.Load()-answered) < linkLife || !r.hasManyNodes() || c.passes >= maxPasses || !c.isSmall() || r.hasDetour(node) {
		return target{}
	}
	for via = range r.connectedNodes(uint64(node)) {
		break
	}
	// A client that has yet to settle may be a command that makes one call. Any other would dial for each of its calls.
	if favourite := r.favourite.Load(); via == (target{}) && favourite != nil && r.links.settled.Load() {
		via = *favourite
	}
	if via == (target{}) || r.addressOf(via) == r.dir.Address(node) {
		return target{}
	}
	if r.links.earned.Load() >= callsPerGreeting && r.greetSoon(node) {
		r.links.earned.Add(-callsPerGreeting)
	}
	return via
}

// connectedNodes yields some of the nodes that have lately answered, from the group of the node first.
func (r *Router) connectedNodes(first uint64) iter.Seq[target] {
	return func(yield func(target) bool) {
		for i := range uint64(passGroups) {
			if node := r.links.connected[(first+i)%passGroups].Load(); node != 0 && !yield(target{node: node}) {
				return
			}
		}
	}
}

func (r *Router) hasManyNodes() bool {
	return r.cfg.FewNodes > 0 && len(*r.dir.nodes.Load()) > r.cfg.FewNodes
}

func (c *call) isSmall() bool {
	if page := c.req.GetPage(); page != nil {
		return page.Limit > 0 && page.Limit <= passedKeys
	}
	return c.size <= passedBytes && len(c.req.GetGet().GetKeys()) <= passedKeys
}

// noteAnswer records that a node has answered directly. Most calls write nothing, so that they share no cache line.
func (r *Router) noteAnswer(node uint32, l *link) {
	slot := &r.links.connected[node%passGroups]
	if now := r.heard.Load(); l.answered.Load() == 0 || time.Duration(now-l.answered.Load()) > time.Second || slot.Load() == 0 {
		l.answered.Store(now)
		slot.Store(node)
	}
}

// awaitPassed is await for a try that another node passes on. If its node has died, the router must find that out for itself,
// which takes as long as it takes the other node. So it starts early.
func (c *call) awaitPassed(node uint32, answer sched.Signal) bool {
	r := c.r
	if answer.Wait(c.ctx, passPatience) {
		return true
	}
	if now, next := r.rt.Mono(), r.links.nextSuspect.Load(); int64(now) >= next && r.links.nextSuspect.CompareAndSwap(next, int64(now+suspectEvery)) {
		r.greetNow(node, 0)
	}
	return answer.Wait(c.ctx, sched.Forever)
}

// passingFailed follows a try that was to be passed on, and may not have reached its node.
func (c *call) passingFailed(via target, resp *pb.Response) {
	if c.sameNode, c.passes = true, c.passes+1; resp.Clock != 0 { // via has answered, so it is no use to ask another
		c.passes = maxPasses
	} else {
		c.r.forget(via.node)
	}
}

// forget has no more calls passed on by a node, until it answers again.
func (r *Router) forget(node uint32) {
	r.links.connected[node%passGroups].CompareAndSwap(node, 0)
}
