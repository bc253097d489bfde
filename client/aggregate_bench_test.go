package client_test

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
)

// BenchmarkSum totals a million invoices in euros by tenant: on the nodes, and in a client that scans them.
func BenchmarkSum(b *testing.B) {
	const count, ranges, tenants = 1_000_000, 12, 50
	s := newSpace(b, c)
	for i := range ranges {
		s.ok(s.Split(ctx, fmt.Appendf(nil, "%s%08d", s.prefix, i*count/ranges)))
	}
	s.fill(count, func(i int) string {
		return fmt.Sprintf(`{"id":"inv-%08d","tenant":"t%d","customer":{"name":"Customer %d","country":"DE"},"currency":%q,"total":%d.%02d,"status":"open",`+
			`"issued":"2026-03-01T14:01:00Z","lines":[{"sku":"seat","quantity":3,"price":400},{"sku":"support","quantity":1,"price":34.5}]}`,
			i, i*i%1009%tenants, i%9973, []string{"EUR", "USD", "GBP"}[i%3], i%5000, i%100)
	})
	euros := client.Aggregate{Where: `value.currency == "EUR"`, Sum: "value.total", GroupBy: "value.tenant"}
	sum := func(b *testing.B) {
		if totals, err := s.Aggregate(ctx, s.all(), client.AsOfNow, euros); err != nil || len(totals.Groups) != tenants {
			b.Errorf("%d groups, and %v", len(totals.Groups), err)
		}
	}
	b.Run("nodes", func(b *testing.B) {
		defer reportTraffic(b)()
		for b.Loop() {
			sum(b)
		}
	})
	for _, summing := range []bool{false, true} {
		b.Run(fmt.Sprint("writes/summing=", summing), func(b *testing.B) {
			var done atomic.Bool
			var sums sync.WaitGroup
			sums.Go(func() {
				for summing && !done.Load() {
					sum(b)
				}
			})
			timeSmallWrites(b)
			done.Store(true)
			sums.Wait()
		})
	}
	b.Run("client", func(b *testing.B) {
		defer reportTraffic(b)()
		for b.Loop() {
			sums := map[string]float64{}
			for row, err := range s.Scan(ctx, s.all(), client.ScanOptions{At: client.AsOfNow, Unordered: true}).Borrow() {
				var invoice struct {
					Tenant, Currency string
					Total            float64
				}
				if err == nil {
					err = json.Unmarshal(row.Value, &invoice)
				}
				if err != nil {
					b.Fatal(err)
				}
				if invoice.Currency == "EUR" {
					sums[invoice.Tenant] += invoice.Total
				}
			}
			s.same(len(sums), tenants)
		}
	})
}

// reportTraffic reports, on Linux, the bytes that cross the loopback interface until the result is called.
func reportTraffic(b *testing.B) func() {
	read := func() (n float64) {
		counts, _ := os.ReadFile("/proc/net/dev")
		_, loopback, _ := strings.Cut(string(counts), "lo:")
		_, _ = fmt.Sscan(loopback, &n)
		return n
	}
	before := read()
	return func() { b.ReportMetric((read()-before)/float64(b.N), "net-B/op") }
}

// timeSmallWrites makes 500 puts a second, each timed from when it was due. An iteration is one second of them.
func timeSmallWrites(b *testing.B) {
	const rate = 500
	s := newSpace(b, c)
	var took []time.Duration
	for b.Loop() {
		second, began := make([]time.Duration, rate), time.Now()
		var puts sync.WaitGroup
		for i := range second {
			due := began.Add(time.Duration(i) * time.Second / rate)
			time.Sleep(time.Until(due))
			puts.Go(func() {
				if _, err := s.Put(ctx, s.key(i), []byte("1")); err != nil {
					b.Error(err)
				}
				second[i] = time.Since(due)
			})
		}
		puts.Wait()
		took = append(took, second...)
	}
	slices.Sort(took)
	b.ReportMetric(float64(took[len(took)*99/100].Microseconds()), "p99-µs")
}
