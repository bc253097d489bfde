package rewind

import (
	"context"
	"errors"
	"time"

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

// errBehind is the CONFLICT of a job that must wait for an earlier one.
type errBehind struct{ earlier uint64 }

func (e errBehind) Error() string { return e.Unwrap().Error() }

func (e errBehind) Unwrap() error {
	return pb.Errorf(pb.Code_CONFLICT, "waiting for rewind %d, which started earlier and covers the same keys", e.earlier)
}

// checkPriority fails with errBehind, naming the latest, if earlier jobs over the same keys have priority.
func (c *coordinator) checkPriority(ctx context.Context, id uint64) error {
	ctx, cancel := c.rt.WithTimeout(ctx, metaTimeout)
	defer cancel()
	entries, err := c.cfg.Meta.List(ctx, priorityPrefix, meta.Below(keyOf(priorityPrefix, id)))
	for i := len(entries) - 1; i >= 0 && err == nil; i-- {
		var other *pb.Job
		var spans []*pb.Span
		if other, err = c.read(ctx, decodeID(entries[i].Value)); err == nil {
			spans, err = c.allSpans(ctx, other)
		}
		if err == nil && other.Priority && keys.Meet(keys.Subtract(spans, other.Leave), c.spans) {
			err = errBehind{other.Id}
		}
	}
	return err
}

// queueFor is the longest that a job watches an earlier one before it looks at its own record again.
const queueFor = 2 * time.Second

// queue waits until an earlier job has lost its priority, as it does by committing. A pause that grew, as after other
// setbacks, would be added to the time of every job in a queue.
func (c *coordinator) queue(earlier uint64) {
	ctx, cancel := c.rt.WithTimeout(c.ctx, queueFor)
	defer cancel()
	signal, stop := c.runner.Watch(earlier)
	defer stop()
	for ctx.Err() == nil {
		if other, err := c.read(ctx, earlier); err == nil && !other.Priority {
			c.setbacks = 0
			return
		}
		signal.Wait(ctx, longestPoll/2)
	}
}
