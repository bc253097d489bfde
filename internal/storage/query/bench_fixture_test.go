package query_test

import (
	"bytes"
	"encoding/binary"
	"flag"
	"math"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
	"github.com/ebbkv/ebb/internal/storage/query"
)

// Each benchmark builds a database on disk and reports a few figures from it. Run them with -benchtime 1x.
var benchKeys = flag.Int("keys", 1_000_000, "how many keys the benchmarks load")

// bench is one node's engine, with 32-byte keys and 256-byte random values.
type bench struct {
	*testing.B
	*rand.Rand
	engine *mvcc.Engine
	batch  *mvcc.Batch
	random *rand.ChaCha8
	now    int64
	view   mvcc.View
	// indexes, if any, are those of ranges with rangeKeys keys each.
	indexes   []*mvcc.ChangeIndex
	rangeKeys int
	keyBuf    [32]byte
	value     [256]byte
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
		i, v := index(n), mvcc.Stored{Exists: true, Value: b.value[:], Tag: tag, Client: 1, Sequence: uint64(n)}
		key := b.key(i)
		if b.batch.Write(mvcc.User, key, b.now, v); b.indexes != nil {
			x := b.indexes[i/b.rangeKeys]
			if x.Add(key, b.now, &v); x.TailBytes() >= chunkBytes {
				x.Seal(b.batch, b.now, chunkBytes)
			}
		}
		if n%64 == 63 || n == count-1 {
			b.batch.SetRecord(b.Uint64N(32), "applied", binary.BigEndian.AppendUint64(b.value[:32], uint64(b.now)))
			b.commit()
		}
	}
}

// chunkBytes is a real node's.
const chunkBytes = 32 << 10

func (b *bench) keepIndexes(ranges, keys int) {
	b.rangeKeys = keys / ranges
	for i := range ranges {
		x, err := mvcc.OpenChangeIndex(uint64(2+i), nil, 0, 0)
		b.must(err)
		b.indexes = append(b.indexes, x)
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
	r, err := b.engine.NewReader(b.view)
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
	if count := b.count(p); count != want {
		b.Fatalf("%v found %d, want %d", p, count, want)
	}
}

// runByRange is run for each of some equal ranges in turn.
func (b *bench) runByRange(p *pb.Page, ranges, keys, want int) {
	for i := range ranges {
		if b.view.Span = b.span(i*(keys/ranges), (i+1)*(keys/ranges)); b.indexes != nil {
			b.view.ChangeIndex = *b.indexes[i]
		}
		p.Spans = []*pb.Span{b.view.Span}
		want -= b.count(p)
	}
	if want != 0 {
		b.Fatalf("%v is %d short", p, want)
	}
}

func (b *bench) count(p *pb.Page) (count int) {
	p = p.CloneVT()
	if p.Spans == nil {
		p.Spans = []*pb.Span{keys.All()}
	}
	for len(p.Spans) > 0 {
		b.read(func(r *mvcc.Reader) {
			page, err := query.Run(r, p, query.NodeLimits)
			b.must(err)
			count += int(page.Count)
			continueAfter(p, page)
		})
	}
	return count
}

func scan(at int64, reverse bool) *pb.Page {
	return &pb.Page{At: at, Query: &pb.Page_Rows{Rows: &pb.RowsQuery{Reverse: reverse}}}
}

func (b *bench) span(from, to int) *pb.Span {
	return &pb.Span{Start: bytes.Clone(b.key(from)), End: bytes.Clone(b.key(to))}
}

// pass runs a pass of settling or collection to its end.
func (b *bench) pass(step func(r *mvcc.Reader, from []byte) (*mvcc.Edits, []byte, error)) {
	for from, more := []byte(nil), true; more; more = from != nil {
		b.read(func(r *mvcc.Reader) {
			edits, resume, err := step(r, from)
			b.must(err)
			b.batch.Apply(edits)
			from = resume
		})
		b.commit()
	}
}
