package sim

import (
	"slices"

	"github.com/ebbkv/ebb/internal/harness/sim/disk"
)

func init() {
	faults = append(faults, fault{2, "boot without the volume", func(c *cluster, m *machine) func() {
		// The empty folder becomes a node whose disk is then thrown away, so this is a disk fault.
		if c.forgot || m.id == 0 || slices.Contains(c.leaving, m) {
			return nil
		}
		mount := c.bootWithoutVolume(m)
		c.driver.Sleep(c.world.Between(0, c.settings.RepairAfter))
		return mount
	}})
}

// bootWithoutVolume restarts a machine on an empty folder. Its undo restarts it with its own disk again.
func (c *cluster) bootWithoutVolume(m *machine) (undo func()) {
	c.crash(m)
	volume, id := m.disk, m.id
	m.id = 0
	c.unmounted++
	c.replaceDisk(m, disk.New(logDir))()
	return func() {
		c.crash(m)
		if m.id != 0 {
			c.lost = append(c.lost, m.id)
		}
		c.leaving = slices.DeleteFunc(c.leaving, func(other *machine) bool { return other == m })
		m.disk, m.id = volume, id
		c.unmounted, c.strayed = c.unmounted-1, true
		c.start(m)
	}
}
