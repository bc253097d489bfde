//go:build integration

package backup

import (
	"crypto/rand"
	"fmt"
	"hash/crc32"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
)

func BenchmarkRecoverFromSurvivor(b *testing.B) { benchmarkRecovery(b, 1, 2) }
func BenchmarkRecoverFromBackup(b *testing.B)   { benchmarkRecovery(b, 1, 3) }
func BenchmarkRecoverManyRanges(b *testing.B)   { benchmarkRecovery(b, 4096, 2) }

// benchmarkRecovery stores 512 MiB of random values on six nodes, and loses some of the first range's. Run it with -benchtime 1x.
func benchmarkRecovery(b *testing.B, ranges, lost int) {
	const rows, batch, size = 512 << 10, 1 << 10, 1 << 10
	key := func(i int) []byte { return fmt.Appendf(nil, "row/%07d", i) }
	ctx, root := b.Context(), devtest.BackupRoot(b)
	options := devcluster.Options{Nodes: 6, Settings: &pb.Settings{RangeBytes: 1 << 30}}
	for i := 1; i < ranges; i++ {
		options.SplitKeys = append(options.SplitKeys, key(i*rows/ranges))
	}
	cluster, c := start(b, root, options)
	var want, got uint32
	for first := 0; first < rows; first += batch {
		var writes []client.Write
		for i := range batch {
			value := make([]byte, size)
			must(rand.Read(value))(b)
			writes, want = append(writes, client.Put(key(first+i), value)), crc32.Update(want, crc32.IEEETable, value)
		}
		must(c.Batch(ctx, writes))(b)
	}
	opts, nodes := client.RecoverOptions{}, must(c.Nodes(ctx))(b)
	if lost == 3 {
		opts.Backup = newURL(root)
		must(c.Backup(ctx, opts.Backup, client.BackupOptions{}))(b)
	}
	time.Sleep(2 * time.Second) // for the third replicas
	for r, err := range c.Ranges(ctx, client.Key(key(0))) {
		opts.Lost = must(r, err)(b).Voters[:lost]
	}
	for _, id := range opts.Lost {
		cluster.Kill(slices.Index(cluster.Endpoints(), nodes[id-1].Address))
	}
	began := time.Now()
	r := must(c.Recover(ctx, opts))(b)
	b.ReportMetric(time.Since(began).Seconds(), "recover-s")
	b.ReportMetric(float64(len(r.Ranges)), "ranges")
	for row, err := range c.Scan(ctx, []client.Span{client.All()}, client.ScanOptions{At: client.AsOfNow}).All() {
		got = crc32.Update(got, crc32.IEEETable, must(row, err)(b).Value)
	}
	if got != want {
		b.Errorf("the recovered values have the checksum %x, want %x", got, want)
	}
}
