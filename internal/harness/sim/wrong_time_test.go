package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/harness/knownbug"
	"github.com/ebbkv/ebb/internal/harness/sim/world"
)

// stampIsTrue writes, and compares the timestamp with the true time. It holds runs to account that the last check excuses.
func (c *cluster) stampIsTrue() error {
	at := c.write("a")
	switch late := time.Duration(at-world.Timestamp(c.world.Now())) * time.Microsecond; {
	case late > stampError:
		return fmt.Errorf("a write is stamped %v late", late.Round(time.Second))
	case late < -stampError:
		return fmt.Errorf("a write is stamped %v early", -late.Round(time.Second))
	}
	return nil
}

// Three nodes of seven start alone, hold a range between them, and share a wrong time service.
func TestMinorityThatStartsAloneBelievesItsClocks(t *testing.T) {
	play(t, steady(7), func(c *cluster) {
		holders := c.replicasOf("a")
		c.onAll(c.machines, c.powerOff)
		c.stepEach(holders, time.Hour)
		for _, m := range holders {
			c.start(m)
		}
		c.driver.Sleep(10 * time.Second)
		knownbug.Shows(t, `^a write is stamped 1h0m0s late`, c.stampIsTrue())
	})
}

// The nodes see every wall clock jump ahead, just as if those had all been stepped wrongly.
func TestWritesAreStampedEarlyAfterEveryMachineWasPaused(t *testing.T) {
	play(t, steady(3), func(c *cluster) {
		c.during(c.onAll(c.machines, c.freezeMachine), time.Minute)
		c.driver.Sleep(5 * time.Second)
		knownbug.Shows(t, `^a write is stamped (1m0s|59s) early`, c.stampIsTrue())
	})
}

func TestWrongClockOfACopyFromOneNodeDoesNotMoveTime(t *testing.T) {
	play(t, steady(1), func(c *cluster) {
		first, restore := c.growPastACopy()
		c.nodes = len(c.machines) // which puts them in --join
		defer c.step(first, time.Hour)()
		restore()
		c.driver.Sleep(5 * time.Second)
		if err := c.stampIsTrue(); err != nil {
			c.fail("wrong time", "%v", err)
		}
	})
}

// Three of five return, and the wall clock of one has stood still. The other two follow later.
func TestClockThatStoodStillDoesNotSetTheTime(t *testing.T) {
	play(t, steady(5), func(c *cluster) {
		holders := c.replicasOf("a")
		c.onAll(c.machines, c.powerOff)
		c.driver.Sleep(40 * time.Second)
		defer c.step(holders[0], -38*time.Second)()
		for _, m := range holders {
			c.start(m)
		}
		c.driver.Sleep(8 * time.Second)
		for _, m := range c.machines {
			c.start(m)
		}
		if err := c.stampIsTrue(); err != nil {
			c.fail("wrong time", "%v", err)
		}
	})
}
