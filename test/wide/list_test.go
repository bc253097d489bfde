//go:build integration && linux

package wide

import (
	"bytes"
	"flag"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
)

var listed = flag.Int("listed", 5_000_000, "how many keys one rewind lists")

// BenchmarkList previews, rewinds and undoes a list of keys in a few ranges.
func BenchmarkList(b *testing.B) {
	r := newRig(b, 20)
	r.rewindList(*listed)
	_, peak := r.usage()
	r.report("peak-MiB-a-node", peak)
}

// rewindList overwrites some invoices, and rewinds a list of n of them, which leaves out every fifth.
func (r *rig) rewindList(n int) client.RewindPlan {
	each := n / r.ranges * 5 / 4
	r.fill(r.db, r.ranges, 1, each, "good")
	plan := client.RewindPlan{To: r.now()}
	r.fill(r.db, r.ranges, 1, each, "bad")
	for i := range r.ranges * each {
		if i/r.ranges%5 != 4 {
			plan.Spans = append(plan.Spans, client.Key(invoice(i%r.ranges, i/r.ranges)))
		}
	}
	_, peak := r.usage()
	r.report("loaded-MiB-a-node", peak)
	r.timed("list-preview-s", func() {
		preview, err := r.db.Preview(r.Context(), plan)
		if r.must(err); int(preview.Total.Keys()) != len(plan.Spans) || len(preview.Unmatched) > 0 {
			r.Fatalf("the preview has %d keys of %d", preview.Total.Keys(), len(plan.Spans))
		}
		preview.Close()
	})
	t := r.startTraffic()
	time.Sleep(tail / 4)
	job, _ := r.rewind(r.db, t, "list", plan, func(int) bool { return true })
	t.stop()
	t.check()
	seen := 0
	for row, err := range r.db.Scan(r.Context(), everything, client.ScanOptions{At: job.At, Unordered: true}).Borrow() {
		if r.must(err); !bytes.Contains(row.Key, []byte("invoice")) {
			continue
		}
		if last := row.Key[len(row.Key)-1]; bytes.HasPrefix(row.Value, []byte("bad")) != (last == '4' || last == '9') {
			r.Fatalf("%s holds %.4s", row.Key, row.Value)
		}
		seen++
	}
	summary, err := r.db.RewindSummary(r.Context(), job.ID)
	if r.must(err); seen != r.ranges*each || int(summary.Total.Keys()) != len(plan.Spans) {
		r.Fatalf("there are %d invoices, and the rewind is said to have changed %d", seen, summary.Total.Keys())
	}
	r.timed("list-undo-s", func() {
		job, err = r.db.Undo(r.Context(), job.ID, "")
		r.must(err)
	})
	if r.digest(job.At, false) != r.digest(job.To, false) {
		r.Fatal("the undo did not put the keys back")
	}
	return plan
}
