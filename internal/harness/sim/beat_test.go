package sim

import (
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

// After a beat a log is left open for the neighbours' entries, and on a fast network whole round trips fit in that moment.
func TestAllLosePowerAsAWriteIsAcknowledgedOnTheBeat(t *testing.T) {
	s := calm(3)
	s.weather.Latency = 20 * time.Microsecond
	play(t, s, func(c *cluster) {
		for range 6 {
			// Their turns are the occasions for an early acknowledgement.
			stop := c.meanwhile(50*time.Microsecond, func(a *actor) { a.probe(pick(c.world, c.machines...), "a", 0) })
			c.write("a")
			c.write("a")
			var starts []func()
			for _, m := range c.machines {
				starts = append(starts, c.powerOff(m))
			}
			stop()
			c.during(together(starts...), time.Millisecond)
			c.succeed(10*time.Second, "a read", func() *check.Call { return &c.admin.get(0, "a").Call })
		}
	})
}
