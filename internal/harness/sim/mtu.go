package sim

import "time"

// smallMTU passes heartbeats and the smallest requests. The workload's values are tiny, so 1,400 would pass nearly all.
const smallMTU = 300

func init() {
	faults = append(faults, fault{1, "wrong MTU", func(c *cluster, m *machine) func() {
		undo := c.narrow(m, c.others(m), pick(c.world, smallMTU, 1400))
		c.driver.Sleep(c.world.Between(0, 4*time.Second)) // often long enough for the node to stand aside
		return undo
	}})
}

// narrow loses the messages of over limit bytes between a machine and some addresses.
func (c *cluster) narrow(m *machine, addresses []string, limit int) (undo func()) {
	var mends []func()
	for _, other := range addresses {
		mends = append(mends, c.network.Narrow(m.address, other, limit), c.network.Narrow(other, m.address, limit))
	}
	return together(mends...)
}

// loneWrongMTU narrows all of one node's links under traffic, and demands all that a dead node would leave.
func (c *cluster) loneWrongMTU() {
	w := c.world
	clients := c.traffic(w.Now() + 3*time.Second)
	c.driver.Sleep(w.Between(0, time.Second))
	m := c.victim()
	c.counts["fault lone wrong MTU"]++
	c.logf("sim", "fault: %s has a wrong MTU", m.address)
	undo := c.narrow(m, c.others(m), pick(w, smallMTU, 1400))
	clients.Wait()
	c.doWithout(m)
	undo()
}
