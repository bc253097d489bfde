package mvcc

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime/pprof"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// deepEngine has JSON of about ten times its memory, in a few ranges. A timestamp is a count of writes.
type deepEngine struct {
	*fixture
	b       *testing.B
	random  *rand.Rand
	indexes [deepRanges]*ChangeIndex
	now     int64
}

const deepKeys, deepRanges, deepChunk = 1_000_000, 8, 32 << 10

func deepKey(k int) []byte { return fmt.Appendf(nil, "invoice/%024d", k) }

func openDeep(b *testing.B) *fixture {
	engine, err := Open(Options{Dir: b.TempDir(), Memory: 64 << 20})
	f := &fixture{t: b, engine: engine}
	f.must(err)
	b.Cleanup(func() { f.must(engine.Close()) })
	return f
}

func loadDeep(b *testing.B) *deepEngine {
	d := &deepEngine{fixture: openDeep(b), b: b, random: rand.New(rand.NewPCG(1, 1))}
	for n := range d.indexes {
		d.indexes[n], _ = OpenChangeIndex(uint64(n+2), nil, 0, 0)
	}
	d.write(deepKeys, func(i int) int { return i })
	return d
}

func (d *deepEngine) write(count int, choose func(i int) int) {
	batch, r := d.engine.NewBatch(), d.random
	for i := range count {
		var value []byte
		for range 4 {
			value = fmt.Appendf(value, `{"product_id":"%016x%016x","description":"Team plan, monthly","quantity":%d,"unit_amount":%d,"tax_rate":0.19}`, r.Uint64(), r.Uint64(), r.IntN(40), r.IntN(1e5))
		}
		d.now++
		k, v := choose(i), Stored{Exists: true, Value: value, Client: 1, Sequence: uint64(d.now), Count: 1}
		x := d.indexes[k*deepRanges/deepKeys]
		batch.Write(User, deepKey(k), d.now, v)
		if x.Add(deepKey(k), d.now, &v); x.TailBytes() >= deepChunk {
			x.Seal(batch, d.now, deepChunk)
		}
		if i%64 == 0 || i == count-1 {
			for d.must(batch.Commit()); d.engine.Pressure() >= 0.5; {
				time.Sleep(time.Millisecond)
			}
		}
	}
}

func (d *deepEngine) scatter(count int) {
	d.write(count, func(int) int { return d.random.IntN(deepKeys) })
}

func (f *fixture) rest() Stats {
	f.must(f.engine.Flush())
	f.await("compactions to end", func() bool { return f.engine.db.Metrics().Compact.NumInProgress == 0 })
	f.engine.upkeep.measure()
	return f.engine.Stats()
}

// measure does some work on each range, and reports its cost for each of so many versions, compactions included.
// Its samples in a profile have its name as the label "work".
func (d *deepEngine) measure(name string, versions int, work func(x *ChangeIndex)) {
	before, cpu, began := d.rest(), processorTime(), time.Now()
	pprof.Do(d.b.Context(), pprof.Labels("work", name), func(context.Context) {
		for n, x := range d.indexes {
			d.view = View{Range: x.rangeID, Span: &pb.Span{Start: deepKey(n * deepKeys / deepRanges), End: deepKey((n + 1) * deepKeys / deepRanges)}, ChangeIndex: *x}
			work(x)
		}
	})
	took, after := time.Since(began), d.rest()
	report := func(unit string, total uint64) { d.b.ReportMetric(float64(total)/float64(versions), name+"-"+unit) }
	d.b.ReportMetric(0, "ns/op")
	report("µs", uint64(took.Microseconds()))
	report("cpu-µs", uint64((processorTime() - cpu).Microseconds()))
	report("read-B", after.ReadBytes-before.ReadBytes)
	report("written-B", after.FlushedBytes+after.CompactedBytes-before.FlushedBytes-before.CompactedBytes)
}

func (d *deepEngine) rebuild(x *ChangeIndex) {
	for p, done := x.NewRebuild(), false; !done; {
		d.read(func(r *Reader) {
			edits, err := r.Rebuild(p, 2000, deepChunk)
			d.must(err)
			d.commit(func(b *Batch) { b.Apply(edits); done = x.Finish(b, p) })
		})
	}
}

// BenchmarkDeepCollection collects one round of scattered writes, with up to four later rounds on top. Run these with -benchtime 1x.
func BenchmarkDeepCollection(b *testing.B) {
	for _, percent := range []int{1, 10} {
		b.Run(fmt.Sprint(percent, "%"), func(b *testing.B) {
			d, round := loadDeep(b), deepKeys*percent/100
			d.scatter(5 * round)
			d.measure("collect", round, func(*ChangeIndex) {
				d.view.Threshold = deepKeys + int64(round)
				d.collect(deepKeys, d.view.Threshold, 2000, func() {})
			})
		})
	}
}

// BenchmarkDeepSettling settles a plain rewind of scattered writes, and has the index list its versions.
func BenchmarkDeepSettling(b *testing.B) {
	for _, percent := range []int{1, 33} {
		b.Run(fmt.Sprint(percent, "%"), func(b *testing.B) {
			d, damaged := loadDeep(b), deepKeys*percent/100
			d.scatter(damaged)
			m := &pb.Marker{Spans: []*pb.Span{keys.All()}, At: d.now + 1, To: deepKeys, Job: 1, Rule: &pb.Rule{}}
			for _, x := range d.indexes {
				d.commit(func(b *Batch) { x.NoteRewind(m, nil); x.SkipRewind(b, m.At, deepChunk) })
			}
			d.measure("settle", damaged, func(x *ChangeIndex) {
				d.view.Markers, d.view.Rewound = []*pb.Marker{m}, m.At
				p := x.BeginSettling(m)
				d.pass(func(r *Reader, from []byte) (*Edits, []byte, error) { r.Continue(p); return r.Settle(from, 2000) }, func() {})
			})
			d.measure("index", damaged, func(x *ChangeIndex) { d.view.Rewound = m.At; d.rebuild(x) })
		})
	}
}

func BenchmarkDeepSnapshots(b *testing.B) {
	d, receiver := loadDeep(b), openDeep(b)
	d.scatter(deepKeys / 3)
	d.measure("copy", int(d.now), func(x *ChangeIndex) {
		out, err := d.engine.NewOutgoing(x.rangeID, User, d.view.Span)
		d.must(err)
		in, err := receiver.engine.NewIncoming(x.rangeID, User, d.view.Span)
		d.must(err)
		for last := false; !last; {
			var data []byte
			data, last, err = out.Next(1 << 20)
			d.must(err)
			d.must(in.Add(data))
			out.Reuse(data)
		}
		_, err = in.Commit(d.view.Span)
		d.must(err)
	})
	d.fixture = receiver
	for n, x := range d.indexes {
		d.indexes[n], _ = OpenChangeIndex(x.rangeID, nil, deepKeys, d.now)
	}
	d.measure("index", int(d.now), d.rebuild)
}
