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
	for _, size := range []struct{ nodes, dead int }{{3, 0}, {5, 0}, {9, 0}, {9, 2}, {12, 0}, {30, 0}, {300, 0}, {1000, 0}} {
		b.Run(fmt.Sprintf("nodes=%d/dead=%d", size.nodes, size.dead), func(b *testing.B) {
			s := calm(size.nodes)
			s.splitKeys, s.weather.Latency, s.syncTime, s.maxDrift = keySpace[1:], 200*time.Microsecond, time.Millisecond, 100
			var took []time.Duration
			for seed := uint64(0); b.Loop(); seed++ {
				c := newCluster(world.New(seed), Options{Seed: seed}, s)
				err := c.world.Run(c.driver, 100*maxEvents, func() {
					c.found()
					for _, m := range c.machines[:size.dead] { // one at a time, so that no range loses its majority
						c.crash(m)
						c.driver.Sleep(10 * time.Minute)
					}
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

// BenchmarkBusyPut reports how long puts take beside other traffic, on a network where a hop takes 3 ms on average, as it does
// on crowded virtual machines. Run it with -benchtime 1x -fleet-nodes N -fleet-ranges 4 -fleet-rate 2000.
func BenchmarkBusyPut(b *testing.B) {
	for b.Loop() {
		inFleet(b, *fleetNodes, *fleetRanges, 0, func(f *fleet) {
			f.network.Weather.Latency = 2400 * time.Microsecond
			t := f.offer(1+f.nodes/20, 100*float64(f.nodes), even)
			f.driver.Sleep(5 * time.Second) // while the clients learn routes and connect
			t.rate = *fleetRate * float64(f.nodes)
			f.driver.Sleep(time.Second / 5)
			t.puts = nil
			p := f.countPost()
			f.driver.Sleep(time.Second / 2)
			slices.Sort(t.puts)
			b.ReportMetric(t.puts[len(t.puts)/2].Seconds()*1000, "p50-ms")
			b.ReportMetric(t.puts[len(t.puts)*99/100].Seconds()*1000, "p99-ms")
			b.ReportMetric(2*float64(p.byKind["round"].messages)/float64(f.nodes), "round-msgs/node/s")
			b.ReportMetric(2*float64(p.byAddress[f.having(f.epochOn(f.machines[0]).KeeperIDs())[0].address].messages), "keeper-msgs/s")
			b.ReportMetric(2*float64(p.byKind["Packet"].messages)/float64(f.nodes), "packets/node/s")
			t.stop()
		})
	}
}
