package replica

import (
	"cmp"
	"maps"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// A transaction applies once because of two rules at its anchor.
//
// A retry first looks for an earlier attempt. Every version carries the id of the request that
// wrote it, so the evidence moves with the key through splits and snapshots and costs no record.
//
// A try that has locked its anchor may commit before its version is there, so its retry waits for that lock to go.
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
	// logged counts the retries that this leader has logged.
	logged int
}

// search is a lookup of an earlier attempt, and retry.logged when it began.
type search struct {
	*lookup
	logged int
	// reservation is that of the transaction's idempotency key, if it has one.
	reservation *reservation
}

// checkOrder refuses an attempt that a later one may have overtaken.
func (r *Replica) checkOrder(t *pb.Txn) error {
	id := requestID{t.Client, t.Sequence}
	if t.Sent < max(r.lead.began, r.env.Clock.Now()-memory, r.applied.Threshold) || t.Attempt < r.lead.retries[id].attempt {
		return pb.Errorf(pb.Code_STALE, "the write was sent too long ago for range %d", r.desc.Id)
	}
	if err := cmp.Or(r.checkSinceRewind(t), r.checkSinceIsPast(t)); err != nil {
		return err
	}
	if t.Attempt > 0 {
		if r.lead.retries == nil {
			r.lead.retries = map[requestID]retry{}
		}
		r.lead.retries[id] = retry{t.Attempt, max(t.Sent, r.lead.retries[id].sent), r.lead.retries[id].logged}
	}
	return nil
}

// noteLogged outdates the searches of a request's other retries. No first try is logged once they have begun.
func (r *Replica) noteLogged(t *pb.Txn) {
	if t.Attempt > 0 {
		id := requestID{t.Client, t.Sequence}
		seen := r.lead.retries[id]
		seen.logged++
		r.lead.retries[id] = seen
	}
}

func (r *Replica) forgetRetries() {
	horizon := r.env.Clock.Now() - memory
	maps.DeleteFunc(r.lead.retries, func(_ requestID, seen retry) bool { return seen.sent < horizon })
}

// earlier returns the result of an earlier attempt that wrote, or nil if there was none. It has
// the sums only of a transaction in one range. If not ok, the request waits or has been answered.
func (r *Replica) earlier(q *Request, t *pb.Txn) (result *pb.TxnResult, ok, answered bool) {
	s := &q.search
	if t.Idempotency != nil {
		return r.findReceipt(q, t)
	}
	if t.Attempt == 0 || len(t.Then)+len(t.Otherwise) == 0 {
		return nil, true, false
	}
	if r.lead.replicating(t) {
		return nil, false, q.wait("a write in flight")
	}
	if l := r.lockTable().First(func(l *lock) bool { return l.HoldsTry(t) }); l != nil {
		return nil, false, q.wait(l.Describe())
	}
	if logged := r.lead.retries[requestID{t.Client, t.Sequence}].logged; s.lookup == nil || s.lead != r.lead || s.logged != logged {
		*s = search{lookup: r.searchEarlier(q), logged: logged}
	}
	return r.searched(q, t)
}

// searched is earlier once the request's search has begun.
func (r *Replica) searched(q *Request, t *pb.Txn) (result *pb.TxnResult, ok, answered bool) {
	s := &q.search
	switch {
	case !s.done:
		return nil, false, q.await(s.lookup)
	case s.err != nil:
		return nil, false, q.fail(s.err)
	}
	if s.earlier != nil {
		r.conflicts.Unclaim(t.Claim)
	}
	return s.earlier, true, false
}

func written(at int64, succeeded bool) *pb.TxnResult {
	return &pb.TxnResult{Succeeded: succeeded, At: at, ReadAt: at - 1}
}
