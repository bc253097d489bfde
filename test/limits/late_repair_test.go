//go:build integration

package limits

import (
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

// blocksRead returns how many blocks of tables the first node has read. Its cache may hide a second scan, but not the first.
// It goes by bytes, since a scan reads many blocks at a time.
func (r *rig) blocksRead() int {
	const blockBytes = 4 << 10 // compressed
	request, err := http.NewRequestWithContext(r.Context(), http.MethodGet, "http://"+r.Endpoints()[0]+"/metrics", nil)
	r.must(err)
	response, err := http.DefaultClient.Do(request)
	r.must(err)
	defer response.Body.Close()
	page, err := io.ReadAll(response.Body)
	r.must(err)
	_, rest, _ := strings.Cut(string(page), "\nebb_engine_read_bytes_total ")
	value, _, _ := strings.Cut(rest, "\n")
	size, err := strconv.ParseFloat(value, 64)
	r.must(err)
	return int(size) / blockBytes
}

// lateRepair damages ten of some keys, writes half of the keys again, and returns the blocks that each step of a repair reads.
func lateRepair(t *testing.T, keys int) map[string]int {
	const damaged = 10
	r, ctx := newRig(t, devcluster.Options{Nodes: 1}), t.Context()
	key := func(i int) []byte { return fmt.Appendf(nil, "invoice/%07d", i) }
	sweep := func(tag string, step int) {
		for first := 0; first < keys; first += 500 * step {
			var writes []client.Write
			for i := first; i < first+500*step; i += step {
				writes = append(writes, client.Put(key(i), fmt.Appendf(nil, `{"note":%q}`, strings.Repeat(rand.Text(), 2)+rand.Text()+rand.Text()+strings.Repeat(" ", 300))))
			}
			_, err := r.WithTag(tag).Batch(ctx, writes)
			r.must(err)
		}
	}
	sweep("import", 1)
	began, err := r.Now(ctx)
	r.must(err)
	for i := range damaged { // every other one is overwritten later
		_, err := r.WithTag("bad").Put(ctx, key(i*(keys/damaged)+i%2), []byte(`{"note":""}`))
		r.must(err)
	}
	sweep("billing", 2)
	r.Terminate(0) // which leaves nothing in memory
	r.must(r.Restart(0))
	r.must(r.AwaitReady(ctx, 0))
	r.rest()

	all, blocks := []client.Span{client.All()}, map[string]int{}
	plan := client.RewindPlan{Spans: all, Filter: client.Filter{Tags: []string{"bad"}}}
	var preview *client.Preview
	var done client.Rewind
	step := func(name string, run func() error) {
		before := r.blocksRead()
		r.must(run())
		blocks[name] = r.blocksRead() - before
	}
	look := func(dependents client.Dependents, undone uint64) func() error {
		return func() (err error) {
			plan.Dependents = dependents
			if preview, err = r.Preview(ctx, plan); err == nil {
				t.Cleanup(preview.Close)
				if preview.Account.Undone != undone {
					err = fmt.Errorf("the preview takes back %d transactions, and not %d", preview.Account.Undone, undone)
				}
			}
			return err
		}
	}
	step("activity", func() error { _, err := r.Activity(ctx, all, client.ActivityOptions{From: began}); return err })
	step("a fix's preview", func() error {
		p, err := r.Fixes().Preview(ctx, client.FixPlan{Spans: all, Filter: plan.Filter, Revert: &client.Revert{}})
		if err == nil {
			p.Close()
		}
		return err
	})
	step("--dependents undo", look(client.UndoDependents, damaged))
	step("a preview", look(client.KeepDependents, damaged/2))
	step("its changes", func() error {
		for _, err := range preview.Changes(ctx, client.ChangeOptions{}).All() {
			r.must(err)
		}
		return nil
	})
	step("--doubtful", func() error { _, err := preview.Doubts(ctx); return err })
	step("the rewind, settled", func() (err error) {
		done, err = r.Rewind(ctx, preview.Plan)
		r.rest()
		return err
	})
	step("its summary", func() error { _, err := r.RewindSummary(ctx, done.ID); return err })
	step("its undo", func() error { _, err := r.Undo(ctx, done.ID, ""); return err })
	return blocks
}

// rest waits until the first node has no markers, and has stopped reading.
func (r *rig) rest() {
	r.eventually(2*time.Minute, func() error {
		before := r.blocksRead()
		time.Sleep(1200 * time.Millisecond) // the node looks for work each second
		if read, markers := r.blocksRead()-before, r.node(0).Markers; read > 20 || markers > 0 {
			return fmt.Errorf("the node has %d markers, and has just read %d blocks", markers, read)
		}
		return nil
	})
}

// The larger node has about 3,500 blocks of values, and a step that read the keys written since would read them all.
func TestARepairReadsNoMoreWithTenTimesTheDataAndTheLaterWrites(t *testing.T) {
	const slack = 200
	var small, large map[string]int
	t.Parallel()
	t.Run("nodes", func(t *testing.T) {
		t.Run("small", func(t *testing.T) { t.Parallel(); small = lateRepair(t, 10_000) })
		t.Run("large", func(t *testing.T) { t.Parallel(); large = lateRepair(t, 100_000) })
	})
	for name, blocks := range large {
		if t.Logf("%s: %d blocks, and then %d", name, small[name], blocks); blocks > 2*small[name]+slack {
			t.Errorf("%s reads too many more", name)
		}
	}
}
