package sim

import (
	"context"
	"fmt"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// A cloud caps each machine's packets a second. What waits for that cap is in a queue that the node cannot see, so it never says
// that it is busy, and its heartbeats wait there too. If they wait long enough, ranges lose their leaders. The clients must then
// send less than before, and not more, or the queue never empties.

// packetCaps gives each node one queue for all that it sends and receives.
type packetCaps struct {
	f *fleet
	// headroom is how many times its usual packets a node may have. each is the time between those.
	headroom     float64
	each, freeAt map[string]time.Duration
	counted      map[string]int
	connected    map[[2]string]bool
	// serving is what a node is charged for the echoes and the replication of each call that it serves.
	serving int
}

const (
	// handshakePackets is what TCP and TLS exchange before a connection's first request.
	handshakePackets = 8
	// hangUp is the longest that the transport waits for a slow node.
	hangUp = 1400 * time.Millisecond
)

func (c *packetCaps) divert(from, to string, message any) (delay time.Duration, lose bool) {
	packets, now := 1, c.f.world.Now()
	if _, streams := message.(*pb.Packet); streams {
		packets = 0 // a stream between two nodes fills larger packets as soon as they have to wait
	} else if pair := [2]string{min(from, to), max(from, to)}; !c.connected[pair] {
		c.connected[pair], packets = true, 1+handshakePackets
	}
	for _, end := range []string{from, to} {
		packets := packets + c.work(end, to, message)
		if c.f.at(end) != nil {
			c.counted[end] += packets
			c.freeAt[end] = max(c.freeAt[end], now) + time.Duration(float64(packets)*float64(c.each[end])/c.headroom)
			delay = max(delay, c.freeAt[end]-now)
		}
	}
	_, answer := message.(*pb.Response)
	return delay, answer && delay > hangUp
}

// work returns what one end of a message is charged for serving. A call is charged as it arrives, and refunded if it is refused.
func (c *packetCaps) work(end, to string, message any) int {
	switch m := message.(type) {
	case *pb.Request:
		if end == to && !m.Relay && (m.GetGet() != nil || m.GetTxn() != nil || m.GetFindLeader() != nil) {
			return c.serving
		}
	case *pb.Response:
		if end != to && c.f.at(to) == nil && m.Error.GetCode() == pb.Code_NOT_LEADER {
			return -c.serving
		}
	}
	return 0
}

// capPackets watches the fleet's traffic to learn each node's usual packets.
func (f *fleet) capPackets() *packetCaps {
	c := &packetCaps{f, 1, map[string]time.Duration{}, map[string]time.Duration{}, map[string]int{}, map[[2]string]bool{}, 0}
	f.network.Divert = c.divert
	f.driver.Sleep(3 * time.Second)
	clear(c.counted)
	f.driver.Sleep(time.Second)
	all := 0
	for _, n := range c.counted {
		all += n
	}
	for address, n := range c.counted {
		c.each[address] = time.Second / time.Duration(max(n, all/f.nodes))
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
	f       *fleet
	clients []*client.Client
	// only, if set, has the ranges that are called.
	only                 []int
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
