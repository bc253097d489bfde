package replica

import (
	"maps"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// A transaction applies once because of two rules at its anchor.
//
// A retry first looks for an earlier attempt. Every version carries the id of the request that
// wrote it, so the evidence moves with the key through splits and snapshots and costs no record.
//
// No attempt may follow a later one, or a delayed first try could write after its retry had been
// told that a condition failed. A leader remembers the retries that it has seen, and refuses
// anything sent before its memory begins. First tries therefore read nothing.

const (
	// memory is how long, in microseconds, a leader remembers a retry.
	memory = int64(10 * time.Second / time.Microsecond)
	// receiptLife is how long after its start a transaction that leaves no version can be retried.
	receiptLife = int64(30 * time.Second / time.Microsecond)
)

type requestID struct{ client, sequence uint64 }

type retry struct {
	attempt uint32
	sent    int64
}

// checkOrder refuses an attempt that a later one may have overtaken.
func (r *Replica) checkOrder(t *pb.Txn) error {
	id := requestID{t.Client, t.Sequence}
	if t.Sent < max(r.lead.began, r.env.Clock.Now()-memory, r.applied.Threshold) || t.Attempt < r.lead.retries[id].attempt {
		return pb.Errorf(pb.Code_STALE, "the write was sent too long ago for range %d", r.desc.Id)
	}
	if t.Attempt > 0 {
		if r.lead.retries == nil {
			r.lead.retries = map[requestID]retry{}
		}
		r.lead.retries[id] = retry{t.Attempt, max(t.Sent, r.lead.retries[id].sent)}
	}
	return nil
}

// replicating reports whether an earlier attempt is in flight, where a retry would not find it.
// A retry waits for no other write: after a failover there are hundreds for a hot key.
func (r *Replica) replicating(t *pb.Txn) bool {
	return t.Attempt > 0 && slices.ContainsFunc(r.lead.inflight, func(p proposal) bool {
		return p.command.Client == t.Client && p.command.Sequence == t.Sequence
	})
}

func (r *Replica) forgetRetries() {
	horizon := r.env.Clock.Now() - memory
	maps.DeleteFunc(r.lead.retries, func(_ requestID, seen retry) bool { return seen.sent < horizon })
}

// earlier returns the result of an earlier attempt that wrote, or nil if there was none.
func (e *evaluator) earlier(c *pb.Commit) (*pb.TxnResult, error) {
	r, t := e.r, c.Txn
	if c.Receipt {
		for _, d := range r.decisions {
			if d.Client == t.Client && d.Sequence == t.Sequence {
				return written(d.Outcome.At, d.Outcome.Succeeded), nil
			}
		}
		if r.env.Clock.Now() <= t.Start+receiptLife {
			return nil, nil
		}
	} else if !c.ThenWrites {
		return nil, nil
	} else {
		if err := e.open(); err != nil {
			return nil, err
		}
		at, err := e.reader.FindRequest(c.Anchor, t.Start, t.Client, t.Sequence)
		if at != 0 || err != nil {
			return written(at, true), err
		}
		if r.applied.Threshold <= t.Start {
			return nil, nil
		}
	}
	return nil, pb.Errorf(pb.Code_UNKNOWN_OUTCOME, "an earlier try of the write to %s was interrupted too long ago to tell whether it applied", keys.Format(keys.Point(c.Anchor)))
}

func written(at int64, succeeded bool) *pb.TxnResult {
	return &pb.TxnResult{Succeeded: succeeded, At: at, ReadAt: at - 1}
}
