package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
)

// BenchmarkClientsRestart replaces every client while the network has only a fifth more room than it needs. Each client calls
// each node four times a second, as in the goal's cluster. Run it with -benchtime 1x -v -fleet-nodes 48.
func BenchmarkClientsRestart(b *testing.B) {
	const clients, longest = 48, 12
	for b.Loop() {
		inFleet(b, *fleetNodes, 100, 0, func(f *fleet) {
			c := &crowd{f: f, clients: make([]*client.Client, clients)}
			caps := c.startCapped(1.2)
			c.restart()
			for second := 1; second <= longest && (second == 1 || c.slow >= c.prompt/100); second++ {
				c.prompt, c.slow = 0, 0
				f.driver.Sleep(time.Second)
				b.Logf("second %d: %d calls were prompt and %d slow, %d have failed, and the longest queue is %d ms", second, c.prompt, c.slow, c.failed, slices.Max(caps.queues()))
			}
			c.stopped = true
		})
	}
}

// rate has each client call each node four times a second.
func (c *crowd) rate() float64 { return float64(4 * len(c.clients) * c.f.nodes) }

// startCapped offers that, and leaves the nodes room for so many times the packets that it takes.
func (c *crowd) startCapped(headroom float64) *packetCaps {
	f := c.f
	c.restart()
	f.driver.Go(func() { c.offer(c.rate()) })
	caps := f.capPackets()
	caps.allow(headroom)
	return caps
}
