package etcd_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// BenchmarkCalls reports the CPU time that three nodes spend on a call, with 512 in flight.
func BenchmarkCalls(b *testing.B) {
	b.Setenv("GOMAXPROCS", "2")
	c := start(b)
	db, kv, value := c.native(b), c.connect(b, clientv3.Config{}), strings.Repeat("x", 256)
	cpu := func() (total float64) {
		for id := range uint32(3) {
			total += must(db.NodeStatus(b.Context(), id+1)).CPUSeconds
		}
		return total
	}
	measure := func(name string, op func(key string) clientv3.Op) {
		b.Run(name, func(b *testing.B) {
			before := cpu()
			b.SetParallelism(512 / runtime.GOMAXPROCS(0))
			b.RunParallel(func(loop *testing.PB) {
				for loop.Next() {
					ctx, cancel := context.WithTimeout(b.Context(), 10*time.Second)
					must(kv.Do(ctx, op(fmt.Sprintf("%s/%d", splitKeys[rand.IntN(len(splitKeys))], rand.IntN(10_000)))))
					cancel()
				}
			})
			b.ReportMetric((cpu()-before)*1e6/float64(b.N), "cpu-µs/op")
		})
	}
	measure("Put", func(key string) clientv3.Op { return clientv3.OpPut(key, value) })
	measure("Range", func(key string) clientv3.Op { return clientv3.OpGet(key) })
}
