//go:build integration

package backup

import (
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
)

// BenchmarkBackupPurge purges four full backups of one invoice, and then of one in every thousand. It times each from
// the end of the nodes' own purge, which includes up to a second before the backups' begins. Run it with -benchtime 1x.
func BenchmarkBackupPurge(b *testing.B) {
	ctx, root := b.Context(), devtest.BackupRoot(b)
	var splits [][]byte
	for i := 1; i < 24; i++ {
		splits = append(splits, invoiceKey(i**invoices/24))
	}
	_, c := start(b, root, devcluster.Options{Nodes: benchNodes, SplitKeys: splits, Wrap: onTwoCores, Settings: &pb.Settings{Retention: (5 * time.Second).Microseconds()}})
	url, size := newURL(root), uint64(0)
	writeInvoices(b, c, *invoices)
	for range 4 {
		size += must(c.Backup(ctx, url, client.BackupOptions{Full: true}))(b).LastBytes
	}
	b.ReportMetric(float64(size)/1e6, "backup-MB")
	var spread []client.Span
	for i := 1; i < *invoices; i += 1000 {
		spread = append(spread, client.Key(invoiceKey(i)))
	}
	for i, spans := range [][]client.Span{{client.Key(invoiceKey(0))}, spread} {
		e := must(c.Erase(ctx, spans, "a benchmark"))(b)
		for ; !e.BackupsPurged; e = must(c.Erasures(ctx))(b)[i] {
			time.Sleep(20 * time.Millisecond)
		}
		b.ReportMetric(time.Since(time.UnixMicro(int64(e.PurgedAt))).Seconds(), []string{"one-key-s", "spread-s"}[i])
	}
	must(c.VerifyBackups(ctx, url, client.VerifyOptions{}))(b)
}
