//go:build integration

package backup

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
)

func TestLiveRestoreFromAFolder(t *testing.T) { testLiveRestore(t, devtest.BackupRoot(t)) }

//ci:s3
func TestLiveRestoreFromS3(t *testing.T) { testLiveRestore(t, s3Root(t)) }

// testLiveRestore restores three ranges at once, with a node down, while others change, create and delete their keys.
func testLiveRestore(t *testing.T, root string) {
	const rows = 3000
	ctx, spans := t.Context(), []client.Span{client.All()}
	cluster, c := start(t, root, devcluster.Options{Nodes: 3, SplitKeys: [][]byte{invoiceKey(1000), invoiceKey(2000)}})
	plan := client.Restoration{URL: newURL(root)}
	for _, n := range []int{rows, rows / 2} {
		writeInvoices(t, c, n)
		plan.At = must(c.Now(ctx))(t)
		writeInvoices(t, c, n/2)
		must(c.Backup(ctx, plan.URL, client.BackupOptions{}))(t)
	}
	must(c.Erase(ctx, []client.Span{client.Key(invoiceKey(7))}, "asked"))(t)
	cluster.Kill(0)

	var writers sync.WaitGroup
	running, stop := context.WithCancel(ctx)
	defer writers.Wait()
	defer stop()
	for range 4 {
		writers.Go(func() {
			for running.Err() == nil {
				i := 2 * rand.IntN(rows)
				_, err := c.Batch(ctx, []client.Write{client.Put(invoiceKey(i), []byte("bad")), client.Delete(invoiceKey(i + 1))})
				if err != nil && !errors.Is(err, client.ErrErased) {
					t.Error(err)
				}
			}
		})
	}
	done := must(c.Fixes().Run(ctx, client.FixPlan{Spans: spans, Restore: &plan}))(t)
	scan := func(at client.Timestamp) []client.Row {
		return must(c.Scan(ctx, spans, client.ScanOptions{At: at}).Collect())(t)
	}
	same := func(a, b client.Row) bool { return bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value) }
	if got := scan(done.At); len(got) != rows-1 || !slices.EqualFunc(got, scan(plan.At), same) {
		t.Errorf("the %d rows are not the backup's", len(got))
	}
	if slices.ContainsFunc(scan(done.At-1), func(r client.Row) bool { return r.Tag == done.Tag() }) {
		t.Error("part of the restore appears before its timestamp")
	}
}
