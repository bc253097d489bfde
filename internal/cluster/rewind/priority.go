package rewind

import (
	"context"
	"errors"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/meta"
	"github.com/ebbkv/ebb/internal/cluster/repair"
)

// A plan does not survive another rewind of the writes that it has read, so a stream of small rewinds could starve a
// large one. A job that has lost its plan therefore takes priority: later jobs over any of its keys wait for it. Nobody
// waits for a later job, so the waits form no cycle. A job loses its priority at any trouble that is not a race, so one
// that is stuck holds up no other.

const priorityPrefix = "rewind/priority/" // + id: the id, for as long as the job has Priority

// hasPriority says whether a job has priority after a setback.
func hasPriority(job *pb.Job, t trouble) bool {
	return errors.Is(t.err, repair.ErrStale) || job.Priority && pb.Is(t.err, pb.Code_CONFLICT)
}

// notePriority follows a change to a job that did or did not have priority.
func notePriority(tx *meta.Tx, job *pb.Job, had bool) {
	if job.Priority = job.Priority && undecided(job); job.Priority && !had {
		tx.Put(keyOf(priorityPrefix, job.Id), encodeID(job.Id))
	} else if had && !job.Priority {
		tx.Delete(keyOf(priorityPrefix, job.Id))
	}
}

// checkPriority fails with CONFLICT if an earlier job over the same keys has priority.
func (c *coordinator) checkPriority(ctx context.Context, id uint64) error {
	ctx, cancel := c.rt.WithTimeout(ctx, metaTimeout)
	defer cancel()
	entries, err := c.cfg.Meta.List(ctx, priorityPrefix, meta.Below(keyOf(priorityPrefix, id)))
	for i := 0; i < len(entries) && err == nil; i++ {
		var other *pb.Job
		var spans []*pb.Span
		if other, err = c.read(ctx, decodeID(entries[i].Value)); err == nil {
			spans, err = c.allSpans(ctx, other)
		}
		if err == nil && other.Priority && keys.Meet(keys.Subtract(spans, other.Leave), c.spans) {
			err = pb.Errorf(pb.Code_CONFLICT, "waiting for rewind %d, which started earlier and covers the same keys", other.Id)
		}
	}
	return err
}
