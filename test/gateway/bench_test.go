//go:build integration

package gateway

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
)

// BenchmarkHop compares calls to three nodes with TLS, made directly and through a gateway. Each client makes one call at a time.
// A fifth of the calls are puts, but for those of a lone client, which are timed by kind. Run it with -benchtime 1x.
func BenchmarkHop(b *testing.B) {
	h := start(b)
	token := h.addUser(b, "bench", client.CanRead, client.CanWrite)
	for _, load := range []struct {
		name          string
		clients, puts int
	}{{"get", 1, 0}, {"put", 1, 100}, {"mix-of-16", 16, 20}, {"mix-of-256", 256, 20}} {
		for _, way := range []string{"direct", "gateway"} {
			b.Run(load.name+"/"+way, func(b *testing.B) {
				endpoints := h.Endpoints()
				if way == "gateway" {
					endpoints = []string{h.gateway.Address}
				}
				var clients []*client.Client
				for range load.clients {
					clients = append(clients, h.open(b, token, endpoints...))
				}
				callFor(b, clients, load.puts, time.Second)
				const length = 2 * time.Second
				nodes, gateway := h.cpuSeconds(b, h.Endpoints()...), h.cpuSeconds(b, h.gateway.Address)
				took := callFor(b, clients, load.puts, length)
				calls := float64(len(took))
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(calls/length.Seconds(), "calls/s")
				b.ReportMetric(float64(took[len(took)/2].Microseconds()), "p50-µs")
				b.ReportMetric(float64(took[len(took)*99/100].Microseconds()), "p99-µs")
				b.ReportMetric((h.cpuSeconds(b, h.Endpoints()...)-nodes)*1e6/calls, "nodes-µs")
				b.ReportMetric((h.cpuSeconds(b, h.gateway.Address)-gateway)*1e6/calls, "gateway-µs")
			})
		}
	}
}

func (h *host) cpuSeconds(t testing.TB, addresses ...string) (sum float64) {
	for _, address := range addresses {
		sum += h.metric(t, address, "process_cpu_seconds_total")
	}
	return sum
}

// callFor returns how long each call took, in order.
func callFor(b *testing.B, clients []*client.Client, putPercent int, length time.Duration) []time.Duration {
	var over atomic.Bool
	time.AfterFunc(length, func() { over.Store(true) })
	var running sync.WaitGroup
	each := make([][]time.Duration, len(clients))
	for i, db := range clients {
		running.Go(func() {
			hot := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.01, 100, 100_000)
			for !over.Load() {
				key, began := fmt.Appendf(nil, "a/%d/%d", rand.IntN(9), hot.Uint64()), time.Now()
				if rand.IntN(100) < putPercent {
					must(db.Put(b.Context(), key, key))
				} else if v, err := db.Get(b.Context(), key); !errors.Is(err, client.ErrNotFound) && string(v.Value) != string(key) {
					b.Errorf("%s holds %q: %v", key, v.Value, err)
				}
				each[i] = append(each[i], time.Since(began))
			}
		})
	}
	running.Wait()
	return slices.Sorted(slices.Values(slices.Concat(each...)))
}
