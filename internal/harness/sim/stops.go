package sim

import (
	"context"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/sched"
)

func init() {
	faults = append(faults, []fault{
		{3, "clean restart", (*cluster).stopCleanly},
		{3, "clean restarts beside a dead node", (*cluster).restartBesideTheDead},
		{2, "old disk from a clean stop", (*cluster).rollBackToAStopLater},
		{2, "stop of every node, and some return", (*cluster).stopAllAndStartSome},
		{2, "trust", func(c *cluster, m *machine) func() {
			if !c.trust(m, c.stopped) {
				return nil
			}
			return func() {}
		}},
	}...)
}

// stopCleanly does what SIGTERM does, and then cuts the power. It returns nil unless the machine was running.
func (c *cluster) stopCleanly(m *machine) (start func()) {
	l := m.incarnation
	if l == nil || l.node == nil || l.stopping {
		return nil
	}
	c.logf("sim", "%s stops", m.address)
	l.stopping = true
	closed, n := c.driver.NewSignal(), l.node
	l.booting.Go(func() { // so that a crash meanwhile waits for it
		defer closed.Notify()
		ctx, cancel := l.process.WithTimeout(context.Background(), 3*time.Second)
		defer cancel()
		_ = n.Drain(ctx)                        // it stops either way
		l.process.Sleep(300 * time.Millisecond) // as the server does, for the requests in progress
		l.endpoint.Close()
		l.node = nil
		if err := n.Close(); err != nil {
			c.logf("sim", "closing %s: %v", m.address, err) // the next incarnation must cope, as after a crash
		}
	})
	if closed.Wait(context.Background(), sched.Forever); m.incarnation == l {
		c.counts["clean stops"]++
		c.crash(m)
	}
	return func() { c.start(m) }
}

// restartBesideTheDead crashes a machine, and restarts one or two others cleanly while it is down.
func (c *cluster) restartBesideTheDead(dead *machine) (undo func()) {
	w, undo := c.world, c.powerOff(dead)
	for range 1 + w.Rand.IntN(2) {
		c.driver.Sleep(w.Spread(time.Millisecond, time.Second))
		if start := c.stopCleanly(pick(w, c.machines...)); start != nil {
			c.driver.Sleep(w.Spread(time.Millisecond, 500*time.Millisecond))
			start()
			c.driver.Sleep(w.Between(0, 2*time.Second))
		}
	}
	return undo
}

// rollBackToAStopLater copies a machine's disk while it is stopped, as a careful backup does, so the copy has a
// token. Its undo restarts the machine from the copy, and sometimes stops and starts it again at once.
func (c *cluster) rollBackToAStopLater(m *machine) (undo func()) {
	start := c.stopCleanly(m)
	if start == nil {
		return nil
	}
	restore := c.rollBackLater(m)
	if start(); restore == nil {
		return nil
	}
	c.driver.Sleep(c.world.Between(0, 2*time.Second))
	return func() {
		if restore(); c.world.OneIn(2) {
			c.driver.Sleep(c.world.Spread(10*time.Millisecond, time.Second))
			if start := c.stopCleanly(m); start != nil {
				start()
			}
		}
	}
}

// stopAllAndStartSome stops every machine, each cleanly or not. Some return, and the operator trusts those that it can.
func (c *cluster) stopAllAndStartSome(*machine) (undo func()) {
	w, all, stopping := c.world, slices.Clone(c.machines), sched.NewGroup(c.driver)
	for _, m := range all {
		stopping.Go(func() {
			if w.OneIn(2) || c.stopCleanly(m) == nil {
				c.crash(m)
			}
		})
	}
	stopping.Wait()
	back := some(w, all, max(1, len(all)-1-w.Rand.IntN(2)))
	for _, m := range back {
		c.start(m)
	}
	c.driver.Sleep(2800 * time.Millisecond) // a crashed node waits out its clock bound before it answers
	for _, m := range back {
		c.trust(m, c.stopped)
	}
	c.driver.Sleep(time.Second)
	return func() {
		for _, m := range all {
			c.start(m)
		}
	}
}
