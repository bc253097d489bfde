//go:build integration

package sim

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

// busyCounters is calls that do not wait for each other, on counters that are all as busy, each in a range of its own. One in twenty adds to two
// counters, three add to one, and the rest read one.
type busyCounters struct {
	hop      time.Duration
	counters int
	// each is how many calls a second a counter gets.
	each float64
}

// offer returns how long each call took, in order, and how many failed.
func (load busyCounters) offer(f *fleet, d time.Duration) (took []time.Duration, failed int) {
	c := &timed{cluster: f.cluster, ctx: context.Background()}
	calls, rng, clients := sched.NewGroup(c.driver), c.world.Rand, []*client.Client{c.client(), c.client(), c.client(), c.client()}
	key := func(i int) []byte { return []byte(tenant(i)) }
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
	for _, load := range []busyCounters{{30 * ms, 300, 30}, {45 * ms, 300, 30}, {30 * ms, 120, 45}, {30 * ms, 60, 60}, {30 * ms, 12, 200}} {
		b.Run(fmt.Sprintf("hop=%v/counters=%d/each=%v", load.hop, load.counters, load.each), func(b *testing.B) {
			inFleet(b, 6, load.counters/6, 0, func(f *fleet) {
				took, failed := load.offer(f, 8*time.Second)
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(float64(failed), "failed")
				for _, percent := range []int{50, 90, 99} {
					b.ReportMetric(took[len(took)*percent/100].Seconds()*1000, fmt.Sprintf("p%d-ms", percent))
				}
			})
		})
	}
}

// Each hop takes as long as it does on a network with no room to spare.
func TestBusyCountersTimeOutOverSlowHops(t *testing.T) {
	t.Parallel()
	var verdict error
	inFleet(t, 6, 10, 0, func(f *fleet) {
		if took, failed := (busyCounters{30 * time.Millisecond, 60, 60}).offer(f, 8*time.Second); failed > 0 {
			verdict = fmt.Errorf("%d of %d calls failed", failed, len(took))
		}
	})
	knownbug.Shows(t, "calls failed", verdict)
}
