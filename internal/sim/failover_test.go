package sim

import (
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/lease"
	"github.com/ebbkv/ebb/internal/pb"
	"github.com/ebbkv/ebb/internal/sched"
	"github.com/ebbkv/ebb/internal/sim/check"
)

// The client gives up on a try that is still replicating, and its retry reaches the same leader.
func TestRetryMeetsItsFirstTryInFlight(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		c.onRangeMessage(c.routeOf("a").Range.Id, func(m *pb.RangeMessage) bool { return len(m.Entries) > 0 })
		c.driver.After(3500*time.Millisecond, func() { c.network.Divert = nil })
		c.admin.timeout = 10 * time.Second
		c.require("the write", &c.admin.put("", "a").Call, check.OK)
	})
}

// Every write that a paused leader swallowed is retried. They must not take a round of replication each.
func TestRetriesOfAHotKeyShareAnEntry(t *testing.T) {
	s := calm(3)
	s.syncTime = 20 * time.Millisecond
	play(t, s, func(c *cluster) {
		const writers = 60
		leader, actors := c.replicasOf("a")[0], make([]*actor, writers)
		for i := range actors {
			actors[i] = c.newActor()
			actors[i].timeout = lease.Duration + 700*time.Millisecond
			actors[i].get(0, "a")
		}
		defer c.pause(leader)()
		sched.Parallel(c.driver, writers, writers, func(i int) { c.require("a write", &actors[i].put("", "a").Call, check.OK) })
	})
}
