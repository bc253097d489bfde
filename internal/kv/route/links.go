package route

import (
	"context"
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
	// passesPerGreeting is how many calls are passed on for each node that is greeted.
	passesPerGreeting = 8
	// maxPasses is how many nodes may fail to pass a call on before it is sent directly.
	maxPasses = 2
	// greetEvery spaces a client's greetings. The next also waits for the answer to the last, for up to greetWait,
	// so clients slow down together when handshakes are short of CPU.
	greetEvery, greetWait = 10 * time.Millisecond, 100 * time.Millisecond
	// That wait is shorter for each greetBacklog nodes that are queued. One at a time, a busy client that is far from 300 nodes
	// would have its calls passed on for half a minute, and each such call takes three times the nodes' packets.
	greetBacklog = 4
	// A node is also greeted if a call that is passed on to it has had no answer for passPatience, but only one each suspectEvery.
	passPatience, suspectEvery = 100 * time.Millisecond, time.Second
	// homeWait is how long a new client waits for the node that it has picked to answer its lookups.
	homeWait = 500 * time.Millisecond
	// A call is passed on only if it writes at most so many bytes, or reads at most so many keys.
	passedBytes, passedKeys = 16 << 10, 256
)

// link is what a router knows of its way to one node. Its time is that of Router.heard, so it costs no reading of the clock.
type link struct {
	throttle
	// answered is about when the node last answered directly.
	answered atomic.Int64
	// quickest is the shortest time in which the node has answered.
	quickest shortest
	// queued is set while the node waits to be greeted.
	queued atomic.Bool
}

// links has a link for each node that has been sent a user's request.
type links struct {
	byNode sync.Map
	// passed counts the calls that have been passed on.
	passed atomic.Int64
	// connected has some of the nodes that have lately answered, and zeros.
	connected [8]atomic.Uint32
	// nextSuspect is on the monotonic clock.
	nextSuspect atomic.Int64
	// settled is set once the router has left its seed.
	settled atomic.Bool

	mu sync.Mutex
	// queue has the nodes to greet. A task works on it unless it is empty.
	queue []uint32
}

func (r *Router) link(node uint32) *link {
	l, found := r.links.byNode.Load(node)
	if !found {
		fresh := new(link)
		fresh.init(r.rt, inFlightAge)
		l, _ = r.links.byNode.LoadOrStore(node, fresh)
	}
	return l.(*link)
}

// passer returns the node that is to pass the call's next try on to another, or zero if the try should be sent as usual.
func (c *call) passer(node uint32, l *link) (via target) {
	r, answered := c.r, l.answered.Load()
	if answered != 0 && time.Duration(r.heard.Load()-answered) < linkLife || !r.hasManyNodes() || c.passes >= maxPasses || !c.isSmall() || r.hasDetour(node) {
		return target{}
	}
	for via = range r.connectedNodes() {
		break
	}
	// A client that has yet to settle may be a command that makes one call. Any other would dial for each of its calls.
	if favourite := r.favourite.Load(); via == (target{}) && favourite != nil && r.links.settled.Load() {
		via = *favourite
	}
	if via == (target{}) || r.addressOf(via) == r.dir.Address(node) {
		return target{}
	}
	if r.links.passed.Add(1)%passesPerGreeting == 0 && !l.queued.Swap(true) {
		r.greetSoon(node)
	}
	return via
}

// connectedNodes yields some of the nodes that have lately answered, from one at random.
func (r *Router) connectedNodes() iter.Seq[target] {
	return func(yield func(target) bool) {
		connected, first := &r.links.connected, r.rt.Uint64()
		for i := range uint64(len(connected)) {
			if node := connected[(first+i)%uint64(len(connected))].Load(); node != 0 && !yield(target{node: node}) {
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
	slot := &r.links.connected[node%uint32(len(r.links.connected))]
	if now := r.heard.Load(); l.answered.Load() == 0 || time.Duration(now-l.answered.Load()) > time.Second || slot.Load() == 0 {
		l.answered.Store(now)
		slot.Store(node)
	}
}

// awaitPassed is await for a try that another node passes on. If its node has died, the router must find that out for itself,
// which takes as long as it takes the other node. So it starts early.
func (c *call) awaitPassed(node uint32, answer sched.Signal) bool {
	if answer.Wait(c.ctx, passPatience) {
		return true
	}
	r := c.r
	if now, next := r.rt.Mono(), r.links.nextSuspect.Load(); int64(now) >= next && r.links.nextSuspect.CompareAndSwap(next, int64(now+suspectEvery)) {
		r.greet(node, 0)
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
	r.links.connected[node%uint32(len(r.links.connected))].CompareAndSwap(node, 0)
}

func (r *Router) greetSoon(node uint32) {
	ls := &r.links
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if ls.queue = append(ls.queue, node); len(ls.queue) > 1 {
		return
	}
	r.rt.Go(func() {
		for queued := 1; queued > 0; {
			began := r.rt.Mono()
			r.greet(node, greetWait/time.Duration(1+queued/greetBacklog))
			sched.Sleep(context.Background(), r.rt, began+greetEvery-r.rt.Mono())
			ls.mu.Lock()
			if ls.queue, queued = ls.queue[1:], len(ls.queue)-1; queued > 0 {
				node = ls.queue[0]
			}
			ls.mu.Unlock()
		}
	})
}

// greet opens a connection to a node, and waits a little for it. The first node to answer takes the seed's place as the favourite.
func (r *Router) greet(node uint32, wait time.Duration) {
	l, ended := r.link(node), r.rt.NewSignal()
	r.rt.Go(func() {
		if r.Direct(context.Background(), node, &pb.Request{Op: &pb.Request_Hello{Hello: &pb.Hello{}}}, pathTimeout).Error == nil {
			r.noteAnswer(node, l)
			if seed := r.favourite.Load(); seed != nil && seed.node == 0 {
				r.favourite.CompareAndSwap(seed, &target{node: node})
			}
		}
		l.queued.Store(false)
		ended.Notify()
	})
	ended.Wait(context.Background(), wait)
}

// mustSettle reports whether the router still asks a seed, in a cluster that has many more nodes to ask.
func (r *Router) mustSettle() bool {
	return !r.links.settled.Load() && r.hasManyNodes()
}

// settle picks any node to answer lookups. Every client has the same few seeds, which cannot send them all every route.
func (r *Router) settle() {
	r.links.settled.Store(true)
	if some := r.shuffled(false); len(some) > 0 && some[0].node != 0 {
		r.greet(some[0].node, homeWait)
	}
}
