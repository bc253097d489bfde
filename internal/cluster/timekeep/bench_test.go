package timekeep

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/sched"
)

// BenchmarkBusyRounds compares direct and relayed rounds in simulated time, while every node needs one at every beat.
// Run it with -benchtime 1x.
func BenchmarkBusyRounds(b *testing.B) {
	defer func(shipped int) { directUpTo = shipped }(directUpTo)
	for _, roundTrip := range []time.Duration{200 * time.Microsecond, 600 * time.Microsecond, 3 * time.Millisecond} {
		for _, size := range []uint32{12, 20, 30, 40, 60, 100, 300, 1000} {
			for i, way := range []string{"relayed", "direct"} {
				b.Run(fmt.Sprintf("trip=%v/nodes=%d/%s", roundTrip, size, way), func(b *testing.B) {
					directUpTo = i * int(size)
					for b.Loop() {
						n := newNetwork(b, size, sixKeepers())
						n.latency = roundTrip / 2
						n.reportBusyRounds(b)
					}
				})
			}
		}
	}
}

func (n *network) reportBusyRounds(b *testing.B) {
	const beats = 200
	var all []*outcome
	for range beats {
		for _, m := range n.members {
			all = append(all, n.begin(m.Id, waiter{}))
		}
		n.sleep(sched.BeatEvery)
	}
	busiest := slices.Max(slices.Collect(maps.Values(n.received)))
	var sum time.Duration
	for _, o := range all {
		sum += n.mustEnd(o).took
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(sum.Seconds()*1000/float64(len(all)), "mean-ms")
	b.ReportMetric(float64(busiest)/(beats*sched.BeatEvery).Seconds(), "busiest-msgs/s")
}
