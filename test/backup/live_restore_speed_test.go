//go:build integration

package backup

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
)

func invoiceKey(i int) []byte { return fmt.Appendf(nil, "invoice/%08d", i) }

// writeInvoices gives the first n new values of 200 bytes.
func writeInvoices(b testing.TB, c *client.Client, n int) {
	var writing errgroup.Group
	writing.SetLimit(8)
	for first := 0; first < n; first += 1000 {
		writing.Go(func() error {
			var writes []client.Write
			for i := first; i < min(n, first+1000); i++ {
				writes = append(writes, client.Put(invoiceKey(i), fmt.Appendf(nil, "%050x%050x%050x%050x", rand.Uint64(), rand.Uint64(), rand.Uint64(), rand.Uint64())))
			}
			_, err := c.Batch(b.Context(), writes)
			return err
		})
	}
	must(0, writing.Wait())(b)
}

// BenchmarkLiveRestore damages every invoice after a full backup and 100 increments, and restores more and more of them.
// Run it with -benchtime 1x.
func BenchmarkLiveRestore(b *testing.B) {
	ctx, root := b.Context(), devtest.BackupRoot(b)
	var splits [][]byte
	for i := 1; i < 24; i++ {
		splits = append(splits, invoiceKey(i**invoices/24))
	}
	_, c := start(b, root, devcluster.Options{Nodes: benchNodes, SplitKeys: splits, Wrap: onTwoCores})
	plan := client.Restoration{URL: newURL(root)}
	writeInvoices(b, c, *invoices)
	for range 101 {
		var writes []client.Write
		for i := rand.IntN(2000); i < *invoices; i += 2000 {
			writes = append(writes, client.Put(invoiceKey(i), []byte("paid")))
		}
		must(c.Batch(ctx, writes))(b)
		plan.At = must(c.Backup(ctx, plan.URL, client.BackupOptions{}))(b).Chain.To
	}
	writeInvoices(b, c, *invoices)

	timed := func(unit string, work func()) {
		began := time.Now()
		work()
		b.ReportMetric(1e3*time.Since(began).Seconds(), unit+"-ms")
	}
	restore := func(name string, spans ...client.Span) {
		fix := client.FixPlan{Spans: spans, Restore: &plan}
		timed(name+"-preview", func() { must(c.Fixes().Preview(ctx, fix))(b).Close() })
		timed(name, func() { must(c.Fixes().Run(ctx, fix))(b) })
		if left := must(c.DiffSummary(ctx, spans, plan.At, client.AsOfNow))(b).Total.Keys(); left > 0 {
			b.Fatalf("%s: %d keys are not as in the backup", name, left)
		}
	}
	restore("one", client.Key(invoiceKey(*invoices/2)))
	restore("9000", client.Span{Start: invoiceKey(0), End: invoiceKey(9000)})
	var scattered []client.Span
	for range 9000 {
		scattered = append(scattered, client.Key(invoiceKey(rand.IntN(*invoices))))
	}
	restore("scattered", scattered...)
	restore("all", client.All())
}
