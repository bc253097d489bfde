package sim

import (
	"context"
	"fmt"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/harness/sim/simnet"
)

// If heartbeats wait long enough behind a machine's cap on packets, ranges lose their leaders. Nodes and clients must then send less
// than before, and not more, or the queue never empties.

// packetCaps gives each node a queue, and has the packets that it usually needs in a second.
type packetCaps struct {
	f     *fleet
	usual map[string]int
}

// capPackets watches the fleet's traffic to learn those. It sets no cap yet.
func (f *fleet) capPackets() *packetCaps {
	c := &packetCaps{f, map[string]int{}}
	f.network.Queues = map[string]*simnet.Queue{}
	f.driver.Sleep(3 * time.Second)
	for _, m := range f.machines {
		f.network.Queues[m.address] = new(simnet.Queue)
	}
	f.driver.Sleep(time.Second)
	all := 0
	for _, q := range f.network.Queues {
		all += q.Packets
	}
	for address, q := range f.network.Queues {
		c.usual[address] = max(q.Packets, all/f.nodes)
	}
	f.Logf("a node sends and receives %d packets a second", all/f.nodes)
	return c
}

// allow leaves each node room for so many times its usual packets.
func (c *packetCaps) allow(headroom float64) {
	for address, q := range c.f.network.Queues {
		q.Each = time.Duration(float64(time.Second) / float64(c.usual[address]) / headroom)
	}
}

// queues returns how long a packet would now wait at each node, in milliseconds.
func (c *packetCaps) queues() (waits []int64) {
	for _, m := range c.f.machines {
		waits = append(waits, c.f.network.Wait(m.address).Milliseconds())
	}
	return waits
}

// crowd is even traffic from clients that can all be replaced.
type crowd struct {
	f       *fleet
	clients []*client.Client
	// only, if set, has the ranges that are called.
	only []int
	// addresses are those of all that have been opened.
	addresses            []string
	stopped              bool
	prompt, slow, failed int
}

func (c *crowd) restart() {
	for i := range c.clients {
		address := fmt.Sprint("load", len(c.addresses)+1)
		c.addresses = append(c.addresses, address)
		c.clients[i] = client.Over(c.f.driver, c.f.network.Attach(address, c.f.driver), client.Options{Endpoints: c.f.others()[:6], Timeout: 10 * time.Second})
	}
}

func (c *crowd) offer(rate float64) {
	f, calls := c.f, sched.NewGroup(c.f.driver)
	for rng := f.world.Rand; !c.stopped; f.driver.Sleep(time.Duration(rng.ExpFloat64() / rate * float64(time.Second))) {
		db, key := c.clients[rng.IntN(len(c.clients))], fmt.Append(nil, tenant(rng.IntN(f.ranges)), rng.IntN(20))
		if c.only != nil {
			key = []byte(tenant(c.only[rng.IntN(len(c.only))]))
		}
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
