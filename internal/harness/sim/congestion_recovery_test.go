//go:build integration

package sim

import (
	"flag"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
)

var crowdClients = flag.Int("crowd-clients", 200, "how many clients a fleet with a cap on packets has when it loses a zone")

// recoversWithin demands that no call has failed, and that all but one in a hundred are prompt after so many seconds.
// It returns the messages of the first.
func (c *crowd) recoversWithin(target int, rate float64, caps *packetCaps) (first *post) {
	f := c.f
	for second := 1; second == 1 || c.slow > c.prompt/100 || c.prompt < int(rate/2); second++ {
		c.prompt, c.slow = 0, 0
		p := f.countPost()
		f.driver.Sleep(time.Second)
		f.Logf("second %d: %d calls were prompt and %d slow, and the queues are %v ms:%v", second, c.prompt, c.slow, caps.queues(), p)
		if second > target || c.failed > 0 {
			f.fail("scenario", "after %d s, %d calls were prompt and %d slow, and %d have failed", second, c.prompt, c.slow, c.failed)
		} else if second == 1 {
			first = p
		}
	}
	return first
}

// The network carries only a share of the packets for two seconds, and every client restarts. After that it has room to spare.
func TestFleetRecoversFromCongestion(t *testing.T) {
	// The backlog alone needs over two of the target's seconds.
	const nodes, rate, target = 9, 3600, 5
	for name, share := range map[string]float64{"a third": 0.3, "so little that leaders are lost": 0.03} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inFleet(t, nodes, 100, 0, func(f *fleet) {
				c := &crowd{f: f, clients: make([]*client.Client, 24)}
				c.restart()
				f.driver.Go(func() { c.offer(rate) })
				caps := f.capPackets()
				caps.allow(share)
				c.restart()
				f.driver.Sleep(2 * time.Second)
				caps.allow(1.6)
				if first := c.recoversWithin(target, rate, caps); share < 0.1 && first.byKind["NOT_LEADER"] == nil {
					f.fail("scenario", "no leader was lost")
				}
				c.stopped = true
			})
		})
	}
}

// Each client calls each node only about four times a second, so its calls share no packets. The nodes have room for little
// over half of the packets that they would use, and those that are left then get half as many calls again.
func TestFleetWithLittleRoomLosesAZone(t *testing.T) {
	const nodes, target = 6, 3
	for name, s := range map[string]struct{ hot, restart bool }{"even keys": {}, "hot keys": {hot: true}, "every client restarts": {restart: true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inFleet(t, nodes, 50, 0, func(f *fleet) {
				c := &crowd{f: f, clients: make([]*client.Client, *crowdClients)}
				if s.hot {
					c.only = f.world.Rand.Perm(f.ranges)[:30]
				}
				caps := c.startCapped(0.55)
				f.driver.Sleep(time.Second)
				zone := f.zone(f.machines[2].zone)
				if s.restart {
					c.restart()
				}
				mend := f.separate(addressesOf(zone), append(f.others(zone...), c.addresses...))
				c.recoversWithin(target, c.rate(), caps)
				f.driver.Sleep(time.Second)
				mend()
				c.recoversWithin(target, c.rate(), caps)
				c.stopped = true
			})
		})
	}
}
