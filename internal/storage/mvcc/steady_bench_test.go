package mvcc

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

var (
	steadyKeys   = flag.Int("keys", 1_000_000, "how many keys BenchmarkSteadyState loads")
	steadyWindow = flag.Int("window", 500_000, "how many of its writes are retained")
	steadyRate   = flag.Int("rate", 80_000, "its writes a second")
	steadyMemory = flag.Int64("memory", 128, "its engine's memory, in MiB")
)

func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkSteadyState overwrites keys of 32 bytes with 256 random ones, in 32 ranges that are collected in turn,
// for six windows. A timestamp is a count of writes. Run it with -benchtime 1x.
func BenchmarkSteadyState(b *testing.B) {
	for name, choose := range map[string]func(*rand.Rand, int) int{
		"uniform": (*rand.Rand).IntN,
		"skewed": func(r *rand.Rand, keys int) int {
			return int(uint64(math.Pow(float64(keys), r.Float64())) * 0x9e3779b97f4a7c15 >> 1 % uint64(keys))
		},
	} {
		b.Run(name, func(b *testing.B) { steadyState(b, choose) })
	}
}

func steadyState(b *testing.B, choose func(*rand.Rand, int) int) {
	const ranges, stepsPerWindow, batchWrites = 32, 4, 64
	engine, err := Open(Options{Dir: b.TempDir(), Memory: *steadyMemory << 20})
	f := &fixture{t: b, engine: engine}
	f.must(err)
	defer func() { f.must(engine.Close()) }()
	keys, window := *steadyKeys, int64(*steadyWindow)
	key := func(k int) []byte { return fmt.Appendf(nil, "invoice/%024d", k) }
	source, batch, value, now := rand.NewChaCha8([32]byte{}), engine.NewBatch(), make([]byte, 256), int64(0)
	random := rand.New(source)
	write := func(k int) {
		_, _ = source.Read(value)
		now++
		if batch.Write(User, key(k), now, Stored{Exists: true, Value: value, Client: 1, Sequence: uint64(now), Count: 1}); now%batchWrites == 0 {
			for f.must(batch.Commit()); engine.Pressure() >= 0.5; {
				time.Sleep(time.Millisecond)
			}
		}
	}
	for k := range keys {
		write(k)
	}

	var collected [ranges]int64
	var ratios []float64
	var collecting, cpu time.Duration
	var written uint64
	began, loaded, every := time.Now(), now, window/stepsPerWindow/ranges
	for turn := 0; now < loaded+6*window; turn++ {
		for range every {
			write(choose(random, keys))
		}
		time.Sleep(time.Duration(now-loaded)*time.Second/time.Duration(*steadyRate) - time.Since(began))
		n, start := turn%ranges, time.Now()
		f.must(batch.Commit())
		f.view = View{Span: &pb.Span{Start: key(n * keys / ranges), End: key((n + 1) * keys / ranges)}, Threshold: now - window}
		f.collect(collected[n], f.view.Threshold, 2000, func() {})
		collected[n] = f.view.Threshold
		if total := engine.db.Metrics().Total(); now < loaded+3*window {
			collecting, cpu, written = 0, processorTime(), total.TableBytesFlushed+total.TableBytesCompacted
		} else {
			collecting += time.Since(start)
			ratios = append(ratios, float64(engine.DiskBytes())/float64((int64(keys)+window)*288))
		}
	}
	m, writes := engine.db.Metrics(), float64(3*window)
	b.Log("\n", m)
	slices.Sort(ratios)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(ratios[len(ratios)/2], "disk/retained")
	b.ReportMetric(ratios[len(ratios)-1], "peak/retained")
	b.ReportMetric(float64(collecting.Microseconds())/writes, "collecting-µs/write")
	b.ReportMetric(float64((processorTime()-cpu).Microseconds())/writes, "cpu-µs/write")
	b.ReportMetric(float64(m.Total().TableBytesFlushed+m.Total().TableBytesCompacted-written)/writes/288, "written/write")
}
