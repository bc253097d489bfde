package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

// A folder is copied while its node is the whole cluster, and restored once there are three. By its own
// records it is the only voter of every range, and it must not elect itself.
func TestCopyFromWhenTheClusterHadOneNode(t *testing.T) {
	play(t, calm(1), func(c *cluster) {
		first := c.machines[0]
		c.write("a")
		restore := c.rollBackLater(first)
		c.start(c.addMachine())
		c.start(c.addMachine())
		lookup := &pb.Request{Op: &pb.Request_Lookup{Lookup: &pb.Lookup{}}}
		c.eventually("every range to have three voters", func() error {
			for _, key := range []string{"a", "f", "k"} {
				c.votersOf(key)
			}
			if meta := c.admin.ask(first, lookup).GetLookup().GetMeta().GetRange(); len(meta.GetMembers()) < 3 {
				return fmt.Errorf("the meta range is %v", meta)
			}
			return nil
		})
		c.driver.Sleep(time.Second)
		c.write("a")
		restore()
		for range 60 {
			c.driver.Sleep(50 * time.Millisecond)
			c.admin.probe(first, "a", 0)
		}
		c.succeed(10*time.Second, "a read", func() *check.Call { return &c.admin.get(0, "a").Call })
	})
}

// A third node joins just before the other two lose power, and one of those comes back with a wrong clock.
// That is one clock of three, but one of two to a node that has not heard of the third.
func TestWrongClockAtARestartJustAfterAJoin(t *testing.T) {
	play(t, steady(2), func(c *cluster) {
		founders, third := c.machines[:2:2], c.addMachine()
		c.start(third)
		for third.life.node == nil || third.life.node.Router() == nil {
			c.driver.Sleep(time.Millisecond)
		}
		start := c.onAll(founders, c.powerOff)
		back := c.powerOff(third)
		c.driver.Sleep(3 * time.Second)
		defer c.step(founders[0], -4*time.Second)()
		start()
		c.driver.Sleep(time.Second)
		back()
		c.requireTrueTime()
	})
}
