package route

import (
	"context"
	"iter"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

const (
	// roundNodes is how many nodes, besides the seeds, a call tries before it pauses.
	roundNodes = 8
	nodePause  = 100 * time.Millisecond
)

// Any sends a request that every node serves, trying others until one does or ctx ends.
// The request must be idempotent, or one that leaves a receipt.
func (r *Router) Any(ctx context.Context, req *pb.Request) (*pb.Response, error) {
	var c call
	c.init(ctx, r, req)
	defer c.end()
	if c.needsReceipt() {
		// The first unanswered try fixes the call's start, so a clock that has been idle must catch up before it.
		c.bound()
		if _, err := r.Any(c.ctx, &pb.Request{Op: &pb.Request_Lookup{Lookup: &pb.Lookup{}}}); err != nil {
			return nil, err
		}
	}
	c.findPlanner()
	for c.timeLeft() > 0 {
		if resp, err := c.round(false); resp != nil || err != nil {
			// A client that has named no key has made no lookup. It needs the nodes' addresses in case its gateway dies.
			if c.metGateway && req.GetLookup() == nil && len(*r.dir.nodes.Load()) == 0 {
				r.lookup(c.ctx, &pb.Lookup{}, false)
			}
			return resp, err
		}
		c.bound()
		c.backOff(nodePause)
	}
	return nil, c.expire("the cluster")
}

// MoveOn has Any's next request start at any node, since the last to answer may be cut off from the others.
func (r *Router) MoveOn() { r.favourite.Store(nil) }

// round tries a few nodes once each, and returns nothing if none of them gave an answer.
func (c *call) round(anyone bool) (*pb.Response, error) {
	if c.r.seeds.expanded.Load() == nil && c.r.cfg.Self == 0 {
		c.r.expandSeeds(c.ctx)
	}
	if c.r.dir.Cluster() == 0 {
		if err := c.identify(); err != nil || c.r.dir.Cluster() == 0 {
			return nil, err
		}
	}
	local := c.req.GetLookup() != nil || c.req.GetInstant() != nil
	for to := range c.r.candidates(c.job.planner(), local, anyone) {
		timeout := c.timeLeft()
		if timeout == 0 {
			break
		}
		resp := c.try(to, timeout)
		// Whichever node of the cluster has that address now can say where the others have gone.
		if to.node != 0 && c.req.GetLookup() != nil && resp.Error.GetCode() == pb.Code_WRONG_NODE {
			to = target{address: c.r.dir.Address(to.node)}
			resp = c.try(to, max(c.timeLeft(), time.Millisecond))
		}
		// A node refuses the first date that it ever sees. Going on to others would make that a run of refusals, which ends the call.
		if resp.Error.GetCode() == pb.Code_STALE {
			resp = c.try(to, max(c.timeLeft(), time.Millisecond))
		}
		c.metGateway = resp.Gateway
		if c.job.note(to, resp); resp.Error == nil {
			if !anyone && (to.node == 0 || to.node != c.r.cfg.Self) {
				c.favour(to)
			}
			return resp, nil
		}
		if misaddressed(resp.Error) || resp.Error.Code == pb.Code_INTERRUPTED {
			c.r.expandSoon()
		}
		c.r.leaveIfEmpty(to.address, resp)
		// A favourite that is cut off from the other nodes would use up the time of every later call too.
		if f := c.r.favourite.Load(); f != nil && *f == to && (resp.Error.Code == pb.Code_UNAVAILABLE || resp.Error.Code == pb.Code_INTERRUPTED) {
			if c.r.favourite.CompareAndSwap(f, nil); resp.Error.Code == pb.Code_UNAVAILABLE {
				c.r.fallen.Store(f)
			}
		}
		switch c.judge(to, resp.Error) {
		case stop:
			return nil, c.fail(resp.Error)
		case later:
			c.backOff(maxPause)
		case elsewhere, again:
		}
		// A node that has left the cluster refuses everything but a survey, which names the others.
		if survey := c.req.GetLookup() != nil && c.req.GetLookup().Span == nil; !survey && resp.Error.Code == pb.Code_WRONG_NODE {
			c.r.surveySoon()
		}
		// The node that answered slowly was most likely waiting for a range. Each other node would too.
		if resp.Error.Code == pb.Code_UNAVAILABLE {
			c.backOff(nodePause)
		}
	}
	return nil, nil
}

// favour makes a node that has answered the favourite, unless it has failed as that and has since answered only lookups.
func (c *call) favour(to target) {
	if f := c.r.fallen.Load(); f != nil && *f == to {
		if c.req.GetLookup() != nil {
			return
		}
		c.r.fallen.CompareAndSwap(f, nil)
	}
	c.r.favourite.Store(&to)
}

// candidates yields the targets of one round. With anyone set it starts with other nodes at random,
// for a second opinion; otherwise with this node if local is set, and then with any planner and the favourite.
func (r *Router) candidates(planner *target, local, anyone bool) iter.Seq[target] {
	return func(yield func(target) bool) {
		var tried []target
		offer := func(to target) bool {
			if slices.Contains(tried, to) {
				return true
			}
			tried = append(tried, to)
			return yield(to)
		}
		if !anyone {
			if local && r.cfg.Local != nil && r.cfg.Self != 0 && !offer(target{node: r.cfg.Self}) {
				return
			}
			if planner != nil && !offer(*planner) {
				return
			}
			if favourite := r.favourite.Load(); favourite != nil && !offer(*favourite) {
				return
			}
		}
		for _, to := range r.shuffled(anyone) {
			if !offer(to) {
				return
			}
		}
	}
}

// hasLeft reports whether a target is known to have left the cluster. It may still answer a survey, with what it knew then.
func (r *Router) hasLeft(to target) bool {
	if to.node != 0 {
		n := r.dir.node(to.node)
		return n != nil && n.Gone()
	}
	for _, n := range *r.dir.nodes.Load() {
		if n.Address == to.address && n.Gone() {
			return true
		}
	}
	return false
}

// shuffled returns a few of the known nodes at random, then the seeds that are not among them.
// With others set, this node comes last.
func (r *Router) shuffled(others bool) []target {
	var nodes, seeds, self []target
	for _, n := range r.dir.Nodes() {
		switch {
		case others && n.Id == r.cfg.Self:
			self = append(self, target{node: n.Id})
		case !n.Gone() && !r.isDown(n.Id):
			nodes = append(nodes, target{node: n.Id})
		}
	}
	nodes = r.draw(nodes)
	for _, address := range r.seedAddresses() {
		if !slices.ContainsFunc(nodes, func(to target) bool { return r.dir.Address(to.node) == address }) {
			seeds = append(seeds, target{address: address})
		}
	}
	return slices.Concat(nodes, r.draw(seeds), self)
}

// draw returns up to roundNodes of targets in random order.
func (r *Router) draw(targets []target) []target {
	n := min(len(targets), roundNodes)
	shuffle(r.rt, targets, n)
	return targets[:n]
}

// shuffle puts n of list, chosen at random, at its front.
func shuffle[T any](rt sched.Runtime, list []T, n int) {
	for i := range n {
		j := i + int(rt.Uint64()%uint64(len(list)-i))
		list[i], list[j] = list[j], list[i]
	}
}

// askAll sends n requests at once, and yields their answers as they come, until ctx ends. It does not take up their clocks.
func (r *Router) askAll(ctx context.Context, n int, request func(i int) (address string, req *pb.Request)) iter.Seq2[int, *pb.Response] {
	return func(yield func(int, *pb.Response) bool) {
		answers, arrived := make([]atomic.Pointer[pb.Response], n), r.rt.NewSignal()
		for i := range n {
			address, req := request(i)
			r.cfg.Network.Send(address, req, func(resp *pb.Response) {
				answers[i].Store(resp)
				arrived.Notify()
			})
		}
		for left := n; left > 0 && arrived.Wait(ctx, sched.Forever); {
			for i := range answers {
				if resp := answers[i].Swap(nil); resp != nil {
					if left--; !yield(i, resp) {
						return
					}
				}
			}
		}
	}
}

// Node sends a request to one node, once, and again only if that shows that it needs another path or a newer date.
// Its error may be UNREACHABLE or INTERRUPTED.
func (r *Router) Node(ctx context.Context, id uint32, req *pb.Request) (*pb.Response, error) {
	if id != r.cfg.Self && r.dir.node(id) == nil {
		if _, _, err := r.Survey(ctx); err != nil {
			return nil, err
		}
	}
	resp, err := r.once(ctx, target{node: id}, req)
	if err != nil && misaddressed(pb.AsError(err)) {
		r.surveySoon()
	}
	return resp, err
}

// Address is Node for whichever node is at an address.
func (r *Router) Address(ctx context.Context, address string, req *pb.Request) (*pb.Response, error) {
	return r.once(ctx, target{address: address}, req)
}

func (r *Router) once(ctx context.Context, to target, req *pb.Request) (*pb.Response, error) {
	var c call
	c.init(ctx, r, req)
	defer c.end()
	c.timeouts = maxDoublings
	timeout := c.timeLeft()
	if timeout == 0 {
		return nil, c.expire(to.String())
	}
	l := r.link(to.node)
	detoured := l.via.Load() != nil
	resp := c.try(to, timeout)
	if lostTouch(resp, false) && to.node != 0 && req.GetSnapshotChunk() == nil {
		if l.seek(segment{}, target{}); misaddressed(resp.Error) || !c.hasEffect() {
			c.bound()
			l.replaceRelay(c.ctx)
			// If it was the relay that failed, the search may find that the direct path is back.
			if l.awaitRelay(c.ctx) || detoured && l.lostAt.Load() == 0 {
				resp = c.try(to, max(c.timeLeft(), time.Millisecond))
			}
		}
	}
	for range 2 { // a relay may want a newer date, and then the node a newer one still
		if resp.Error.GetCode() == pb.Code_STALE && c.hasEffect() {
			resp = c.try(to, max(c.timeLeft(), time.Millisecond))
		}
	}
	if resp.Error != nil {
		return nil, resp.Error
	}
	return resp, nil
}
