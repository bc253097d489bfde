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

// BenchmarkWideCalls times one caller's calls of many keys.
func BenchmarkWideCalls(b *testing.B) {
	b.Setenv("GOMAXPROCS", "2")
	kv, value := start(b).connect(b, clientv3.Config{}), strings.Repeat("x", 256)
	each := func(from, to int, op func(key string) clientv3.Op) (ops []clientv3.Op) {
		for i := from; i < to; i++ {
			ops = append(ops, op(fmt.Sprintf("wide/%05d", i)))
		}
		return ops
	}
	fill := func() {
		for from := 0; from < 10_000; from += 1000 {
			must(kv.Txn(b.Context()).Then(each(from, from+1000, func(key string) clientv3.Op { return clientv3.OpPut(key, value) })...).Commit())
		}
	}
	b.Run("Get1000", func(b *testing.B) {
		fill()
		for gets := each(0, 1000, func(key string) clientv3.Op { return clientv3.OpGet(key) }); b.Loop(); {
			for _, r := range must(kv.Txn(b.Context()).Then(gets...).Commit()).Responses {
				if kvs := r.GetResponseRange().Kvs; len(kvs) != 1 || string(kvs[0].Value) != value {
					b.Fatalf("got %v", kvs)
				}
			}
		}
	})
	b.Run("Delete10000", func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			fill()
			b.StartTimer()
			if n := must(kv.Delete(b.Context(), "wide/", clientv3.WithPrefix())).Deleted; n != 10_000 {
				b.Fatalf("%d keys were deleted", n)
			}
		}
	})
}
