//go:build integration

package client_test

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// BenchmarkGet has some callers get cached keys in 12 ranges, without a pause. It shows what a read's echo costs.
func BenchmarkGet(b *testing.B) {
	const ranges = 12
	s := newSpace(b, c)
	for i := range ranges {
		s.ok(s.Split(ctx, s.key(i)))
		_, err := s.Put(ctx, s.key(i), make([]byte, 256))
		s.ok(err)
	}
	spent := func() (cpuSeconds, packets float64) {
		for id := range uint32(len(endpoints)) {
			n, err := s.NodeStatus(ctx, id+1)
			s.ok(err)
			cpuSeconds, packets = cpuSeconds+n.CPUSeconds, packets+float64(n.PacketsSent)
		}
		return cpuSeconds, packets
	}
	for _, callers := range []int{1, 16, 256} {
		b.Run(fmt.Sprint("callers=", callers), func(b *testing.B) {
			took := make([]time.Duration, b.N)
			cpuBefore, packetsBefore := spent()
			var next atomic.Int64
			var running sync.WaitGroup
			for range callers {
				running.Go(func() {
					for i := int(next.Add(1)) - 1; i < b.N; i = int(next.Add(1)) - 1 {
						began := time.Now()
						if _, err := s.Get(ctx, s.key(i%ranges)); err != nil {
							b.Error(err)
						}
						took[i] = time.Since(began)
					}
				})
			}
			running.Wait()
			cpu, packets := spent()
			slices.Sort(took)
			b.ReportMetric(float64(took[b.N/2].Microseconds()), "p50-µs")
			b.ReportMetric((cpu-cpuBefore)*1e6/float64(b.N), "node-cpu-µs/op")
			b.ReportMetric((packets-packetsBefore)/float64(b.N), "packets/op")
		})
	}
}
