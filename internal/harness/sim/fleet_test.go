package sim

import (
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/harness/sim/world"
)

// A fleet is a cluster in three zones with many ranges and plain traffic. It is for counting elections, messages and
// waits. Its calls are too many for the record that the storms are judged by.

var (
	fleetNodes  = flag.Int("fleet-nodes", 12, "how many nodes a fleet has")
	fleetRanges = flag.Int("fleet-ranges", 30, "how many ranges it has for each node")
)

type fleet struct {
	*cluster
	testing.TB
	ranges int
}

func tenant(i int) string { return fmt.Sprintf("t%06d/", i) }

// inFleet starts a fleet whose machines take up to spread to start their stores, and runs a script on it.
func inFleet(t testing.TB, nodes, rangesEach int, spread time.Duration, script func(f *fleet)) {
	inSeededFleet(t, 1, nodes, rangesEach, spread, script)
}

func inSeededFleet(t testing.TB, seed uint64, nodes, rangesEach int, spread time.Duration, script func(f *fleet)) {
	s := calm(nodes)
	s.zones, s.splitKeys, s.weather.Latency, s.syncTime, s.maxDrift = 3, nil, 300*time.Microsecond, time.Millisecond, 100
	s.settings.RepairAfter, s.settings.Retention = time.Hour, time.Hour
	for i := 1; i < nodes*rangesEach; i++ {
		s.splitKeys = append(s.splitKeys, tenant(i))
	}
	opts := Options{Seed: seed}
	if *showLog {
		opts.Log = os.Stdout
	}
	f := &fleet{newCluster(world.New(opts.Seed), opts, s), t, nodes * rangesEach}
	f.network.Watch, f.network.Sturdy = nil, true
	f.network.Lag = func(req *pb.Request) time.Duration {
		if b := req.GetBootstrap(); b != nil && b.Step == pb.Bootstrap_ENTER {
			return f.world.Between(0, spread)
		}
		return 0
	}
	err := f.world.Run(f.driver, math.MaxInt, func() {
		f.found()
		script(f)
		f.shutDown()
	})
	if err != nil {
		t.Fatal(err)
	}
}

// tenures is what the running nodes say of their leaderships.
type tenures struct {
	leaders              []int
	elections, handovers int
}

func (t tenures) String() string {
	return fmt.Sprintf("%d to %d leaders a node, after %d elections, of which %d were handovers", slices.Min(t.leaders), slices.Max(t.leaders), t.elections, t.handovers)
}

func (t tenures) led() (ranges int) {
	for _, n := range t.leaders {
		ranges += n
	}
	return ranges
}

// worst returns the largest departure from the mean, as a fraction.
func (t tenures) worst() float64 {
	mean := float64(t.led()) / float64(len(t.leaders))
	return max(float64(slices.Max(t.leaders))/mean-1, 1-float64(slices.Min(t.leaders))/mean)
}

func (f *fleet) tenures() (t tenures) {
	running := slices.DeleteFunc(slices.Clone(f.machines), func(m *machine) bool { return m.incarnation == nil })
	sched.Parallel(f.driver, len(running), len(running), func(i int) {
		state := f.admin.ask(running[i], &pb.Request{Op: &pb.Request_GetNodeStatus{GetNodeStatus: &pb.GetNodeStatus{}}}).GetNodeStatus().GetStore()
		t.leaders = append(t.leaders, int(state.GetLeaders()))
		t.elections, t.handovers = t.elections+int(state.GetElections()), t.handovers+int(state.GetHandovers())
	})
	return t
}

// awaitLeaders returns as soon as every range has one.
func (f *fleet) awaitLeaders() (t tenures) {
	f.within(time.Minute, "a leader for every range", func() error {
		if t = f.tenures(); t.led() < f.ranges {
			return fmt.Errorf("%v", t)
		}
		return nil
	})
	return t
}

// awaitRest returns once there has been no election for ten seconds, and how long it was until the last.
func (f *fleet) awaitRest() (t tenures, took time.Duration) {
	t = f.tenures()
	for began := f.world.Now(); f.world.Now()-began < took+10*time.Second; {
		f.driver.Sleep(time.Second)
		before := t
		if t = f.tenures(); t.elections != before.elections {
			took = f.world.Now() - began
		}
		if took > 5*time.Minute {
			f.fail("scenario", "leaders keep moving: %v", t)
		}
	}
	return t, took
}

func (f *fleet) zone(name string) []*machine {
	return slices.DeleteFunc(slices.Clone(f.machines), func(m *machine) bool { return m.zone != name })
}

// traffic is gets, and a fifth puts, from independent clients at Poisson arrivals.
type traffic struct {
	onlyPuts  bool
	addresses []string
	rate      float64
	stopped   bool
	running   *sched.Group
	calls     int
	longest   time.Duration
	puts      []time.Duration
}

// These are the share of the ranges that are about as busy as the busiest.
const even, uneven = 100, 0.025

func (f *fleet) offer(clients int, rate, busyShare float64) *traffic {
	t, rng := &traffic{rate: rate, running: sched.NewGroup(f.driver)}, f.world.Rand
	order, choice := rng.Perm(f.ranges), rand.NewZipf(rng, 1.01, max(1, busyShare*float64(f.ranges)), uint64(f.ranges-1))
	for i := range clients {
		address := fmt.Sprint("load", i)
		db := client.Over(f.driver, f.network.Attach(address, f.driver), client.Options{Endpoints: f.others()[:6], Timeout: 10 * time.Second})
		t.addresses = append(t.addresses, address)
		t.running.Go(func() {
			for !t.stopped {
				f.driver.Sleep(time.Duration(rng.ExpFloat64() * float64(clients) / t.rate * float64(time.Second)))
				key := fmt.Append(nil, tenant(order[choice.Uint64()]), rng.IntN(20))
				t.running.Go(func() { t.call(f, db, key) })
			}
		})
	}
	return t
}

func (t *traffic) call(f *fleet, db *client.Client, key []byte) {
	var err error
	began := f.world.Now()
	if t.onlyPuts || f.world.OneIn(5) {
		_, err = db.Put(context.Background(), key, key)
		took := f.world.Now() - began
		t.puts = append(t.puts, took)
	} else {
		_, _, err = db.GetMany(context.Background(), [][]byte{key}, client.Current)
	}
	if err != nil {
		f.fail("scenario", "a call failed: %v", err)
	}
	t.calls, t.longest = t.calls+1, max(t.longest, f.world.Now()-began)
}

func (t *traffic) stop() {
	t.stopped = true
	t.running.Wait()
}
