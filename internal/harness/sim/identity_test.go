package sim

import (
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

// One disk is old. The only other holder of a write is down, and the third replica comes back at its address.
func TestOldDiskWhileAddressesAreSwapped(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		r := c.replicasOf("a")
		mend, restore := c.isolate(r[2]), c.rollBackLater(r[1])
		c.write("a")
		start := c.swapAddresses(r[0], r[2])
		mend()
		restore()
		c.driver.Sleep(10 * time.Second)
		c.require("a read", &c.admin.get(0, "a").Call, check.Failed)
		start()
		c.succeed(10*time.Second, "a read", func() *check.Call { return &c.admin.get(0, "a").Call })
	})
}

// Two of a range's machines boot with their volumes unmounted, and later with them mounted again.
func TestTwoBootsWithoutTheirVolumes(t *testing.T) {
	s := calm(7)
	s.splitKeys = []string{"b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l", "m"}
	play(t, s, func(c *cluster) {
		c.driver.Sleep(5 * time.Second)
		c.write("a")
		two := c.replicasOf("a")[:2]
		mount := c.onAll(two, c.bootWithoutVolume)
		c.driver.Sleep(30 * time.Second)
		if two[0].id == 0 && two[1].id == 0 {
			c.fail("scenario", "neither empty folder was given a replica")
		}
		mount()
		c.within(10*time.Second, "a write to every range", c.admin.writeEverywhere)
	})
}

// No node restarts. One follower misses a split, and gets both halves by snapshot after the other has died.
func TestFollowerThatMissedASplitBesideADeadNode(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		r := c.replicasOf("a")
		mend := c.missSplit(r[2])
		c.crash(r[1])
		mend()
		c.succeed(20*time.Second, "a write to both halves", func() *check.Call { return &c.admin.put("", "a", "d").Call })
	})
}

// missSplit cuts a machine off while the first range splits at "c", and until the split has left the log.
func (c *cluster) missSplit(m *machine) (mend func()) {
	c.withoutBacklogs()
	mend = c.isolate(m)
	c.eventually("a split", func() error { return c.admin.split("c") })
	for range 200 {
		c.admin.putBytes("a", 800)
		c.driver.Sleep(20 * time.Millisecond)
	}
	c.write("d")
	return mend
}

// A copy of a machine's disk is started elsewhere while the machine is paused, and helps to commit a write.
// When the original wakes, it is an old disk that has never restarted.
func TestCopyRunsWhileTheOriginalIsPaused(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		r := c.replicasOf("a")
		wake, clone := c.pause(r[1]), c.addMachine()
		clone.disk, clone.id = r[1].disk.Synced(), r[1].id
		c.forgot, c.restored = true, r[1]
		c.start(clone)
		c.driver.Sleep(10 * time.Second)
		c.forgetBeside(r[2], r[0], func() {
			c.crash(clone)
			c.machines = c.machines[:3]
			wake()
		})
		c.refuses("a")
	})
}
