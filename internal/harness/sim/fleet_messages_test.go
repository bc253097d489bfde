package sim

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/harness/sim/simnet"
)

var fleetHops = flag.String("fleet-hops", "100us,2ms,10ms", "the latencies at which BenchmarkMessages counts; a hop takes half to twice that")

var fleetCalls = flag.Float64("fleet-calls", 4167, "the calls a second that each node gets in BenchmarkMessages")

// gatherer leaves clients' requests unread until the next beat, as a busy node's poller does.
type gatherer struct {
	simnet.Server
	incarnation *incarnation
	held        []func()
}

func (g *gatherer) Handle(req *pb.Request, done func(*pb.Response)) {
	if req.GetGet() == nil && req.GetTxn() == nil || req.Meta {
		g.Server.Handle(req, done)
		return
	}
	if g.held = append(g.held, func() { g.Server.Handle(req, done) }); len(g.held) == 1 {
		p := g.incarnation.process
		p.After(sched.BeatEvery-(p.Mono()+g.incarnation.loop.offset)%sched.BeatEvery+time.Microsecond, func() {
			for _, handle := range g.held {
				handle()
			}
			g.held = nil
		})
	}
}

// onTheBeat gives every node a beat from now on.
func (c *cluster) onTheBeat() {
	for _, m := range c.machines {
		if m.incarnation != nil {
			m.incarnation.loop.stretches = ^uint64(0)
			m.incarnation.endpoint.Listen(&gatherer{Server: m.incarnation.node, incarnation: m.incarnation})
		}
	}
}

// billing is 78% gets, 20% puts and 2% transfers, on Zipfian keys of which the busiest has a tenth of one node's share.
type billing struct {
	traffic
	gets, transfers []time.Duration
}

func (f *fleet) offerBilling() *billing {
	const clients = 4
	m, rng := &billing{traffic: traffic{rate: 20 * float64(f.nodes), running: sched.NewGroup(f.driver)}}, f.world.Rand
	order, choice := rng.Perm(f.ranges), rand.NewZipf(rng, 1.01, float64(f.nodes), uint64(f.nodes)*20_000)
	key := func(kind string) []byte {
		n := int(choice.Uint64())
		return fmt.Append(nil, tenant(order[n%f.ranges]), n/f.ranges, kind)
	}
	call := func(db *client.Client) {
		var err error
		began, times, ctx := f.world.Now(), &m.gets, context.Background()
		switch kind := rng.IntN(50); {
		case kind == 0:
			_, err = db.Txn(ctx, client.Txn{Then: []client.Write{client.Add(key("from"), -1), client.Add(key("to"), 1)}})
			times = &m.transfers
		case kind <= 10:
			_, err = db.Put(ctx, key(""), []byte("value"))
			times = &m.puts
		default:
			_, _, err = db.GetMany(ctx, [][]byte{key("")}, client.Current)
		}
		if *times = append(*times, f.world.Now()-began); err != nil {
			f.fail("scenario", "a call failed: %v", err)
		}
	}
	for i := range clients {
		db := client.Over(f.driver, f.network.Attach(fmt.Sprint("load", i), f.driver), client.Options{Endpoints: f.others()[:6], Timeout: 10 * time.Second})
		m.running.Go(func() {
			for due := f.world.Now(); !m.stopped; {
				if due += time.Duration(rng.ExpFloat64() * clients / m.rate * float64(time.Second)); due > f.world.Now() {
					f.driver.Sleep(due - f.world.Now())
				}
				m.running.Go(func() { call(db) })
			}
		})
	}
	f.driver.Sleep(4 * time.Second) // while the clients learn routes and connect
	f.onTheBeat()
	m.rate = *fleetCalls * float64(f.nodes)
	return m
}

// countMessages returns those between nodes for each call, by their purposes.
func (f *fleet) countMessages(m *billing, over time.Duration) map[string]float64 {
	counts := map[string]float64{}
	f.network.Watch = func(from, to string, message any) {
		switch p, _ := message.(*pb.Packet); {
		case strings.HasPrefix(from, "load") || strings.HasPrefix(to, "load"):
			return
		case p == nil:
			counts["requests"]++
		case p.Round != nil:
			counts["rounds"]++
		case len(p.Messages) > 0 || p.Heartbeat != nil:
			counts["replication"]++
		default:
			counts["echoes"]++
		}
		counts["all"]++
	}
	m.gets, m.puts, m.transfers = nil, nil, nil
	f.driver.Sleep(over)
	f.network.Watch = nil
	for purpose := range counts {
		counts[purpose] /= float64(len(m.gets) + len(m.puts) + len(m.transfers))
	}
	return counts
}

// messagesOfEach returns how many each node sends and receives in a second.
func (f *fleet) messagesOfEach(over time.Duration) (rates []float64) {
	p := f.countPost()
	f.driver.Sleep(over)
	f.network.Watch = nil
	for _, m := range f.machines {
		rates = append(rates, float64(p.byAddress[m.address].messages)/over.Seconds())
	}
	return rates
}

// BenchmarkMessages counts what a call costs at the customer's rate. Run it with -benchtime 1x -v -fleet-nodes N.
func BenchmarkMessages(b *testing.B) {
	times := func(all []time.Duration) string {
		slices.Sort(all)
		return fmt.Sprint(all[len(all)/2].Round(10*time.Microsecond), all[len(all)*99/100].Round(10*time.Microsecond))
	}
	for b.Loop() {
		inFleet(b, *fleetNodes, *fleetRanges, 0, func(f *fleet) {
			f.driver.Sleep(15 * time.Second) // while the leaders leave the nodes on duty
			m := f.offerBilling()
			for hop := range strings.SplitSeq(*fleetHops, ",") {
				f.network.Weather.Latency, _ = time.ParseDuration(hop)
				f.driver.Sleep(100*time.Millisecond + 30*f.network.Weather.Latency)
				counts := f.countMessages(m, 200*time.Millisecond)
				b.Logf("hops of %s: %.2f = %.2f echoes + %.2f rounds + %.2f replication + %.2f requests; p50 and p99 of a get %s, a put %s, a transfer %s",
					hop, counts["all"], counts["echoes"], counts["rounds"], counts["replication"], counts["requests"], times(m.gets), times(m.puts), times(m.transfers))
				b.Logf("a second at the median node and the busiest, with the clients': %s", medianAndMost(f.messagesOfEach(100*time.Millisecond)))
			}
			m.stop()
		})
	}
}
