//go:build integration

package sim

import (
	"cmp"
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
)

var crowdClients = flag.Int("crowd-clients", 200, "how many clients a fleet with a cap on packets has when it loses a zone")

// recovers demands that no call fails. It returns the first second in which all but one in a hundred are prompt, and the messages of second 1.
func (c *crowd) recovers(rate float64, caps *packetCaps) (second int, first *post) {
	for f := c.f; second == 0 || c.slow > c.prompt/100 || c.prompt < int(rate/2); {
		second, c.prompt, c.slow = second+1, 0, 0
		p := f.countPost()
		f.driver.Sleep(time.Second)
		f.Logf("second %d: %d calls were prompt and %d slow, and the queues are %v ms:%v", second, c.prompt, c.slow, caps.queues(), p)
		if first = cmp.Or(first, p); second == 10 || c.failed > 0 {
			f.fail("scenario", "after %d s, %d calls were prompt and %d slow, and %d have failed", second, c.prompt, c.slow, c.failed)
		}
	}
	return second, first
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
				if took, first := c.recovers(rate, caps); took > target {
					t.Errorf("recovery took %d s", took)
				} else if share < 0.1 && first.byKind["NOT_LEADER"] == nil {
					t.Error("no leader was lost")
				}
				c.stopped = true
			})
		})
	}
}

// hardship is what befalls a fleet of six whose nodes have room for little over half of the packets that they would use.
// Each client calls each node only about four times a second, so its calls share no packets.
type hardship struct{ zoneLost, hotKeys, clientsRestart bool }

// endure returns an error unless calls are prompt within 3 s of the fault, and of its end.
func (h hardship) endure(t *testing.T, seed uint64) (verdict error) {
	const target = 3
	inSeededFleet(t, seed, 6, 50, 0, func(f *fleet) {
		c := &crowd{f: f, clients: make([]*client.Client, *crowdClients)}
		if h.hotKeys {
			c.only = f.world.Rand.Perm(f.ranges)[:30]
		}
		caps := c.startCapped(0.55)
		recovers := func() {
			if took, _ := c.recovers(c.rate(), caps); took > target {
				verdict = fmt.Errorf("recovery took %d s", took)
			}
		}
		if f.driver.Sleep(time.Second); h.clientsRestart {
			c.restart()
		}
		if zone := f.zone(f.machines[2].zone); h.zoneLost {
			mend := f.separate(addressesOf(zone), append(f.others(zone...), c.addresses...))
			recovers()
			f.driver.Sleep(time.Second)
			mend()
		}
		recovers()
		c.stopped = true
	})
	return verdict
}

func TestFleetWithLittleRoomRecovers(t *testing.T) {
	for name, h := range map[string]hardship{
		"a zone is lost": {zoneLost: true}, "that, on hot keys": {zoneLost: true, hotKeys: true}, "every client restarts": {clientsRestart: true},
		"both at once": {zoneLost: true, clientsRestart: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if err := h.endure(t, 1); err != nil {
				t.Error(err)
			}
		})
	}
}

// With this seed one node's queue stands at about 10 ms after the zone's return, which is too short for clients to be told to rest.
func TestRoundsKeepNoShortQueueUp(t *testing.T) {
	t.Parallel()
	if err := (hardship{zoneLost: true, hotKeys: true}).endure(t, 4); err != nil {
		t.Error(err)
	}
}
