package sim

import (
	"slices"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// The simulated operator gives a node its trust only when what that attests is true. Left to itself it does so
// only beside nodes that will never return, so every other outage has to end without it.

// attendEvery is how often the operator looks at a cluster that has lost a node.
const attendEvery = 2 * time.Second

// attend lasts for the whole run.
func (c *cluster) attend() {
	for {
		c.driver.Sleep(attendEvery)
		if c.strayed && c.unmounted == 0 {
			c.giveUpStrays()
		}
		for _, m := range c.machines {
			if c.forgot || len(c.lost) > 0 {
				c.trust(m, c.goneForGood)
			}
		}
		if c.forgot || len(c.lost) > 0 {
			c.replaceKeepers(c.goneForGood)
		}
	}
}

// giveUpStrays declares the nodes lost that joined and were thrown away before they had said a word.
func (c *cluster) giveUpStrays() {
	ctx, cancel := c.admin.context()
	defer cancel()
	nodes, _ := c.admin.client.Nodes(ctx)
	var running []uint32
	for _, m := range c.machines {
		running = append(running, m.registered().GetId())
	}
	if slices.Contains(running, 0) || c.unmounted > 0 {
		return
	}
	for _, n := range nodes {
		if n.State != client.Lost && n.State != client.Removed && !slices.Contains(running, n.ID) && !slices.Contains(c.lost, n.ID) {
			_ = c.setState(n.ID, client.Lost) // or the next time
		}
	}
}

// trust vouches for a machine's node, and reports whether it has. The node must be waiting, its disk must be
// its latest, and every neighbour that it cannot reach must satisfy stopped.
func (c *cluster) trust(m *machine, stopped func(node uint32) bool) bool {
	l := m.incarnation
	if l == nil || c.hasOldDisk(m) {
		return false
	}
	w := c.waiting(m)
	if m.incarnation != l || c.hasOldDisk(m) || len(w.GetUnreachable()) == 0 && !w.GetSole() || slices.ContainsFunc(w.Unreachable, func(node uint32) bool { return !stopped(node) }) {
		return false
	}
	resp := c.admin.ask(m, &pb.Request{Op: &pb.Request_Trust{Trust: &pb.Trust{Incarnation: w.Incarnation, Stopped: w.Unreachable}}})
	c.logf("sim", "the operator trusts %s, beside %v: %v", m.address, w.Unreachable, resp.Error)
	if resp.Error == nil {
		c.counts["nodes trusted"]++
	}
	return resp.Error == nil
}

// replaceKeepers is `ebb timekeepers replace`, and reports whether it has succeeded. Too few timekeepers must be up,
// no disk may be an old one, and every node that is down must satisfy stopped.
func (c *cluster) replaceKeepers(stopped func(node uint32) bool) bool {
	ctx, cancel := c.admin.context()
	defer cancel()
	status, err := c.admin.client.Status(ctx)
	if err != nil || !slices.ContainsFunc(status.Problems, func(p client.Problem) bool { return p.Kind == "timekeepers_unavailable" }) {
		return false
	}
	var off []uint32
	for _, n := range status.Nodes {
		if !n.Live && n.State != client.Lost && n.State != client.Removed {
			off = append(off, n.ID)
		}
	}
	if slices.ContainsFunc(c.machines, c.hasOldDisk) || slices.ContainsFunc(off, func(node uint32) bool { return !stopped(node) }) {
		return false
	}
	ctx, cancel = c.admin.context()
	defer cancel()
	err = c.admin.client.ReplaceTimekeepers(ctx, off)
	if c.logf("sim", "the operator replaces the timekeepers, without %v: %v", off, err); err == nil {
		c.counts["timekeepers replaced by the operator"]++
	}
	return err == nil
}

// hasOldDisk reports whether a machine has gone back to an earlier state since the cluster last settled.
func (c *cluster) hasOldDisk(m *machine) bool { return c.forgot && c.restored == m }

// waiting asks a machine what its replicas wait for. It returns nil if none does, or there is no answer.
func (c *cluster) waiting(m *machine) *pb.Waiting {
	resp := c.admin.ask(m, &pb.Request{Op: &pb.Request_GetNodeStatus{GetNodeStatus: &pb.GetNodeStatus{}}})
	return resp.GetNodeStatus().GetStore().GetWaiting()
}

// goneForGood reports whether a node's disk has been thrown away, or the node knows that it has been removed.
func (c *cluster) goneForGood(node uint32) bool {
	nowhere := c.unmounted == 0 && !slices.ContainsFunc(c.machines, func(m *machine) bool { return m.mayBe(node) })
	return nowhere || slices.Contains(c.lost, node) || slices.ContainsFunc(c.leaving, func(m *machine) bool { return m.id == node && m.registered().Gone() })
}

// stopped reports whether a node is gone or runs on no machine.
func (c *cluster) stopped(node uint32) bool {
	return c.goneForGood(node) || !slices.ContainsFunc(c.machines, func(m *machine) bool { return m.id == node && m.incarnation != nil })
}

// mayBe reports whether a machine has a node's disk. A copy from before the node joined does not count.
func (m *machine) mayBe(node uint32) bool {
	self := m.registered()
	return m.id == node && (self == nil || self.Id == node)
}

// registered returns what a machine's process says of itself, as its log would show, or nil if it is not running.
func (m *machine) registered() (self *pb.Node) {
	if m.incarnation != nil && m.incarnation.node != nil {
		m.incarnation.node.Handle(&pb.Request{Op: &pb.Request_Hello{Hello: &pb.Hello{}}}, func(r *pb.Response) { self = r.GetHello().GetNode() })
	}
	return self
}
