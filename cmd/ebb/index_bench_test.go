//go:build integration

package main

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
)

var (
	indexRanges = flag.Int("index-ranges", 12, "how many ranges BenchmarkIndex divides the invoices among, of which the first has a million if they are few")
	indexRate   = flag.Int("index-rate", 30_000, "how many puts a second it sends to measure their cost")
)

var (
	invoices = []client.Span{client.Prefix([]byte("invoice/"))}
	byDue    = client.IndexSettings{Name: "by_due", Spans: invoices, On: "[value.status, value.due]"}
	// Each customer has one invoice in 100,000.
	byCustomer = client.IndexSettings{Name: "by_customer", Spans: invoices, On: "value.customer"}
)

const million = 1_000_000

var firstMillion = []client.Span{{Start: invoiceKey(0), End: invoiceKey(million)}}

// indexBench is a cluster of -fix-nodes nodes with -fix-rows invoices.
type indexBench struct {
	*testing.B
	cluster *devcluster.Cluster
	c       *client.Client
}

func (x indexBench) must(err error) {
	if x.Helper(); err != nil {
		x.Fatal(err)
	}
}

func startIndexBench(b *testing.B, ranges int) indexBench {
	options := devcluster.Options{
		Nodes:    *fixNodes,
		Wrap:     func(int) []string { return []string{"env", "GOMAXPROCS=2"} },
		NodeArgs: func(int) []string { return []string{"--memory", "4GiB"} },

		Undeclared: true, // since release 0.5.0 knows of no counters
	}
	for i := range ranges {
		first := i * *fixRows / ranges
		if i > 0 && ranges <= 24 && *fixRows > million {
			first = million + (i-1)*(*fixRows-million)/(ranges-1)
		}
		options.SplitKeys = append(options.SplitKeys, invoiceKey(first))
	}
	x := indexBench{B: b, cluster: devtest.Start(b, options)}
	var err error
	x.c, err = client.Open(client.Options{Endpoints: x.cluster.Endpoints(), Timeout: time.Minute})
	x.must(err)
	b.Cleanup(func() { x.c.Close() })
	_, err = x.c.Configure(b.Context(), client.Settings{RangeBytes: 4 << 30})
	x.must(err)
	x.must(rewrite(b.Context(), 500, inBatches(b.Context(), x.c), func(n int) []byte { return invoiceValue(n, false, 0) }))
	x.awaitRest()
	return x
}

// awaitRest waits for the compactions of what has been written, for five seconds at most.
func (x indexBench) awaitRest() {
	for range 10 {
		if x.cores(500*time.Millisecond) < 0.15*float64(*fixNodes) {
			return
		}
	}
}

func (x indexBench) cores(over time.Duration) float64 {
	began := time.Now()
	before, _ := usageOf(x.cluster)
	time.Sleep(over)
	after, _ := usageOf(x.cluster)
	return (after - before) / time.Since(began).Seconds()
}

// build returns the seconds that an index takes to be ready.
func (x indexBench) build(s client.IndexSettings) float64 {
	began, indexes := time.Now(), client.IndexesOf(x.c)
	x.must(indexes.Add(x.Context(), s))
	for {
		index, err := indexes.Get(x.Context(), s.Name)
		if x.must(err); index.Ready() {
			return time.Since(began).Seconds()
		}
		time.Sleep(200 * time.Millisecond)
	}
}

// median returns the milliseconds of a call, which is repeated for some time.
func (x indexBench) median(over time.Duration, call func()) float64 {
	var times []time.Duration
	for began := time.Now(); time.Since(began) < over; {
		start := time.Now()
		call()
		times = append(times, time.Since(start))
	}
	slices.Sort(times)
	return times[len(times)/2].Seconds() * 1000
}

