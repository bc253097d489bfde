//go:build integration

package backup

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
)

// BenchmarkBackupHistory deletes a fiftieth of the invoices just after a full backup, and looks for that 300 increments later.
// Run it with -benchtime 1x.
func BenchmarkBackupHistory(b *testing.B) {
	ctx, root := b.Context(), devtest.BackupRoot(b)
	var splits [][]byte
	for i := 1; i < 24; i++ {
		splits = append(splits, invoiceKey(i**invoices/24))
	}
	_, c := start(b, root, devcluster.Options{Nodes: benchNodes, SplitKeys: splits, Wrap: onTwoCores})
	url, tenant := newURL(root), client.Span{Start: invoiceKey(0), End: invoiceKey(*invoices / 50)}
	writeInvoices(b, c, *invoices)
	job := must(c.Backup(ctx, url, client.BackupOptions{}))(b)
	deleted := must(c.Txn(ctx, client.Txn{Then: []client.Write{client.DeleteSpan(tenant)}}))(b).At
	for range 300 {
		var writes []client.Write
		for i := *invoices/50 + rand.IntN(2000); i < *invoices; i += 2000 {
			writes = append(writes, client.Put(invoiceKey(i), []byte("paid")))
		}
		must(c.Batch(ctx, writes))(b)
		job = must(c.Backup(ctx, url, client.BackupOptions{}))(b)
	}
	b.ReportMetric(float64(job.Chain.Bytes)/1e6, "backup-MB")

	timed := func(unit string, search func(*client.BackupHistory)) {
		began := time.Now()
		h := must(client.OpenBackupHistory(ctx, c, url))(b)
		h.OtherCluster = true // so that it reads nothing but the backups
		search(h)
		b.ReportMetric(1e3*time.Since(began).Seconds(), unit+"-ms")
	}
	timed("history", func(h *client.BackupHistory) {
		for v, err := range h.History(ctx, invoiceKey(1), client.HistoryOptions{}) {
			if must(0, err)(b); !v.Exists && (v.At != deleted || len(must(h.Written(ctx, v.Transaction))(b)) != 1) {
				b.Fatalf("it found %+v", v)
			}
		}
	})
	for unit, span := range map[string]client.Span{"tenant": tenant, "all": client.All()} {
		timed(unit, func(h *client.BackupHistory) {
			_, deletions, err := h.Activity(ctx, []client.Span{span}, client.ActivityOptions{From: h.From, To: h.To, Width: time.Second})
			if err != nil || len(deletions) != 1 || deletions[0].Keys != uint64(*invoices/50) {
				b.Fatalf("%s: it found %+v, %v", unit, deletions, err)
			}
		})
	}
}
