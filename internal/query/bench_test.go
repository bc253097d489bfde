package query_test

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/keys"
	"github.com/ebbkv/ebb/internal/mvcc"
	"github.com/ebbkv/ebb/internal/pb"
	"github.com/ebbkv/ebb/internal/query"
)

// Each benchmark builds a database on disk and reports a few figures from it. Run them with -benchtime 1x.
var benchKeys = flag.Int("keys", 1_000_000, "how many keys the benchmarks load")

// bench is one node's engine, with 32-byte keys and 256-byte random values.
type bench struct {
	*testing.B
	*rand.Rand
	engine  *mvcc.Engine
	batch   *mvcc.Batch
	random  *rand.ChaCha8
	now     int64
	markers []*pb.Marker
	keyBuf  [32]byte
	value   [256]byte
	// longestCommit is the longest that a store's loop would have been blocked; heldBack is the time spent waiting for Pressure to fall.
	longestCommit, heldBack time.Duration
}

func newBench(tb *testing.B) *bench {
	engine, err := mvcc.Open(mvcc.Options{Dir: tb.TempDir(), Memory: 600 << 20})
	b := &bench{B: tb, engine: engine, random: rand.NewChaCha8([32]byte{}), now: 1_800_000_000_000_000}
	b.must(err)
	b.Rand, b.batch = rand.New(b.random), engine.NewBatch()
	b.Cleanup(func() { b.must(engine.Close()) })
	b.ReportMetric(0, "ns/op")
	return b
}

func (b *bench) must(err error) {
	if err != nil {
		b.Fatal(err)
	}
}

// key is valid until the next call.
func (b *bench) key(i int) []byte {
	key := append(b.keyBuf[:0], "invoice/000000000000000000000000"...)
	for place := len(key) - 1; i > 0; place, i = place-1, i/10 {
		key[place] = '0' + byte(i%10)
	}
	return key
}

// write makes count writes, in batches of 64 that each rewrite a record as a store would.
func (b *bench) write(count int, tag string, index func(n int) int) {
	for n := range count {
		b.now++
		_, _ = b.random.Read(b.value[:])
		b.batch.Write(mvcc.User, b.key(index(n)), b.now, mvcc.Stored{Exists: true, Value: b.value[:], Tag: tag, Client: 1, Sequence: uint64(n)})
		if n%64 == 63 || n == count-1 {
			b.batch.SetRecord(b.Uint64N(32), "applied", binary.BigEndian.AppendUint64(b.value[:32], uint64(b.now)))
			b.commit()
		}
	}
}

func (b *bench) commit() {
	start := time.Now()
	b.must(b.batch.Commit())
	committed := time.Now()
	b.longestCommit = max(b.longestCommit, committed.Sub(start))
	if b.engine.Pressure() >= 1 {
		for b.engine.Pressure() >= 1 {
			time.Sleep(time.Millisecond)
		}
		b.heldBack += time.Since(committed)
	}
}

func inOrder(n int) int { return n }

func (b *bench) uniform(int) int { return b.IntN(*benchKeys) }

// skewed is close to a scrambled Zipfian 0.99: the logarithm of the rank is uniform.
func (b *bench) skewed(int) int {
	rank := uint64(math.Pow(float64(*benchKeys), b.Float64()))
	return int(rank * 0x9e3779b97f4a7c15 >> 1 % uint64(*benchKeys))
}

// rest flushes, and waits until compactions have stopped using the processor.
func (b *bench) rest() {
	b.must(b.engine.Flush())
	for cpuOf(func() { time.Sleep(500 * time.Millisecond) }) > 10*time.Millisecond {
	}
}

// cpuOf returns the processor time that the whole process uses while f runs.
func cpuOf(f func()) time.Duration {
	var before, after syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &before)
	f()
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &after)
	return time.Duration(after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano())
}

// report gives the processor time of f, which does count things, in microseconds for each.
func (b *bench) report(name string, count int, f func()) {
	b.ReportMetric(float64(cpuOf(f).Nanoseconds())/1000/float64(count), "µs/"+name)
}

func (b *bench) read(f func(*mvcc.Reader)) {
	r, err := b.engine.NewReader(mvcc.View{Markers: b.markers})
	b.must(err)
	f(r)
	b.must(r.Close())
}

func (b *bench) gets(count int, index func(int) int) {
	for n := range count {
		b.read(func(r *mvcc.Reader) {
			if v, err := r.Get(b.key(index(n)), math.MaxInt64); err != nil || !v.Exists {
				b.Fatal(v, err)
			}
		})
	}
}

// run pages through a query, over every key unless it has spans, and checks the number of items.
func (b *bench) run(p *pb.Page, want int) {
	p = p.CloneVT()
	if p.Spans == nil {
		p.Spans = []*pb.Span{keys.All()}
	}
	var count uint64
	for len(p.Spans) > 0 {
		b.read(func(r *mvcc.Reader) {
			page, err := query.Run(r, p)
			b.must(err)
			count += page.Count
			continueAfter(p, page)
		})
	}
	if count != uint64(want) {
		b.Fatalf("%v found %d, want %d", p, count, want)
	}
}

func scan(at int64, reverse bool) *pb.Page {
	return &pb.Page{At: at, Query: &pb.Page_Rows{Rows: &pb.RowsQuery{Reverse: reverse}}}
}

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
			b.markers = markers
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
	for from := []byte(nil); len(b.markers) > 0; b.commit() {
		b.read(func(r *mvcc.Reader) {
			edits, resume, err := r.Settle(from, 20_000)
			b.must(err)
			b.batch.Apply(edits)
			if from = resume; from == nil {
				b.markers = b.markers[1:]
			}
		})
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
			p.Spans = []*pb.Span{{Start: append([]byte(nil), b.key(center-50)...), End: append([]byte(nil), b.key(center+50)...)}}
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
