package sim

import "time"

// A node that stays slow for long enough to give up its leaderships. The shorter spells are in faults.go.

func init() {
	faults = append(faults, fault{2, "slow node", func(c *cluster, m *machine) func() {
		undo := pick(c.world, c.slowDisk, c.lossyLinks, c.delayedLinks)(m)
		c.driver.Sleep(4 * time.Second)
		return undo
	}})
}

// slowDisk is a disk of 20 operations a second, on which a sync takes several.
func (c *cluster) slowDisk(m *machine) (undo func()) {
	m.extraSync = c.world.Between(100*time.Millisecond, 450*time.Millisecond)
	return func() { m.extraSync = 0 }
}

func (c *cluster) withholdCPU(m *machine) (undo func()) {
	m.withheld = 900 * time.Millisecond
	return func() { m.withheld = 0 }
}

func (c *cluster) lossyLinks(m *machine) (undo func()) { return c.network.Lossy(m.address, 4) }

func (c *cluster) delayedLinks(m *machine) (undo func()) {
	return c.slowDown(m, c.world.Between(50*time.Millisecond, 200*time.Millisecond))
}
