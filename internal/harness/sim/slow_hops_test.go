//go:build integration

package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// busyCounters is calls that do not wait for each other, on counters that are all as busy. One in twenty adds to two
// counters, three add to one, and the rest read one.
type busyCounters struct {
	hop      time.Duration
	counters int
	// each is how many calls a second a counter gets.
	each float64
}

// offer returns how long each call took, in order, and how many failed.
func (load busyCounters) offer(c *timed, d time.Duration) (took []time.Duration, failed int) {
	c.network.Sturdy = true
	calls, rng, clients := sched.NewGroup(c.driver), c.world.Rand, []*client.Client{c.client(), c.client(), c.client(), c.client()}
	key := func(i int) []byte { return inRange(i%timedRanges, fmt.Sprint(i%load.counters)) }
	call := func(db *client.Client) {
		ctx, cancel := c.driver.WithTimeout(c.ctx, 5*time.Second)
		defer cancel()
		var err error
		began, i := c.world.Now(), rng.IntN(load.counters)
		switch kind := rng.IntN(20); {
		case kind == 0:
			other := (i + 1 + rng.IntN(load.counters-1)) % load.counters
			err = (&timed{ctx: ctx}).add(db, key(i), key(other))
		case kind < 4:
			_, _, err = db.Add(ctx, key(i), 1)
		default:
			_, _, err = db.GetMany(ctx, [][]byte{key(i)}, client.Current)
		}
		if took = append(took, c.world.Now()-began); err != nil {
			failed++
		}
	}
	arrive := func(d time.Duration) {
		for end := c.world.Now() + d; c.world.Now() < end; {
			c.driver.Sleep(time.Duration(rng.ExpFloat64() / (load.each * float64(load.counters)) * float64(time.Second)))
			calls.Go(func() { call(pick(c.world, clients...)) })
		}
	}
	arrive(time.Second)
	c.network.Weather.Latency = load.hop * 4 / 5 // whose mean is a quarter more
	took = nil
	arrive(d)
	calls.Wait()
	slices.Sort(took)
	return took, failed
}

func BenchmarkBusyCountersOverSlowHops(b *testing.B) {
	const ms = time.Millisecond
	for _, load := range []busyCounters{{20 * ms, 100, 30}, {40 * ms, 100, 30}, {30 * ms, 50, 60}, {30 * ms, 10, 200}} {
		b.Run(fmt.Sprintf("hop=%v/counters=%d/each=%v", load.hop, load.counters, load.each), func(b *testing.B) {
			runTimed(b, 6, func(c *timed) {
				took, failed := load.offer(c, 10*time.Second)
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(float64(failed), "failed")
				for _, percent := range []int{50, 90, 99} {
					b.ReportMetric(took[len(took)*percent/100].Seconds()*1000, fmt.Sprintf("p%d-ms", percent))
				}
			})
		})
	}
}