// lookUp fails unless the lookup has so many rows, and each has some text.
func (x indexBench) lookUp(name string, opts client.LookupOptions, rows int, text string) {
	found, err := client.IndexesOf(x.c).Lookup(x.Context(), name, opts).Collect()
	if x.must(err); len(found) != rows || slices.ContainsFunc(found, func(row client.IndexRow) bool { return !bytes.Contains(row.Value, []byte(text)) }) {
		x.Fatalf("%+v has %d rows, want %d with %s", opts, len(found), rows, text)
	}
}

// compareWithGets finds 20 invoices among the first million, and gets one.
func (x indexBench) compareWithGets() {
	defer profile(x.B, x.cluster, "one-range")()
	_, err := x.c.Aggregate(x.Context(), firstMillion, client.Current, client.Aggregate{Sum: "value.total"}) // so that both find the blocks cached
	x.must(err)
	x.ReportMetric(x.median(time.Second, func() {
		_, err := x.c.Get(x.Context(), invoiceKey(rand.IntN(million)))
		x.must(err)
	}), "get-ms")
	x.ReportMetric(x.median(2*time.Second, func() {
		customer := rand.IntN(100_000 - 1)
		x.lookUp(byCustomer.Name, client.LookupOptions{AtLeast: customer, AtMost: customer + 1, Spans: firstMillion}, 20, "")
	}), "20-rows-ms")
}

// BenchmarkIndexOfOneRange has a million invoices in one range. Run it with -benchtime 1x.
func BenchmarkIndexOfOneRange(b *testing.B) {
	defer func(rows int) { *fixRows = rows }(*fixRows)
	*fixRows = million
	b.Run("rare", func(b *testing.B) {
		x := startIndexBench(b, 1)
		x.build(byCustomer)
		x.compareWithGets()
	})
	b.Run("common", benchmarkCommonValue)
}

// benchmarkCommonValue has all invoices open at first. It then pays all but 20, which leaves the others' postings stale.
func benchmarkCommonValue(b *testing.B) {
	x, first := startIndexBench(b, 1), firstMillion
	x.build(byDue)
	open := client.LookupOptions{Equal: []any{"open"}, Spans: first, Limit: 20}
	b.ReportMetric(x.median(time.Second/2, func() { x.lookUp(byDue.Name, open, 20, `"open"`) }), "common-ms")
	tenant := client.LookupOptions{Equal: []any{"open"}, Spans: []client.Span{{Start: invoiceKey(million / 2), End: invoiceKey(million/2 + 20)}}}
	b.ReportMetric(x.median(time.Second/2, func() { x.lookUp(byDue.Name, tenant, 20, `"open"`) }), "small-span-ms")

	open.Limit = 0
	x.must(rewrite(b.Context(), 500, inBatches(b.Context(), x.c), func(n int) []byte {
		return bytes.Replace(invoiceValue(n, false, 0), []byte(`"open"`), []byte(`"paid"`), min(n%50_000, 1))
	}))
	began := time.Now()
	for took := time.Hour; took > 5*time.Millisecond && time.Since(began) < 30*time.Second; {
		start, isFirst := time.Now(), took == time.Hour
		x.lookUp(byDue.Name, open, 20, `"open"`)
		if took = time.Since(start); isFirst {
			b.ReportMetric(took.Seconds()*1000, "stale-first-ms")
		}
	}
	b.ReportMetric(time.Since(began).Seconds(), "stale-for-s")
	b.ReportMetric(x.median(time.Second/2, func() { x.lookUp(byDue.Name, open, 20, `"open"`) }), "stale-later-ms")
}

