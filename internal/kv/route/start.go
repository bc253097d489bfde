package route

import (
	"context"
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

// Start is Do for a node's request that no throttle applies to, with a deadline in monotonic time.
// It never blocks. It calls done once, perhaps inline, and done must not block.
func (s Starter) Start(req *pb.Request, deadline time.Duration, done func(*pb.Response, error)) {
	r, c := s.Router, &call{}
	c.init(s.Life, r, req)
	// carryOn makes the other tries, after a first one if that was sent.
	carryOn := func(first *outgoing, resp *pb.Response) {
		started := s.Spawn(func() {
			c.ctx, c.cancel = r.rt.WithTimeout(s.Life, deadline-r.rt.Mono())
			defer c.end()
			var search search
			if first != nil {
				if e := c.receive(*first, resp).Error; !c.refused(&search, first.to.node, e) {
					done(nil, c.fail(e))
					return
				}
			}
			done(c.run(&search))
		})
		if !started {
			done(nil, pb.Errorf(pb.Code_INTERRUPTED, "the node is stopping"))
		}
	}

	want, err := c.extent()
	seg, timeout := r.dir.find(want.First), min(deadline-r.rt.Mono(), c.tryLimit())
	leader := seg.Leader()
	if err != nil || leader == 0 || !seg.holds(want) || seg.probe() != nil || timeout <= 0 {
		carryOn(nil, nil)
		return
	}
	c.seg = seg
	try, refusal := c.address(target{node: leader}, timeout)
	if refusal != nil {
		carryOn(nil, nil)
		return
	}
	c.send(try, func(resp *pb.Response) {
		if resp.Error != nil {
			carryOn(&try, resp)
			return
		}
		done(c.receive(try, resp), nil)
	})
}

// LedElsewhere reports whether another node is known to lead the range of a key.
func (r *Router) LedElsewhere(key []byte) bool {
	leader := r.dir.find(key).Leader()
	return leader != 0 && leader != r.cfg.Self
}
