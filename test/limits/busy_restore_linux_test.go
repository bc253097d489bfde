//go:build integration && long

package limits

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

func TestLiveRestoreBesideAHeavyWriterDoesNotCommit(t *testing.T) {
	const rows = 1_000_000
	folder := devtest.BackupRoot(t)
	url := "file://" + folder + "/backups"
	r := loneNode(t, rows, 12, "--backup-root", folder)
	r.writeBatches(t.Context(), "", rows, 1000, taxedRow(1))
	sound, err := r.Now(t.Context())
	r.must(err)
	_, err = r.Backup(t.Context(), url, client.BackupOptions{})
	r.must(err)
	r.must(r.Restart(0)) // The backup's peak is another bug's.
	r.must(r.takesAPut(time.Minute))
	knownbug.Shows(t, "has not committed|is over its", r.passesMemoryIn(func(ctx context.Context) error {
		ctx, stop := context.WithCancel(ctx)
		var writer sync.WaitGroup
		defer writer.Wait()
		defer stop()
		writer.Go(func() {
			for ctx.Err() == nil {
				r.writeBatches(ctx, "", rows, 1000, taxedRow(2))
			}
		})
		job, err := r.Fixes().Start(ctx, client.FixPlan{Spans: allRows, Restore: &client.Restoration{URL: url, At: sound}})
		if err != nil {
			return err
		}
		return r.commitsWithin(100*time.Second, job.ID)
	}))
}