// BenchmarkIndex builds an index beside other requests, and finds one customer's invoices in all the ranges and in one.
// Run it with -benchtime 1x.
func BenchmarkIndex(b *testing.B) {
	x, ctx := startIndexBench(b, *indexRanges), b.Context()
	var others bystanders
	var sending sync.WaitGroup
	traffic, stop := context.WithCancel(ctx)
	sending.Go(func() { others.run(traffic, x.c) })
	time.Sleep(time.Second)
	others.take()
	p99s := func(name string) {
		gets, updates := others.take()
		b.ReportMetric(gets, name+"-get-p99-ms")
		b.ReportMetric(updates, name+"-update-p99-ms")
	}
	time.Sleep(3 * time.Second)
	p99s("calm")
	wait := profile(b, x.cluster, "build")
	b.ReportMetric(x.build(byCustomer), "build-s")
	p99s("build")
	wait()
	stop()
	if sending.Wait(); others.failed > 0 {
		b.Fatalf("%d other requests failed", others.failed)
	}
	x.awaitRest()

	wait = profile(b, x.cluster, "wide")
	b.ReportMetric(x.median(2*time.Second, func() {
		customer := rand.IntN(100_000)
		x.lookUp(byCustomer.Name, client.LookupOptions{Equal: []any{customer}, At: client.AsOfNow}, *fixRows/100_000, fmt.Sprintf(`"customer":%d,`, customer))
	}), "lookup-ms")
	wait()
	b.ReportMetric(x.median(time.Second, func() {
		x.lookUp(byCustomer.Name, client.LookupOptions{AtLeast: rand.IntN(50_000), At: client.AsOfNow, Limit: 100}, 100, "")
	}), "first-100-ms")
	b.ReportMetric(x.median(2*time.Second, func() {
		found, err := x.c.Scan(ctx, invoices, client.ScanOptions{At: client.AsOfNow, Where: fmt.Sprint("value.customer == ", rand.IntN(100_000)), Unordered: true}).Collect()
		if x.must(err); len(found) != *fixRows/100_000 {
			b.Fatalf("a scan has %d rows", len(found))
		}
	}), "scan-ms")
	index, err := client.IndexesOf(x.c).Get(ctx, byCustomer.Name)
	x.must(err)
	b.ReportMetric(float64(index.Bytes)/3/float64(*fixRows), "bytes/posting")
	if *indexRanges <= 24 {
		x.compareWithGets()
	}
}

// BenchmarkIndexedPuts measures the nodes' processor time for a put, singly and in batches, in a new cluster without an index and in one with.
// Run it with -benchtime 1x, and its plain half with EBB_TEST_BINARY for an earlier release.
func BenchmarkIndexedPuts(b *testing.B) {
	for _, name := range []string{"plain", "indexed"} {
		b.Run(name, func(b *testing.B) {
			x := startIndexBench(b, *indexRanges)
			if name == "indexed" {
				x.build(byCustomer)
			}
			x.costOfPuts("warm", 1, 2)
			b.ReportMetric(x.costOfPuts(name+"-lone", 1, 5), "lone-µs")
			b.ReportMetric(x.costOfPuts(name+"-batched", 100, 12), "batched-µs")
		})
	}
}

// costOfPuts returns the microseconds for each. Every put changes the indexed value. It is too short for many compactions, which BenchmarkPostings has.
func (x indexBench) costOfPuts(step string, size, seconds int) float64 {
	x.awaitRest()
	defer profile(x.B, x.cluster, step)()
	const senders = 512
	rate := *indexRate * min(size, 5) / size
	before, _ := usageOf(x.cluster)
	began := time.Now()
	sched.Parallel(sched.Real, rate*seconds, senders, func(i int) {
		time.Sleep(time.Until(began.Add(time.Duration(i) * time.Second / time.Duration(rate))))
		writes, first := make([]client.Write, size), rand.IntN(*fixRows-size)
		for n := range writes {
			writes[n] = client.Put(invoiceKey(first+n), invoiceValue(rand.IntN(*fixRows), false, 0))
		}
		if _, err := x.c.Txn(x.Context(), client.Txn{Then: writes}); err != nil {
			x.Error(err)
		}
	})
	after, _ := usageOf(x.cluster)
	return (after - before) * 1e6 / float64(rate*seconds*size)
}
