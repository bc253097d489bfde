package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
	"github.com/ebbkv/ebb/internal/harness/sim/simnet"
	"github.com/ebbkv/ebb/internal/harness/sim/world"
)

// BenchmarkContention offers transfers between Zipfian accounts, in virtual time. CPU is free here,
// so the figures show only what waits for what. Of 120,000 accounts, the hottest is in one transfer of six.
func BenchmarkContention(b *testing.B) {
	for _, load := range []contention{
		{latency: 100 * time.Microsecond, sync: 400 * time.Microsecond, rate: 4000, accounts: 120_000},
		{latency: 200 * time.Microsecond, sync: 5 * time.Millisecond, rate: 500, accounts: 120_000},
		{latency: 2 * time.Millisecond, sync: time.Millisecond, rate: 300, accounts: 120_000},
		{latency: 2 * time.Millisecond, sync: time.Millisecond, rate: 750, accounts: 120_000},
		{latency: 100 * time.Microsecond, sync: 400 * time.Microsecond, rate: 600, accounts: 6},
	} {
		b.Run(fmt.Sprintf("hop=%v/sync=%v/rate=%d/accounts=%d", load.latency, load.sync, load.rate, load.accounts), load.measure)
	}
}

type contention struct {
	latency, sync time.Duration
	rate          int
	accounts      uint64
}

func (load contention) measure(b *testing.B) {
	const ranges, transfers, timeout = 32, 9000, 3 * time.Second
	key := func(rank uint64) []byte { return fmt.Appendf(nil, "%02d/%d", rank*7%ranges, rank) }
	s := calm(5)
	s.weather, s.syncTime, s.settings.Retention, s.splitKeys = simnet.Weather{Latency: load.latency}, load.sync, time.Hour, nil
	for i := 1; i < ranges; i++ {
		s.splitKeys = append(s.splitKeys, fmt.Sprintf("%02d", i))
	}
	c := newCluster(world.New(1), Options{}, s)
	var took []time.Duration
	var failed, runs int
	transfer := func(through *client.Client, keys [][]byte) {
		began := c.world.Now()
		_, err := through.Update(context.Background(), keys, func([]client.Version) ([]client.Write, error) {
			runs++
			return []client.Write{client.Put(keys[0], nil), client.Put(keys[1], nil)}, nil
		})
		if took = append(took, c.world.Now()-began); err != nil {
			failed++
		}
	}
	err := c.world.Run(c.driver, 10*maxEvents, func() {
		c.found()
		c.driver.Sleep(3 * time.Second)
		var clients []*client.Client
		for i := range 8 {
			endpoint := c.network.Attach(fmt.Sprint("load", i), c.driver)
			clients = append(clients, client.Over(c.driver, endpoint, client.Options{Endpoints: c.others(), Timeout: timeout}))
		}
		zipf, group := rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.001, 1, load.accounts-1), sched.NewGroup(c.driver)
		for i := range transfers {
			from, to := zipf.Uint64(), zipf.Uint64()
			for to == from {
				to = zipf.Uint64()
			}
			group.Go(func() { transfer(clients[i%len(clients)], [][]byte{key(from), key(to)}) })
			c.driver.Sleep(time.Second / time.Duration(load.rate))
		}
		group.Wait()
		c.shutDown()
	})
	if err != nil {
		b.Fatal(err)
	}
	slices.Sort(took)
	b.ReportMetric(100*float64(failed)/transfers, "%failed")
	b.ReportMetric(float64(runs)/transfers, "runs/op")
	for _, percent := range []int{50, 75, 90, 99} {
		b.ReportMetric(took[len(took)*percent/100].Seconds()*1000, fmt.Sprintf("p%d-ms", percent))
	}
}

// An update is shown a write that its leader cannot replicate. The leader dies, and the next one writes the key otherwise.
func TestUpdateIsShownAWriteThatIsLost(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		c.write("f")
		leader, writer, updater := c.replicasOf("f")[0], c.newActor(), c.newActor()
		c.require("a read", &writer.get(0, "f").Call, check.OK)
		c.require("a read", &updater.get(0, "f").Call, check.OK)
		c.onRangeMessage(c.routeOf("f").Range.Id, func(m *pb.RangeMessage) bool { return len(m.Entries) > 0 })

		// A claim that is never used sends the update to the queue, and holds the write until it expires.
		c.admin.ask(leader, &pb.Request{Op: &pb.Request_Get{Get: &pb.Get{Keys: toBytes([]string{"f"}), Claim: &pb.Claim{Owner: 1}}}})
		running := sched.NewGroup(c.driver)
		running.Go(func() { writer.put("", "f") })
		c.driver.Sleep(10 * time.Millisecond)
		running.Go(func() { updater.update("", "f", "k") })
		c.driver.Sleep(300 * time.Millisecond)
		if c.counts["update shown a pending write"] == 0 {
			c.fail("scenario", "the update was not shown the write in flight")
		}
		running.Go(func() { c.newActor().get(0, "f") })
		c.driver.Sleep(20 * time.Millisecond)
		restart := c.powerOff(leader)
		c.network.Divert = nil
		running.Wait()
		c.require("the update", &updater.sending.Call, check.OK)
		restart()
	})
}
