//go:build long

package limits

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

// The range has had almost as many span deletes as a plan may hold on the smallest node.
func TestUndoOfManySpanDeletesPassesTheMemoryLimit(t *testing.T) {
	r := newRig(t, devcluster.Options{NodeArgs: withMemory(leastMemory)})
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	before, err := r.Put(ctx, []byte("queue/kept"), nil)
	r.must(err)
	for range 98 {
		var txn client.Txn
		for i := range 5000 {
			txn.Then = append(txn.Then, client.DeleteSpan(client.Prefix(fmt.Appendf(nil, "queue/%05d/", 2*i))))
		}
		_, err := r.Txn(ctx, txn)
		r.must(err)
	}
	_, err = r.Put(ctx, []byte("queue/kept"), []byte("bad"))
	r.must(err)
	rewind, err := r.Rewind(ctx, client.RewindPlan{Spans: []client.Span{client.Prefix([]byte("queue/"))}, To: before})
	r.must(err)
	_, err = r.Undo(ctx, rewind.ID, "")
	r.must(err)
	var over error
	for i := range r.Endpoints() {
		if peak := r.node(i).PeakMemory; peak > leastMemory {
			over = fmt.Errorf("process %d peaked at %d MiB", i, peak/mib)
		}
	}
	knownbug.Shows(t, `peaked at \d{3} MiB`, over)
}
