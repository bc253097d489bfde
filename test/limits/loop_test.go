//go:build integration && long

package limits

import (
	"cmp"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

// Each deletion of the span has to step over 600,000 deleted keys. That is its own trouble. They lie between live keys, in runs
// too short to be skipped, and those are more than one transaction may delete, so they stay.
func TestSlowTransactionsHoldUpNobodyElse(t *testing.T) {
	r := newRig(t, devcluster.Options{})
	deleteSpan := func(prefix string) error {
		_, err := r.Txn(t.Context(), client.Txn{Then: []client.Write{client.DeleteSpan(client.Prefix([]byte(prefix)))}})
		return err
	}
	for i := range 71 {
		var txn client.Txn
		for j := range 10_000 {
			if key := fmt.Appendf(nil, "queue/%02d/%04d", i, j); j%7 == 0 {
				txn.Then = append(txn.Then, client.Put(key, nil))
			} else {
				txn.Then = append(txn.Then, client.Delete(key))
			}
		}
		_, err := r.Txn(t.Context(), txn)
		r.must(err)
	}
	before := r.elections()
	stopDeletes := r.repeat(16, func(int, int) error {
		if err := deleteSpan("queue/"); !errors.Is(err, client.ErrLimit) && !errors.Is(err, client.ErrUnavailable) {
			return cmp.Or(err, errors.New("the span was deleted, so the next deletion is not slow"))
		}
		return nil
	})
	stopPuts := r.repeat(1, func(int, int) error {
		_, err := r.Put(t.Context(), []byte("other"), nil)
		return err
	})
	time.Sleep(6 * time.Second)
	puts, deletes := stopPuts(), stopDeletes()
	held := r.elections() - before
	t.Logf("%d elections; puts: %s; deletions: %s", held, describe(puts), describe(deletes))
	if held > 0 || puts[len(puts)/2] > 100*time.Millisecond {
		t.Error("the deletions held up the node")
	}
	if deletes[len(deletes)/2] <= 100*time.Millisecond {
		t.Error("the deletions were too quick to have held anything up")
	}
}
