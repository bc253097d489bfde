//go:build integration && long

package limits

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

// BenchmarkMillionVersions compares reads around a key that has a million versions with the same
// reads around a key that has one, in the same range. Each figure is a ratio of medians.
func BenchmarkMillionVersions(b *testing.B) {
	const versions, size, memory = 1_000_000, 256, 256 * mib
	l := newRig(b, devcluster.Options{NodeArgs: withMemory(memory)}).newLedger()
	l.load(100, size, numbered("cold"))
	l.load(100, size, numbered("hot"))
	hot := numbered("hot")(50)
	var written atomic.Int64
	value := make([]byte, size)
	stop := l.repeat(512, func(int, int) error {
		written.Add(1)
		_, err := l.Put(b.Context(), []byte(hot), value)
		return err
	})
	b.Log("writing took", l.eventually(5*time.Minute, func() error { return atLeast(int(written.Load()), versions, "versions") }))
	stop()
	l.must(l.write(size, hot))
	l.compareReads(b, "", 500)

	// The key now outgrows its range, which cannot be split any further.
	_, err := l.Configure(b.Context(), client.Settings{RangeBytes: 64 * mib})
	l.must(err)
	stop = l.repeat(1, func(int, int) error { return l.write(size, hot) })
	time.Sleep(10 * time.Second)
	b.Log("rebuilding took", l.rebuild())
	b.Logf("writes meanwhile: %s; there are %d ranges", describe(stop()), len(l.ranges()))
	l.audit()
	l.checkMemory(memory)

	full := l.node(0).DiskBytes
	_, err = l.Configure(b.Context(), client.Settings{Retention: 5 * time.Second})
	l.must(err)
	took := l.eventually(2*time.Minute, func() error {
		for i := range 3 {
			if tables := l.tableBytes(i); tables > 16*mib {
				return fmt.Errorf("process %d has %d MiB of tables", i, tables/mib)
			}
		}
		return nil
	})
	b.Logf("in %v the new node's disk went from %d MiB to %d", took, full/mib, l.node(0).DiskBytes/mib)
	l.audit()
	l.must(l.Split(b.Context(), []byte(numbered("cold")(50)))) // as the hot side has been
	l.must(l.Split(b.Context(), []byte(numbered("cold")(51))))
	l.compareReads(b, "collected-", 500)
}

// compareReads reports the ratios. The reads of the two sides take turns, so that noise falls on both.
func (l *ledger) compareReads(b *testing.B, label string, rounds int) {
	ctx := context.Background()
	var now client.Timestamp
	var err error
	scan := func(options client.ScanOptions) func(string) error {
		return func(prefix string) error {
			rows, err := l.Scan(ctx, []client.Span{client.Prefix([]byte(prefix))}, options).Collect()
			if err == nil {
				err = atLeast(len(rows), 100, "rows")
			}
			return err
		}
	}
	for name, read := range map[string]func(prefix string) error{
		"get":       func(prefix string) error { return l.read(numbered(prefix)(50)) },
		"neighbour": func(prefix string) error { return l.read(numbered(prefix)(51)) },
		// This one misses the cache of latest values.
		"get-as-of": func(prefix string) error { _, err := l.GetAt(ctx, []byte(numbered(prefix)(50)), now); return err },
		"scan":      scan(client.ScanOptions{}),
		"reverse":   scan(client.ScanOptions{Reverse: true}),
	} {
		took := map[string][]time.Duration{}
		now, err = l.Now(ctx)
		l.must(err)
		for range rounds {
			for _, prefix := range []string{"cold", "hot"} {
				began := time.Now()
				l.must(read(prefix))
				took[prefix] = append(took[prefix], time.Since(began))
			}
		}
		median := func(prefix string) float64 { return slices.Sorted(slices.Values(took[prefix]))[rounds/2].Seconds() }
		b.ReportMetric(median("hot")/median("cold"), label+name+"-ratio")
	}
}

func (r *rig) tableBytes(i int) (total int64) {
	paths, err := filepath.Glob(filepath.Join(r.DataDir(i), "store/data/*.sst"))
	r.must(err)
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil {
			total += info.Size()
		}
	}
	return total
}
