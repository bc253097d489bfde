package sim

import (
	"flag"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
	"github.com/ebbkv/ebb/internal/harness/sim/simnet"
	"github.com/ebbkv/ebb/internal/harness/sim/world"
	"github.com/ebbkv/ebb/internal/harness/tier"
)

var (
	scriptSeeds = flag.Uint64("seeds", tier.Size[uint64](1, 2), "how many seeds each scenario runs with")
	showLog     = flag.Bool("log", false, "show each scenario's log")
)

// share returns how many of n seeds to run: fewer with -short, which the race detector's run uses.
func share(n uint64) uint64 {
	if testing.Short() {
		return (n + 4) / 5
	}
	return n
}

// calm returns a cluster of three ranges (from "", "e" and "j") on a sound network, which repairs nothing for a minute.
func calm(nodes int) shape {
	return shape{
		nodes: nodes, splitKeys: []string{"e", "j"}, syncTime: 2 * time.Millisecond, maxDrift: 5000,
		settings: client.Settings{Retention: 2 * time.Second, RangeBytes: 1 << 20, RepairAfter: time.Minute},
		weather:  simnet.Weather{Latency: time.Millisecond},
	}
}

// play runs a script in place of a random storm. The cluster is then healed and the record judged, as in any run.
func play(t *testing.T, s shape, script func(c *cluster)) {
	t.Parallel()
	for seed := range share(*scriptSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			opts := Options{Seed: seed}
			if *showLog {
				opts.Log = os.Stdout
			}
			if result := run(world.New(seed), opts, s, script); result.Err != nil {
				t.Fatal(result.Err)
			}
		})
	}
}

// require fails the run unless a call ended in one of the outcomes wanted.
func (c *cluster) require(what string, call *check.Call, wanted ...check.Outcome) {
	if !slices.Contains(wanted, call.Outcome) {
		c.fail("scenario", "%s: %v has outcome %d, not one of %v: %v", what, call, call.Outcome, wanted, call.Err)
	}
}

// succeed repeats a call until it succeeds, which must be within a limit.
func (c *cluster) succeed(limit time.Duration, what string, call func() *check.Call) {
	c.within(limit, what, func() error { return call().Err })
}

// write puts keys, trying for up to five seconds, and returns the timestamp.
func (c *cluster) write(keys ...string) (at int64) {
	c.succeed(5*time.Second, fmt.Sprintf("a write of %q", keys), func() *check.Call {
		t := c.admin.put("", keys...)
		at = t.At
		return &t.Call
	})
	return at
}

// routeOf returns the route of the range that holds a key, once it has a leader. It asks the
// machines in turn, because one that is cut off rightly says that it knows of none.
func (c *cluster) routeOf(key string) (route *pb.Route) {
	c.eventually("a leader", func() error {
		for _, m := range c.machines {
			resp := c.admin.ask(m, &pb.Request{Op: &pb.Request_ListRanges{ListRanges: &pb.ListRanges{Span: keys.Point([]byte(key))}}})
			for _, state := range resp.GetRanges().GetRanges() {
				if route = state.Route; route.Leader != 0 {
					return nil
				}
			}
		}
		return fmt.Errorf("%v", route)
	})
	return route
}

// replicasOf returns the machines with a replica of the range that holds a key, its leader first.
func (c *cluster) replicasOf(key string) []*machine {
	route := c.routeOf(key)
	var machines []*machine
	for _, m := range c.machines {
		if m.id == route.Leader {
			machines = slices.Insert(machines, 0, m)
		} else if route.Range.Member(m.id) != nil {
			machines = append(machines, m)
		}
	}
	return machines
}

// onRangeMessage calls f for each message of one range that is sent, and loses its packet if f says so.
func (c *cluster) onRangeMessage(id uint64, f func(m *pb.RangeMessage) (lose bool)) {
	c.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
		p, _ := message.(*pb.Packet)
		return 0, slices.ContainsFunc(p.GetMessages(), func(m *pb.RangeMessage) bool { return m.Range == id && f(m) })
	}
}

// collectedPast succeeds once a machine's replica has given up a key's history at a timestamp. It
// claims to hold a pin, so that the window does not come into it.
func (c *cluster) collectedPast(m *machine, key string, at int64) error {
	resp := c.admin.ask(m, &pb.Request{Pinned: true, Op: &pb.Request_Get{Get: &pb.Get{Keys: toBytes([]string{key}), At: at}}})
	if resp.Error.GetCode() != pb.Code_TOO_OLD {
		return fmt.Errorf("%v", resp)
	}
	return nil
}

// watchers keeps asking every machine for a key, both now and as of a moment ago, while another client writes it.
func (c *cluster) watchers(key string) (stop func()) {
	return together(
		c.meanwhile(15*time.Millisecond, func(a *actor) { a.timeout = 100 * time.Millisecond; a.put("", key) }),
		c.meanwhile(10*time.Millisecond, func(a *actor) {
			at := pick(c.world, 0, c.witness.clock-c.world.Spread(time.Microsecond, 300*time.Millisecond).Microseconds())
			for _, m := range c.machines {
				a.process.Go(func() { a.probe(m, key, at) })
			}
		}),
	)
}

// transfers keeps writing across all three ranges and reading across them.
func (c *cluster) transfers() (stop func()) {
	return together(
		c.meanwhile(30*time.Millisecond, func(a *actor) { a.update("bad", "a", "f", "k") }),
		c.meanwhile(30*time.Millisecond, func(a *actor) { a.put("good", a.keys(3)...) }),
		c.meanwhile(50*time.Millisecond, func(a *actor) { a.scan(pick(c.world, 0, a.timestamp()), c.world.Rand.IntN(4)) }),
	)
}
