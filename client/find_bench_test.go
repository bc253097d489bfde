//go:build integration

package client_test

import (
	"fmt"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/ebbkv/ebb/client"
)

// BenchmarkChoosing has 200,000 transactions that each issue an invoice, a quarter of them in euros. It compares previewing
// the rewind of those with what a repair by tag takes: a diff and a preview. A preview is nearly all of a rewind's time.
func BenchmarkChoosing(b *testing.B) {
	const count, accounts, ranges = 200_000, 20_000, 4
	s := newSpace(b, c)
	key := func(kind string, i int) []byte { return fmt.Appendf(nil, "%s%d/%s/%06d", s.prefix, i%ranges, kind, i) }
	for i := range ranges {
		s.ok(s.Split(ctx, key("", i)))
	}
	began, bad := s.set("", map[int]string{0: "0"}), client.Filter{Tags: []string{"bad"}}
	var writers errgroup.Group
	writers.SetLimit(256)
	for i := range count {
		writers.Go(func() error {
			invoice := fmt.Appendf(nil, `{"customer":%d,"currency":%q,"total":%d.5,"status":"open"}`, i%accounts, []string{"EUR", "USD", "GBP", "JPY"}[i/7%4], i%900)
			_, err := s.Txn(ctx, client.Txn{Tag: "bad", Then: []client.Write{
				client.Put(key("invoice", i), invoice), client.Put(key("open", i), nil), client.Add(key("account", i%accounts), int64(i%900)),
			}})
			return err
		})
	}
	s.ok(writers.Wait())
	plan := client.RewindPlan{Spans: s.all(), To: began, Filter: bad, NotCounters: s.all()}
	b.Run("list", func(b *testing.B) {
		for b.Loop() {
			all, err := s.Transactions(ctx, s.all(), client.TransactionQuery{Filter: bad}).Collect()
			s.same([]any{len(all), err}, []any{count, nil})
		}
	})
	b.Run("tag", func(b *testing.B) {
		for b.Loop() {
			_, err := s.Diff(ctx, s.all(), client.DiffOptions{From: began}).Collect()
			s.ok(err)
			s.preview(plan).Close()
		}
	})
	b.Run("where", func(b *testing.B) {
		for b.Loop() {
			narrowed, _, err := s.Narrow(ctx, plan, client.NarrowOptions{Where: `key.contains("/invoice/") && after.currency == "EUR"`})
			s.ok(err)
			s.preview(narrowed).Close()
		}
	})
}
