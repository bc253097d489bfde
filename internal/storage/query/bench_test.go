package query_test

import (
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// BenchmarkPlainMix is the storage work behind the plain mix. The cache of latest values takes the
// hot reads, so those that arrive here are close to uniform.
func BenchmarkPlainMix(tb *testing.B) {
	b, n := newBench(tb), *benchKeys
	b.write(n, "", inOrder)
	b.rest()
	loaded := b.now
	b.report("write", 5*n, func() {
		b.write(5*n, "", b.skewed)
		b.rest()
	})
	b.ReportMetric(float64(b.engine.DiskBytes())/float64(6*n), "disk-B/version")
	b.report("get", n/10, func() { b.gets(n/10, b.uniform) })
	b.report("row-now", n, func() { b.run(scan(b.now, false), n) })
	b.report("row-asof", n, func() { b.run(scan(loaded, false), n) })
}

// BenchmarkBulkLoad writes about a gigabyte as fast as Pressure allows.
func BenchmarkBulkLoad(tb *testing.B) {
	for _, order := range []string{"ascending", "random"} {
		tb.Run(order, func(tb *testing.B) {
			b, n := newBench(tb), 3**benchKeys+*benchKeys/2
			index := func(i int) int { return i%64*n + i/64 } // 64 ranges, each filled in order
			if order == "random" {
				index = func(int) int { return b.Int() }
			}
			start := time.Now()
			b.report("write", n, func() {
				b.write(n, "", index)
				b.ReportMetric(time.Since(start).Seconds(), "s")
				b.rest()
			})
			b.ReportMetric(b.longestCommit.Seconds()*1000, "longest-commit-ms")
			b.ReportMetric(b.heldBack.Seconds(), "held-back-s")
		})
	}
}

// BenchmarkIncident reads just after a bad deploy has overwritten every other key.
func BenchmarkIncident(tb *testing.B) {
	b, n := newBench(tb), *benchKeys
	b.write(2*n, "", inOrder)
	before := b.now
	b.write(n, "bad", func(i int) int { return 2 * i })
	b.rest()
	b.report("row-asof", 2*n, func() { b.run(scan(before, false), 2*n) })
	b.report("row-now", 2*n, func() { b.run(scan(b.now, false), 2*n) })
	b.report("row-reverse", 2*n, func() { b.run(scan(b.now, true), 2*n) })
	for name, p := range map[string]*pb.Page{
		"plan-summary": {Query: &pb.Page_Plan{Plan: &pb.PlanQuery{To: before, OnlyTag: "bad", Summary: true}}},
		"diff-summary": {Query: &pb.Page_Diff{Diff: &pb.DiffQuery{From: before, Summary: true}}},
		"activity":     {Query: &pb.Page_Activity{Activity: &pb.ActivityQuery{From: before, Width: 100_000}}},
	} {
		p.At = b.now
		b.report(name, n, func() { b.run(p, n) })
	}
}

// BenchmarkDiff finds a hundredth of the keys, scattered, at once and again after other writes.
func BenchmarkDiff(tb *testing.B) {
	b, n := newBench(tb), *benchKeys
	b.write(n, "", inOrder)
	b.rest()
	from := b.now
	b.write(n/100, "bad", func(i int) int { return 100 * i })
	diff := &pb.Page{At: b.now, Query: &pb.Page_Diff{Diff: &pb.DiffQuery{From: from, Summary: true}}}
	measure := func(name string) {
		b.rest()
		b.ReportMetric(cpuOf(func() { b.run(diff, n/100) }).Seconds()*1000, name+"-ms")
		b.ReportMetric(cpuOf(func() { b.run(scan(diff.At, false), n) }).Seconds()*1000, name+"-scan-ms")
	}
	measure("fresh")
	b.write(2*n, "", b.uniform)
	measure("old")
}

// BenchmarkRewind compares a marker with copying the old values forward, which is what settling does.
// Each rewind hides one more version of every key, which is the worst case for reads.
func BenchmarkRewind(tb *testing.B) {
	for _, rewinds := range []int{1, 10} {
		tb.Run(fmt.Sprint(rewinds), func(tb *testing.B) {
			b, n := newBench(tb), *benchKeys/rewinds
			b.write(n, "", inOrder)
			var markers []*pb.Marker
			for job := range rewinds {
				to := b.now
				b.write(n, "bad", inOrder)
				b.now++
				markers = append(markers, &pb.Marker{Spans: []*pb.Span{keys.All()}, At: b.now, To: to, Job: uint64(job)})
			}
			measure := func(name string) {
				b.rest()
				b.ReportMetric(float64(b.engine.DiskBytes())/1e6, name+"-disk-MB")
				b.run(scan(b.now, false), n)
				b.report(name+"-get", 100_000, func() { b.gets(100_000, func(int) int { return b.IntN(n) }) })
				b.report(name+"-row", n, func() { b.run(scan(b.now, false), n) })
			}
			measure("before")
			start := time.Now()
			record, err := markers[0].MarshalVT()
			b.must(err)
			b.batch.SetRecord(1, "marker", record)
			b.commit()
			b.ReportMetric(float64(time.Since(start).Microseconds()), "marker-µs")
			b.view.Markers = markers
			measure("marker")
			start = time.Now()
			b.report("copied-key", n*rewinds, func() {
				b.settleAll()
				b.ReportMetric(time.Since(start).Seconds()/float64(rewinds), "copy-s")
				b.rest()
			})
			measure("copied")
		})
	}
}

func (b *bench) settleAll() {
	for ; len(b.view.Markers) > 0; b.view.Markers = b.view.Markers[1:] {
		b.pass(func(r *mvcc.Reader, from []byte) (*mvcc.Edits, []byte, error) { return r.Settle(from, 20_000) })
	}
}

// BenchmarkMillionVersions reports the cost of reads around a key with a million versions, divided
// by the cost of the same reads around a key with one, in the same database.
func BenchmarkMillionVersions(tb *testing.B) {
	const n, hot, plain = 100_000, 25_000, 75_000
	b := newBench(tb)
	b.write(n, "", inOrder)
	b.write(*benchKeys, "", func(int) int { return hot })
	b.rest()
	get := func(offset int) func(int) {
		return func(center int) { b.gets(2000, func(int) int { return center + offset }) }
	}
	across := func(reverse bool) func(int) {
		return func(center int) {
			p := scan(b.now, reverse)
			p.Spans = []*pb.Span{b.span(center-50, center+50)}
			for range 200 {
				b.run(p, 100)
			}
		}
	}
	for name, f := range map[string]func(int){"get": get(0), "before": get(-1), "after": get(1), "scan": across(false), "reverse": across(true)} {
		var many, one time.Duration
		for range 20 {
			many += cpuOf(func() { f(hot) })
			one += cpuOf(func() { f(plain) })
		}
		b.ReportMetric(float64(many)/float64(one), name+"-ratio")
	}
}

// BenchmarkCollection overwrites without end while it keeps as many old versions as there are keys.
// Then it stops writing, collects the rest and waits for the space to come back.
func BenchmarkCollection(tb *testing.B) {
	const rounds = 32
	b, n := newBench(tb), *benchKeys
	b.write(n, "", inOrder)
	var peak [2]uint64
	b.report("write", rounds*n/4, func() {
		for round := range rounds {
			b.write(n/4, "", b.skewed)
			b.collect(b.now - int64(n))
			peak[2*round/rounds] = max(peak[2*round/rounds], b.engine.DiskBytes())
		}
	})
	b.ReportMetric(float64(peak[0])/1e6, "first-half-peak-MB")
	b.ReportMetric(float64(peak[1])/1e6, "second-half-peak-MB")
	b.collect(b.now)
	time.Sleep(15 * time.Second)
	b.ReportMetric(float64(b.engine.DiskBytes())/1e6, "at-rest-MB")
	b.ReportMetric(float64(n*(32+256))/1e6, "live-MB")
}

func (b *bench) collect(upTo int64) {
	since := b.view.Threshold
	b.view.Threshold = upTo
	b.pass(func(r *mvcc.Reader, from []byte) (*mvcc.Edits, []byte, error) {
		return r.Collect(from, since, upTo, 20_000)
	})
}

// BenchmarkSnapshots copies ranges of 150 KB to another engine, sixteen at a time, and then all of them as one.
func BenchmarkSnapshots(tb *testing.B) {
	const rangeKeys = 500
	b, n := newBench(tb), *benchKeys
	b.write(n, "", inOrder)
	b.rest()
	to, start := newBench(tb), time.Now()
	var group errgroup.Group
	group.SetLimit(16)
	for i := range n / rangeKeys {
		span := b.span(i*rangeKeys, (i+1)*rangeKeys)
		group.Go(func() error { return copyRange(b.engine, to.engine, uint64(i), span, 1<<20, mvcc.ChangeIndexPlan{}) })
	}
	b.must(group.Wait())
	b.ReportMetric(float64(n/rangeKeys)/time.Since(start).Seconds(), "small/s")
	to.run(scan(b.now, false), n)

	start = time.Now()
	b.must(copyRange(b.engine, to.engine, 1, keys.All(), 1<<20, mvcc.ChangeIndexPlan{}))
	b.ReportMetric(float64(b.engine.DiskBytes())/1e6/time.Since(start).Seconds(), "large-MB/s")
	to.run(scan(b.now, false), n)
}

// BenchmarkIndex writes to 200 ranges with and without an index, and then looks for deploys that changed one key in a
// hundred and one in a thousand, under twice as many later writes as there are keys.
func BenchmarkIndex(tb *testing.B) {
	const ranges = 200
	for _, kept := range []string{"without", "with"} {
		tb.Run(kept, func(tb *testing.B) {
			b, n := newBench(tb), *benchKeys
			if kept == "with" {
				b.keepIndexes(ranges, n)
			}
			b.write(n, "load", inOrder)
			b.write(n, "earlier", b.uniform)
			from := b.now
			b.write(n/100, "bad", func(i int) int { return 100 * i })
			to := b.now
			b.write(n/1000, "few", func(i int) int { return 1000*i + 50 })
			few := b.now
			b.rest()
			b.report("write", 2*n, func() {
				b.write(2*n, "later", b.uniform)
				b.rest()
			})
			b.ReportMetric(float64(b.engine.DiskBytes())/float64(4*n), "disk-B/version")
			recent := b.now
			b.write(ranges, "latest", func(i int) int { return i * (n / ranges) })
			for _, q := range []struct {
				name string
				page *pb.Page
				want int
			}{
				{"diff", &pb.Page{At: to, Query: &pb.Page_Diff{Diff: &pb.DiffQuery{From: from, Summary: true}}}, n / 100},
				{"sparse-diff", &pb.Page{At: few, Query: &pb.Page_Diff{Diff: &pb.DiffQuery{From: to, Summary: true}}}, n / 1000},
				{"sparse-plan", &pb.Page{At: few, Query: &pb.Page_Chains{Chains: &pb.ChainsQuery{To: to, Rule: &pb.Rule{Filter: &pb.Filter{Tags: []string{"few"}}}}}}, 0},
				{"latest", &pb.Page{At: b.now, Query: &pb.Page_Diff{Diff: &pb.DiffQuery{From: recent, Summary: true}}}, ranges},
				{"chosen", &pb.Page{At: b.now, Query: &pb.Page_Chosen{Chosen: &pb.ChosenQuery{From: from, Filter: &pb.Filter{Tags: []string{"bad"}}}}}, n / 100},
				{"activity", &pb.Page{At: b.now, Query: &pb.Page_Activity{Activity: &pb.ActivityQuery{From: from, Width: int64(n)}}}, int(b.now - from)},
			} {
				b.ReportMetric(cpuOf(func() { b.runByRange(q.page, ranges, n, q.want) }).Seconds()*1000, q.name+"-ms")
			}
		})
	}
}
