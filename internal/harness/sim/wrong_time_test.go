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
