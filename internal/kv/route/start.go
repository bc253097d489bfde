package route

import (
	"context"
	"sync"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// Starter makes calls to ranges without a task for each. Only a call whose first try fails gets one.
type Starter struct {
	Router *Router
	// Life ends every call that has a task.
	Life context.Context
	// Spawn starts a task, or reports that it is too late for any.
	Spawn func(task func()) bool
}

// Start is Do with a deadline in monotonic time. It never blocks. It calls done once, perhaps inline, and done must not block.
// Nothing waits for a first try, so if Life is cancelled, the caller must call abandon, unless that is nil.
func (s Starter) Start(req *pb.Request, deadline time.Duration, done func(*pb.Response, error)) (abandon func()) {
	r := s.Router
	c, reused := startedCalls.Get().(*startedCall)
	if !reused {
		c = &startedCall{}
		c.answered = c.hear
	}
	c.Starter, c.deadline, c.done = s, deadline, done
	c.pattern.Op, c.other = req.Op, &c.pattern
	c.init(s.Life, r, req)
	c.began = time.Time{} // the deadline takes the place of the router's timeout
	want, err := c.extent()
	seg, timeout := r.dir.find(want.First), min(deadline-r.rt.Mono(), c.tryLimit())
	leader := seg.Leader()
	if err != nil || leader == 0 || !seg.holds(want) || seg.awaitsProbe(leader) || r.isDown(leader) || timeout <= 0 || c.needsTime() || !c.takePlace(leader) {
		c.carryOn(nil)
		return nil
	}
	c.seg = seg
	var refusal *pb.Response
	if c.first, refusal = c.address(target{node: leader}, timeout); refusal != nil {
		c.leavePlace(nil)
		c.carryOn(nil)
		return nil
	}
	if txn, client, sequence, begun := c.txn, c.client, c.sequence, c.begun; txn != nil {
		abandon = func() {
			(&call{r: r, ctx: s.Life, txn: txn, client: client, sequence: sequence, begun: begun}).cancelTry(target{node: leader})
		}
	}
	c.send(c.first, c.answered) // after which c may be another call's
	return abandon
}

// takePlace reports whether the first try may be sent without waiting. A node's own requests are not throttled.
func (c *startedCall) takePlace(node uint32) bool {
	if c.r.cfg.Self != 0 {
		return true
	}
	t := &c.r.link(node).throttle
	if t.waiting.Load() > 0 || t.full() {
		return false
	}
	c.throttle, c.place = t, t.take()
	return true
}

func (c *startedCall) leavePlace(resp *pb.Response) {
	if c.throttle != nil {
		c.throttle.leave(c.place, resp)
	}
}

// startedCall is a call that Start has made. One whose first try succeeds is used again, since a transaction makes several.
type startedCall struct {
	call
	Starter
	deadline time.Duration
	done     func(*pb.Response, error)
	first    outgoing
	throttle *throttle
	place    place
	// pattern is the room for other.
	pattern pb.Request
	// answered is hear, bound once.
	answered func(*pb.Response)
}

var startedCalls sync.Pool

// hear takes the answer to the first try.
func (c *startedCall) hear(resp *pb.Response) {
	if c.leavePlace(resp); resp.Error != nil {
		c.carryOn(resp)
		return
	}
	done, resp := c.done, c.receive(c.first, resp)
	*c = startedCall{answered: c.answered}
	startedCalls.Put(c)
	done(resp, nil)
}

// carryOn makes the other tries in a task. refusal is the answer to the first, if that was sent.
func (c *startedCall) carryOn(refusal *pb.Response) {
	started := c.Spawn(func() {
		rt := c.r.rt
		c.ctx, c.cancel = rt.WithTimeout(c.Life, c.deadline-rt.Mono())
		defer c.end()
		var search search
		if refusal != nil {
			if e := c.receive(c.first, refusal).Error; !c.refused(&search, c.first.to.node, e) {
				c.done(nil, c.fail(e))
				return
			}
		}
		c.done(c.run(&search))
	})
	if !started {
		c.done(nil, pb.Errorf(pb.Code_INTERRUPTED, "the node is stopping"))
	}
}

// LeaderOf returns the node that was last known to lead the range of a key, or 0.
func (r *Router) LeaderOf(key []byte) uint32 { return r.dir.find(key).Leader() }

// LedElsewhere reports whether another node is known to lead the range of a key.
func (r *Router) LedElsewhere(key []byte) bool {
	leader := r.LeaderOf(key)
	return leader != 0 && leader != r.cfg.Self
}
