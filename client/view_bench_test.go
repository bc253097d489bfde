//go:build integration

package client_test

import (
	"fmt"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/ebbkv/ebb/client"
)

// BenchmarkAfterRewind compares reading invoices as a preview would leave them with reading them as of the time that it
// goes back to. A bad deploy has rewritten some, each in a transaction of its own. One in 40 of those has been paid since, and so stays.
func BenchmarkAfterRewind(b *testing.B) {
	for _, damagedOneIn := range []int{100, 2, 1} {
		b.Run(fmt.Sprint("one-in-", damagedOneIn), func(b *testing.B) { readAfterRewind(b, damagedOneIn) })
	}
}

func readAfterRewind(b *testing.B, damagedOneIn int) {
	const count, ranges, batch = 400_000, 4, 1000
	s := newSpace(b, c)
	key := func(i int) []byte { return fmt.Appendf(nil, "%sinvoice/%07d", s.prefix, i) }
	for i := range ranges {
		s.ok(s.Split(ctx, key(i*count/ranges)))
	}
	write := func(tag string, every, factor int) client.Timestamp {
		var writers errgroup.Group
		writers.SetLimit(8)
		for first := 0; first < count; first += batch {
			var writes []client.Write
			for i := first + (every-first%every)%every; i < first+batch; i += every {
				writes = append(writes, client.Put(key(i), fmt.Appendf(nil, `{"customer":%d,"currency":"EUR","total":%d.5,"status":%q}`, i%20_000, i%900*factor, tag)))
			}
			if len(writes) > 0 {
				writers.Go(func() error { _, err := s.WithTag(tag).Batch(ctx, writes); return err })
			}
		}
		s.ok(writers.Wait())
		now, err := s.Now(ctx)
		s.ok(err)
		return now
	}
	to := write("good", 1, 1)
	write("bad", damagedOneIn, 100)
	write("paid", 40*damagedOneIn, 100)
	_, view := s.save(s.repairOf(to, "bad"))
	for _, read := range []struct {
		name string
		opts client.ScanOptions
	}{{"as-of", client.ScanOptions{At: to}}, {"after", client.ScanOptions{AfterRewind: view}}} {
		b.Run("scan/"+read.name, func(b *testing.B) {
			for b.Loop() {
				n := 0
				for _, err := range s.Scan(ctx, s.all(), read.opts).Borrow() {
					if n++; err != nil {
						b.Fatal(err)
					}
				}
				s.same(n, count)
			}
		})
		b.Run("sum/"+read.name, func(b *testing.B) {
			for b.Loop() {
				totals, err := s.Aggregate(ctx, s.all(), read.opts.At, client.Aggregate{Sum: "value.total", AfterRewind: read.opts.AfterRewind})
				s.ok(err)
				s.same(totals.Groups[0].Count, count)
			}
		})
	}
}
