package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
)

// BenchmarkHotKeysFillTheirNodesNetworks adds three hot ranges to even traffic, so that their leaders are offered 1.4 times the
// packets that they can carry. After five seconds a quarter of the nodes get a queue of two. Run it with -benchtime 1x -v -fleet-nodes 36.
func BenchmarkHotKeysFillTheirNodesNetworks(b *testing.B) {
	const clients, hotRanges = 48, 3
	for b.Loop() {
		inFleet(b, *fleetNodes, 100, 0, func(f *fleet) {
			c := &crowd{f: f, clients: make([]*client.Client, clients)}
			caps := c.startCapped(1.6)
			hot := &crowd{f: f, clients: c.clients, only: f.world.Rand.Perm(f.ranges)[:hotRanges]}
			f.driver.Go(func() { hot.offer(5 * clients * hotRanges) })
			for second := 1; second <= 20; second++ {
				c.prompt, c.slow, hot.prompt, hot.slow = 0, 0, 0, 0
				if second == 6 {
					for _, m := range f.machines[:f.nodes/4] {
						f.network.Queues[m.address].FreeAt = f.world.Now() + 2*time.Second
					}
				}
				p := f.countPost()
				f.driver.Sleep(time.Second)
				b.Logf("second %d: %d calls were prompt and %d slow, %d have failed, %d hot ones were served, and the longest queue is %d ms:%v",
					second, c.prompt, c.slow, c.failed, hot.prompt+hot.slow, slices.Max(caps.queues()), p)
			}
			c.stopped, hot.stopped = true, true
		})
	}
}
