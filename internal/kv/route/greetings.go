package route

import (
	"context"
	"sync"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

const (
	// A client has one greeting under way, and one more for every nodesPerGreeter nodes. So it needs the time of about that many
	// handshakes to reach a cluster of any size, and clients slow down together when handshakes are short of CPU or of packets.
	nodesPerGreeter = 8
	// homeWait is how long a new client waits for the node that it has picked to answer its lookups.
	homeWait = 500 * time.Millisecond
)

// greeter opens a client's connections in the background.
type greeter struct {
	mu sync.Mutex
	// wanted has each node that is in the queue or is being greeted.
	wanted map[uint32]bool
	queue  []uint32
	tasks  int
}

// greetSoon has a node greeted in its turn, and reports whether it was the first to ask for that.
func (r *Router) greetSoon(node uint32) (first bool) {
	g := &r.links.greeter
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.wanted == nil {
		g.wanted = map[uint32]bool{}
	}
	queued := g.wanted[node]
	switch g.wanted[node] = true; {
	case queued:
	case g.tasks > r.dir.NodeCount()/nodesPerGreeter:
		g.queue = append(g.queue, node)
	default:
		g.tasks++
		r.rt.Go(func() {
			for next := node; next != 0; next = g.after(next) {
				r.greet(next)
			}
		})
	}
	return !queued
}

// after ends a node's greeting, and returns the next for that task, or 0 if the task is to end.
func (g *greeter) after(greeted uint32) (next uint32) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if delete(g.wanted, greeted); len(g.queue) == 0 {
		g.tasks--
		return 0
	}
	next, g.queue = g.queue[0], g.queue[1:]
	return next
}

// greetNow greets a node out of turn, and waits a little for it.
func (r *Router) greetNow(node uint32, wait time.Duration) {
	ended := r.rt.NewSignal()
	r.rt.Go(func() {
		r.greet(node)
		ended.Notify()
	})
	ended.Wait(context.Background(), wait)
}

// greet opens a connection to a node. The first node to answer takes the seed's place as the favourite.
func (r *Router) greet(node uint32) {
	if r.Direct(context.Background(), node, &pb.Request{Op: &pb.Request_Hello{Hello: &pb.Hello{}}}, pathTimeout).Error != nil {
		return
	}
	r.noteAnswer(node, r.link(node))
	if seed := r.favourite.Load(); seed != nil && seed.node == 0 {
		r.favourite.CompareAndSwap(seed, &target{node: node})
	}
}

// settle picks any node to answer lookups. Every client has the same few seeds, which cannot send them all every route.
func (r *Router) settle() {
	r.links.settled.Store(true)
	if some := r.shuffled(false); len(some) > 0 && some[0].node != 0 {
		r.greetNow(some[0].node, homeWait)
	}
}
