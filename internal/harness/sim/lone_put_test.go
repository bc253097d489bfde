package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/harness/sim/world"
)

// BenchmarkLonePut reports how long one client's puts take in simulated time, where a round trip takes 0.5 ms and a sync
// 1.25 ms on average. It counts no processor time. Run it with -benchtime 1x; 1,000 nodes take minutes and several GB.
func BenchmarkLonePut(b *testing.B) {
	for _, nodes := range []int{3, 5, 12, 30, 300, 1000} {
		b.Run(fmt.Sprint("nodes=", nodes), func(b *testing.B) {
			s := calm(nodes)
			s.splitKeys, s.weather.Latency, s.syncTime, s.maxDrift = keySpace[1:], 200*time.Microsecond, time.Millisecond, 100
			var took []time.Duration
			for seed := uint64(0); b.Loop(); seed++ {
				c := newCluster(world.New(seed), Options{Seed: seed}, s)
				err := c.world.Run(c.driver, 100*maxEvents, func() {
					c.found()
					a, _ := c.writers()
					for i := range 320 {
						w := c.mustPut(a, keySpace[i%len(keySpace)])
						took = append(took, w.Returned-w.Invoked)
					}
					c.shutDown()
				})
				if err != nil {
					b.Fatal(err)
				}
			}
			slices.Sort(took)
			b.ReportMetric(took[len(took)/2].Seconds()*1000, "p50-ms")
			b.ReportMetric(took[len(took)*99/100].Seconds()*1000, "p99-ms")
		})
	}
}
