//go:build integration && long

package limits

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
)

func TestLargeUndoCommitsUnderHeavyWrites(t *testing.T) {
	const rows = 3_000_000
	r := loneNode(t, rows, 12)
	r.writeBatches(t.Context(), "", rows, 1000, taxedRow(1))
	before, err := r.Now(t.Context())
	r.must(err)
	r.writeBatches(t.Context(), "bad", rows, 1000, taxedRow(9))
	job, err := r.Rewind(t.Context(), client.RewindPlan{Spans: allRows, To: before})
	r.must(err)
	perRange := rows / 12
	r.repeat(96, func(worker, _ int) error {
		writes := many(10, func(i int) client.Write {
			return taxedRow(2)(worker%12*perRange + i*perRange/10 + rand.IntN(perRange/10))
		})
		_, err := r.Batch(t.Context(), writes)
		return err
	})
	job, err = r.StartRewind(t.Context(), client.RewindPlan{Undo: job.ID})
	r.must(err)
	r.must(r.commitsWithin(60*time.Second, job.ID))
}
