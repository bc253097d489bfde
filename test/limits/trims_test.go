//go:build integration && long

package limits

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

// undoPastSpanDeletes has the smallest nodes undo a plain rewind of some span deletes in one range. None may pass its memory.
func undoPastSpanDeletes(t *testing.T, count, perTxn int, span func(i int) client.Span) error {
	r := newRig(t, devcluster.Options{NodeArgs: withMemory(leastMemory)})
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	kept := []byte("queue/kept")
	before, err := r.Put(ctx, kept, nil)
	r.must(err)
	for first := 0; first < count; first += perTxn {
		var txn client.Txn
		for i := range perTxn {
			txn.Then = append(txn.Then, client.DeleteSpan(span(first+i)))
		}
		_, err := r.Txn(ctx, txn)
		r.must(err)
	}
	_, err = r.Put(ctx, kept, []byte("bad"))
	r.must(err)
	rewind, err := r.Rewind(ctx, client.RewindPlan{Spans: []client.Span{client.Prefix([]byte("queue/"))}, To: before})
	r.must(err)
	began := time.Now()
	_, err = r.Undo(ctx, rewind.ID, "")
	t.Logf("the undo took %v", time.Since(began))
	for i := range r.Endpoints() {
		peak := r.node(i).PeakMemory
		if t.Logf("process %d peaked at %d MiB", i, peak/mib); peak > leastMemory {
			t.Fail()
		}
	}
	return err
}

// The range has had almost as many span deletes as a plan may read on the smallest node.
func TestUndoOfManySpanDeletesStaysWithinMemory(t *testing.T) {
	span := func(i int) client.Span { return client.Prefix(fmt.Appendf(nil, "queue/%05d/", 2*(i%5000))) }
	if err := undoPastSpanDeletes(t, 490_000, 5000, span); err != nil {
		t.Error(err)
	}
}

// Every trim of a queue passes over its first key, so no page can leave one out.
func TestTrimsAreUndoneOrRefusedWithinMemory(t *testing.T) {
	trim := func(i int) client.Span {
		return client.Span{Start: []byte("queue/"), End: fmt.Appendf(nil, "queue/%04000d", i)}
	}
	for count, want := range map[int]error{16_000: nil, 20_000: client.ErrRewindFailed} {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			if err := undoPastSpanDeletes(t, count, 1, trim); !errors.Is(err, want) || err != nil && !strings.Contains(err.Error(), "reach over") {
				t.Errorf("the undo gave %v, want %v", err, want)
			}
		})
	}
}
