//go:build integration

package client_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ebbkv/ebb/client"
)

var manyTags = flag.Int("tags", 1_000_000, "how many tags BenchmarkManyTags writes under")

// BenchmarkManyTags gives every write a tag of its own, as a service does that tags each request. Run it with -benchtime 1x.
func BenchmarkManyTags(b *testing.B) {
	const ranges = 30
	var splits []int
	for i := range ranges {
		splits = append(splits, i)
	}
	s := newSpace(b, c, splits...)
	from := s.set("", map[int]string{0: "first"})
	var group errgroup.Group
	for caller := range 512 {
		group.Go(func() (err error) {
			for i := caller; i < *manyTags && err == nil; i += 512 {
				_, err = s.Txn(ctx, client.Txn{Tag: fmt.Sprint("request/", i), Then: []client.Write{client.Put(fmt.Appendf(s.key(i%ranges), "/%d", i), []byte("x"))}})
			}
			return err
		})
	}
	s.ok(group.Wait())
	b.ReportMetric(0, "ns/op")
	step := func(name string, want int, count func() int) {
		start := time.Now()
		s.same(count(), want)
		b.ReportMetric(float64(time.Since(start).Milliseconds()), name+"-ms")
	}
	step("activity", *manyTags, func() int {
		chart, err := s.Activity(ctx, s.all(), client.ActivityOptions{From: from})
		s.ok(err)
		return len(chart.Tags)
	})
	step("diff", *manyTags, func() int {
		summary, err := s.DiffSummary(ctx, s.all(), from, 0)
		s.ok(err)
		return len(summary.Tags)
	})
	step("preview-of-one", 1, func() int {
		return len(s.preview(client.RewindPlan{Spans: s.all(), Filter: client.Filter{Tags: []string{"request/7"}}}).Tags)
	})
	step("preview-of-all", *manyTags, func() int {
		return len(s.preview(client.RewindPlan{Spans: s.all(), Filter: client.Filter{TagPrefixes: []string{"request/"}}}).Tags)
	})
}
