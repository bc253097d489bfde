package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// A node is dead, and the only node that can replace it in a range cannot be reached by that range's leader.
func TestRepairGoesRoundACutLink(t *testing.T) {
	s := calm(4)
	s.settings.RepairAfter = 2 * time.Second
	play(t, s, func(c *cluster) {
		c.write("f")
		c.driver.Sleep(10 * time.Second) // for placement to come to rest
		replicas := c.replicasOf("f")
		spare := c.machines[slices.IndexFunc(c.machines, func(m *machine) bool { return !slices.Contains(replicas, m) })]
		defer c.separate([]string{replicas[0].address}, []string{spare.address})()
		defer c.powerOff(replicas[2])()
		c.within(25*time.Second, "the range to be repaired", func() error {
			c.write("f")
			if route := c.routeOf("f"); route.Range.Member(spare.id) == nil || route.Range.Member(spare.id).Learner {
				return fmt.Errorf("%v", route)
			}
			return nil
		})
	})
}

// The leader cannot reach one follower, so its majority rests on the other, which is the one that leaves.
func TestAFollowerLeavesBesideACutLink(t *testing.T) {
	play(t, calm(4), func(c *cluster) {
		c.write("f")
		c.driver.Sleep(10 * time.Second)
		replicas := c.replicasOf("f")
		defer c.separate([]string{replicas[0].address}, []string{replicas[1].address})()
		c.driver.Sleep(2 * time.Second)
		leaver := replicas[2].id
		c.decommission(replicas[2])
		c.within(25*time.Second, "the follower to be replaced", func() error {
			c.write("f")
			if route := c.routeOf("f"); route.Range.Member(leaver) != nil {
				return fmt.Errorf("%v", route)
			}
			return nil
		})
	})
}
