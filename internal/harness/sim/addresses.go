package sim

func init() {
	faults = append(faults, []fault{
		{2, "addresses swapped", func(c *cluster, m *machine) func() {
			if other := pick(c.world, c.machines...); other != m {
				return c.swapAddresses(m, other)
			}
			return nil
		}},
		{1, "address reused by a new node", func(c *cluster, m *machine) func() {
			if len(c.machines) >= max(c.nodes+1, 5) {
				return nil
			}
			return c.swapAddresses(m, c.addMachine())
		}},
	}...)
}

// swapAddresses crashes two machines, and starts the second at the first's address. Its undo starts the first at the second's.
func (c *cluster) swapAddresses(first, second *machine) (undo func()) {
	c.crash(first)
	c.crash(second)
	c.logf("sim", "%s and %s swap addresses", first.address, second.address)
	first.address, second.address = second.address, first.address
	c.start(second)
	return func() { c.start(first) }
}
