//go:build integration

package client_test

import (
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
)

// BenchmarkIdempotencyKey gives the cost of each kind of key, for a put and for an invoice that adds to one busy balance in another range.
func BenchmarkIdempotencyKey(b *testing.B) {
	s := newSpace(b, c, 1, 2, 3)
	value := make([]byte, 256)
	for _, shape := range []string{"put", "invoice"} {
		for _, callers := range []int{1, 256} {
			for _, kind := range [][2]string{{"none"}, {"automatic", "ebb-auto:"}, {"own", "message-"}} {
				b.Run(fmt.Sprintf("%s/%d/%s", shape, callers, kind[0]), func(b *testing.B) {
					timeCallers(b, callers, func(int) error {
						txn := client.Txn{Then: []client.Write{client.Put(append(s.key(1), rand.Text()...), value)}}
						if shape == "invoice" {
							txn.Then = append(txn.Then, client.Add(s.key(2), 1))
						}
						if kind[1] != "" {
							txn.IdempotencyKey = kind[1] + rand.Text()
						}
						_, err := s.Txn(ctx, txn)
						return err
					})
				})
			}
		}
	}
}

// timeCallers shares b.N calls among some callers, each of which makes one at a time.
func timeCallers(b *testing.B, callers int, call func(caller int) error) {
	took := make([]time.Duration, b.N)
	var next atomic.Int64
	var running sync.WaitGroup
	for caller := range callers {
		running.Go(func() {
			for i := next.Add(1) - 1; i < int64(b.N); i = next.Add(1) - 1 {
				began := time.Now()
				if err := call(caller); err != nil {
					b.Error(err)
				}
				took[i] = time.Since(began)
			}
		})
	}
	running.Wait()
	slices.Sort(took)
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "calls/s")
	b.ReportMetric(took[b.N/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(took[b.N-1].Seconds()*1000, "max-ms")
}
