package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/sched"
	"github.com/ebbkv/ebb/internal/sim/simnet"
	"github.com/ebbkv/ebb/internal/sim/world"
)

// BenchmarkContention offers transfers between Zipfian accounts, in virtual time. CPU is free here,
// so the figures show only what waits for what. The hottest account is in one transfer of seven.
func BenchmarkContention(b *testing.B) {
	for _, load := range []contention{
		{latency: 100 * time.Microsecond, sync: 400 * time.Microsecond, rate: 3000, clients: 8},
		{latency: 200 * time.Microsecond, sync: 5 * time.Millisecond, rate: 500, clients: 8},
		{latency: 2 * time.Millisecond, sync: time.Millisecond, rate: 300, clients: 8},
		{latency: 2 * time.Millisecond, sync: time.Millisecond, rate: 750, clients: 1},
		{latency: 2 * time.Millisecond, sync: time.Millisecond, rate: 750, clients: 32},
	} {
		b.Run(fmt.Sprintf("hop=%v/sync=%v/rate=%d/clients=%d", load.latency, load.sync, load.rate, load.clients), load.measure)
	}
}

type contention struct {
	latency, sync time.Duration
	rate, clients int
}

func (load contention) measure(b *testing.B) {
	const accounts, ranges, transfers, timeout = 120_000, 32, 9000, 3 * time.Second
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
		for i := range load.clients {
			endpoint := c.network.Attach(fmt.Sprint("load", i), c.driver)
			clients = append(clients, client.Over(c.driver, endpoint, client.Options{Endpoints: c.others(), Timeout: timeout}))
		}
		zipf, group := rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.001, 1, accounts), sched.NewGroup(c.driver)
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
