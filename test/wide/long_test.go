//go:build integration && linux && long

package wide

import (
	"bytes"
	"errors"
	"testing"

	"github.com/ebbkv/ebb/client"
)

func TestRewindOfMoreKeysThanARequestTakes(t *testing.T) {
	r := newRig(t, 3)
	plan := r.rewindList(client.MaxRewindSpans + 20_000)
	changes, err := r.db.PlanChanges(r.Context(), plan, 0, client.ChangeOptions{Limit: 3, Start: invoice(2, 1)}).Collect()
	if r.must(err); len(changes) != 3 || !bytes.Equal(changes[0].Key, invoice(2, 1)) {
		t.Errorf("the listing is %v", changes)
	}
	plan.Spans = make([]client.Span, client.MaxRewindKeys+1)
	for i, key := 0, client.Key(invoice(0, 0)); i < len(plan.Spans); i++ {
		plan.Spans[i] = key
	}
	if _, err := r.db.Rewind(r.Context(), plan); !errors.Is(err, client.ErrLimit) {
		t.Errorf("a list that is too long: %v", err)
	}
}
