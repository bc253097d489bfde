package sim

import (
	"context"
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// A cloud caps each machine's packets a second. What waits for that cap is in a queue that the node cannot see, so it never says
// that it is busy, and its heartbeats wait there too. If they wait long enough, ranges lose their leaders. The clients must then
// send less than before, and not more, or the queue never empties.

var hang = flag.Duration("hang", 1400*time.Millisecond, "")

// packetCaps gives each node one queue for all that it sends and receives.
type packetCaps struct {
	f            *fleet
	counted      map[string]int
	each, freeAt map[string]time.Duration
	connected    map[[2]string]bool
}

// handshakePackets is what TCP and TLS exchange before a connection's first request.
const handshakePackets = 8

func (c *packetCaps) divert(from, to string, message any) (delay time.Duration, lose bool) {
	packets, now := 1, c.f.world.Now()
	if _, streams := message.(*pb.Packet); streams {
		packets = 0 // a stream between two nodes fills larger packets as soon as they have to wait
	} else if pair := [2]string{min(from, to), max(from, to)}; !c.connected[pair] {
		c.connected[pair], packets = true, 1+handshakePackets
	}
	for _, end := range []string{from, to} {
		if c.f.at(end) != nil {
			c.counted[end] += packets
			c.freeAt[end] = max(c.freeAt[end], now) + time.Duration(packets)*c.each[end]
			delay = max(delay, c.freeAt[end]-now)
		}
	}
	_, answer := message.(*pb.Response)
	return delay, answer && delay > *hang // by then the transport has hung up
}

// capPackets watches the fleet's traffic, and from then on lets each node have only so many times its packets.
func (f *fleet) capPackets(headroom float64) *packetCaps {
	c := &packetCaps{f, map[string]int{}, map[string]time.Duration{}, map[string]time.Duration{}, map[[2]string]bool{}}
	f.network.Divert = c.divert
	f.driver.Sleep(3 * time.Second)
	clear(c.counted)
	f.driver.Sleep(time.Second)
	all := 0
	for _, n := range c.counted {
		all += n
	}
	for address, n := range c.counted {
		c.each[address] = time.Duration(float64(time.Second) / headroom / float64(max(n, all/f.nodes)))
	}
	f.Logf("a node sends and receives %d packets a second", all/f.nodes)
	return c
}

// queues returns how long a packet would now wait at each node, in milliseconds.
func (c *packetCaps) queues() (waits []int64) {
	for _, m := range c.f.machines {
		waits = append(waits, max(0, c.freeAt[m.address]-c.f.world.Now()).Milliseconds())
	}
	return waits
}

// crowd is even traffic from clients that can all be replaced.
type crowd struct {
	f                    *fleet
	clients              []*client.Client
	opened               int
	stopped              bool
	prompt, slow, failed int
}

func (c *crowd) restart() {
	for i := range c.clients {
		c.opened++
		c.clients[i] = client.Over(c.f.driver, c.f.network.Attach(fmt.Sprint("load", c.opened), c.f.driver), client.Options{Endpoints: c.f.others()[:6], Timeout: 10 * time.Second})
	}
}

func (c *crowd) offer(rate float64) {
	f, calls := c.f, sched.NewGroup(c.f.driver)
	for rng := f.world.Rand; !c.stopped; f.driver.Sleep(time.Duration(rng.ExpFloat64() / rate * float64(time.Second))) {
		db, key := c.clients[rng.IntN(len(c.clients))], fmt.Append(nil, tenant(rng.IntN(f.ranges)), rng.IntN(20))
		calls.Go(func() {
			var err error
			began := f.world.Now()
			if f.world.OneIn(5) {
				_, err = db.Put(context.Background(), key, key)
			} else {
				_, _, err = db.GetMany(context.Background(), [][]byte{key}, client.Current)
			}
			switch {
			case err != nil:
				c.failed++
			case f.world.Now()-began > 100*time.Millisecond:
				c.slow++
			default:
				c.prompt++
			}
		})
	}
	calls.Wait()
}

func TestFleetRecoversFromCongestion(t *testing.T) {
	t.Parallel()
	inFleet(t, *fleetNodes, *fleetRanges, 0, func(f *fleet) {
		c, running := &crowd{f: f, clients: make([]*client.Client, *fleetClients)}, sched.NewGroup(f.driver)
		c.restart()
		running.Go(func() { c.offer(*fleetRate * float64(f.nodes)) })
		caps := f.capPackets(1.3)
		c.restart()
		for second := range 14 {
			c.prompt, c.slow = 0, 0
			p := f.countPost()
			f.driver.Sleep(time.Second)
			f.Logf("%2d: %d prompt, %d slow, %d failed; queues %v:%v", second, c.prompt, c.slow, c.failed, caps.queues(), p)
		}
		c.stopped = true
	})
}
