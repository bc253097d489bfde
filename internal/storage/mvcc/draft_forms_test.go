package mvcc

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// BenchmarkDraftForms compares three places for the writes of a fix, on one of twelve nodes' share of 3 million keys.
func BenchmarkDraftForms(b *testing.B) {
	const count, draftAt, commitAt, slot, regionDrafts = 750_000, 500, 600, 1, regionReceipts + 1
	name := func(i int) []byte { return fmt.Appendf(nil, "ledger/invoice/t%04d/%011d", i/1000, i) }
	key := func(region byte, i int, at int64) []byte { return appendSuffix(appendPrefix(nil, region, name(i)), at) }
	random := rand.NewChaCha8([32]byte{})
	value := func() []byte {
		v := bytes.Repeat([]byte(`"field":"value",`), 16)
		random.Read(v[:128])
		return v
	}
	cpu := func() time.Duration {
		var u syscall.Rusage
		syscall.Getrusage(syscall.RUSAGE_SELF, &u)
		return time.Duration(u.Utime.Nano() + u.Stime.Nano())
	}
	for _, form := range []string{"born-off", "among-versions", "own-region"} {
		b.Run(form, func(b *testing.B) {
			e, err := Open(Options{Dir: b.TempDir(), Memory: 600 << 20})
			if err != nil {
				b.Fatal(err)
			}
			defer e.Close()
			var versions, drafts *pebble.Iterator
			written := func() (n uint64) {
				for _, l := range e.db.Metrics().Levels {
					n += l.TableBytesFlushed + l.TableBytesCompacted
				}
				return n
			}
			phase := func(what string, n int, each func(batch *pebble.Batch, i int)) {
				began, before, batch := cpu(), written(), e.db.NewBatch()
				versions, _ = e.db.NewIter(&pebble.IterOptions{LowerBound: []byte{regionUser, 0}, UpperBound: []byte{regionReceipts, 0}})
				drafts, _ = e.db.NewIter(&pebble.IterOptions{LowerBound: []byte{regionDrafts, 0}})
				for i := range n {
					if each(batch, i); !batch.Empty() && (batch.Len() > 128<<10 || i == n-1) {
						batch.Commit(pebble.NoSync)
						batch.Reset()
					}
				}
				versions.Close()
				drafts.Close()
				e.db.Flush()
				for time.Sleep(300 * time.Millisecond); e.db.Metrics().Compact.NumInProgress > 0; {
					time.Sleep(300 * time.Millisecond)
				}
				if what != "" {
					b.ReportMetric(float64(cpu()-began)/1e3/float64(n), what+"-µs")
				}
				if after := written(); what != "" && after > before {
					b.ReportMetric(float64(after-before)/float64(n), what+"-B")
				}
			}
			newest := func(i int) []byte {
				versions.SeekGE(key(regionUser, i, math.MaxInt64))
				return versions.Value()
			}
			proposed := func(i int) []byte {
				switch present := newest(i); form {
				case "born-off":
					return present[len(present)/2:]
				case "among-versions":
					versions.SeekGE(key(regionUser, i, slot))
					return versions.Value()
				}
				drafts.SeekGE(key(regionDrafts, i, math.MaxInt64))
				return drafts.Value()
			}
			for at := int64(100); at <= 300; at += 100 {
				phase("", count, func(batch *pebble.Batch, i int) { batch.Set(key(regionUser, i, at), value(), nil) })
			}
			e.db.Compact(b.Context(), []byte{regionUser, 0}, []byte{regionReceipts, 0}, true)
			phase("stage", count, func(batch *pebble.Batch, i int) {
				switch form {
				case "born-off":
					batch.Set(key(regionUser, i, draftAt), append(bytes.Clone(newest(i)), value()...), nil)
				case "among-versions":
					batch.Set(key(regionUser, i, slot), value(), nil)
				default:
					batch.Set(key(regionDrafts, i, slot), value(), nil)
				}
			})
			phase("get", 100_000, func(*pebble.Batch, int) { proposed(rand.IntN(count)) })
			phase("scan", count, func(_ *pebble.Batch, i int) { proposed(i) })
			phase("settle", count, func(batch *pebble.Batch, i int) {
				if batch.Set(key(regionUser, i, commitAt), proposed(i), nil); form == "among-versions" {
					batch.Delete(key(regionUser, i, slot), nil)
				} else if form == "own-region" && i == count-1 {
					batch.DeleteRange([]byte{regionDrafts, 0}, []byte{regionDrafts + 1, 0}, nil)
				}
			})
			phase("later-get", 100_000, func(*pebble.Batch, int) { newest(rand.IntN(count)) })
		})
	}
}
