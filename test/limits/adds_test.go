//go:build integration && long

package limits

import (
	"errors"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

// TestRepairOfAMillionAdds takes half a million bad adds out of one balance, and puts them back.
func TestRepairOfAMillionAdds(t *testing.T) {
	const adds, writers, limit = 1_000_000, 512, 20 * time.Millisecond
	r, ctx, key := newRig(t, devcluster.Options{}), t.Context(), []byte("balance")
	_, to, err := r.Client.Add(ctx, key, 100)
	r.must(err)
	var next, good, bad atomic.Int64
	var all sync.WaitGroup
	errs := make([]error, writers)
	for w := range writers {
		all.Go(func() {
			for i := next.Add(1); i <= adds && errs[w] == nil; i = next.Add(1) {
				tag, sum := "good", &good
				if i%2 == 0 {
					tag, sum = "bad", &bad
				}
				_, _, errs[w] = r.WithTag(tag).Add(ctx, key, i%1000-300)
				sum.Add(i%1000 - 300)
			}
		})
	}
	all.Wait()
	r.must(errors.Join(errs...))

	// The first request after a rewind finds nothing in the cache.
	want, plan := 100+good.Load(), client.RewindPlan{Spans: []client.Span{client.Key(key)}, To: to, Filter: client.Filter{Tags: []string{"bad"}}}
	plan.NotCounters = plan.Spans
	for _, first := range []string{"read", "add"} {
		began := time.Now()
		job, err := r.Rewind(ctx, plan)
		r.must(err)
		visible := time.Now()
		var got string
		if first == "read" {
			v, err := r.Get(ctx, key)
			r.must(err)
			got = string(v.Value)
		} else {
			sum, _, err := r.Client.Add(ctx, key, 0)
			r.must(err)
			got = fmt.Sprint(sum)
		}
		took := time.Since(visible)
		t.Logf("rewind %d was visible after %v, and the first %s took %v", job.ID, visible.Sub(began), first, took)
		if got != strconv.FormatInt(want, 10) || job.Account.Undone != adds/2 || took > limit {
			t.Errorf("the %s gave %s in %v, want %d in %v; the account is %+v", first, got, took, want, limit, job.Account)
		}
		want, plan = want+bad.Load(), client.RewindPlan{Undo: job.ID}
	}
}
