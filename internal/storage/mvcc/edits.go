package mvcc

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Edits is the outcome of one step of settling or collection.
type Edits struct {
	Change
	batch pebble.Batch
	// standalone says that the edits are only of users' versions.
	standalone bool
}

// Change sums up some edits.
type Change struct {
	// Added and Freed are the sizes of the versions written and deleted.
	Added, Freed uint64
	// Deletions are those among the versions written.
	Deletions Deletions
}

// Add adds other edits.
func (c *Change) Add(other Change) {
	c.Added, c.Freed = c.Added+other.Added, c.Freed+other.Freed
	c.Deletions.Add(other.Deletions)
}

// Empty reports whether the step found nothing to change.
func (e *Edits) Empty() bool { return e == nil || e.batch.Empty() }

// Standalone reports whether the edits may go through Reader.Store. Others touch the range's records, and must take
// their turn among its batches.
func (e *Edits) Standalone() bool { return e.standalone }

// ErrReplaced says that a snapshot or a removal has replaced some of a reader's keys, which voids its edits.
var ErrReplaced = errors.New("the keys have been replaced since they were read")

// Store commits standalone edits that were made with a reader, which stays as it was. Nothing else may have
// settled or collected its keys since it was made.
func (r *Reader) Store(edits *Edits) error {
	b, seen := r.engine.NewBatch(), r.seen
	b.Apply(edits)
	replaced := func() bool {
		for w := seen.next.Load(); w != nil; seen, w = w, w.next.Load() {
			if slices.ContainsFunc(w.replaced, func(span *pb.Span) bool { return keys.Overlap(span, r.view.Span) }) {
				return true
			}
		}
		return false
	}
	if replaced() { // most of the list, without holding up other batches
		return ErrReplaced
	}
	return errors.Join(b.commit(replaced), b.batch.Close())
}
