package replica

import (
	"cmp"
	"maps"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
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

// dedup is what a leader keeps, for one term, so that each transaction applies once. idempotency.go and search.go have the rest of it.
type dedup struct {
	r       *Replica
	retries map[requestID]retry
	// searches has an entry for each search under way, with the retries that wait for the next.
	searches map[searchName][]*lookup
	// reservations are those of idempotency keys. Some may have ended.
	reservations map[receiptName]*reservation
	dated        datedKeys
}

// remembers reports whether forget may yet have something to do.
func (d *dedup) remembers() bool {
	return len(d.retries)+len(d.reservations)+len(d.dated.newer)+len(d.dated.older) > 0
}

// checkOrder refuses an attempt that a later one may have overtaken.
func (d *dedup) checkOrder(t *pb.Txn) error {
	id := requestID{t.Client, t.Sequence}
	if t.Sent < max(d.r.lead.began, d.r.env.Clock.Now()-memory, d.r.applied.Threshold) || t.Attempt < d.retries[id].attempt {
		return pb.Errorf(pb.Code_STALE, "the write was sent too long ago for range %d", d.r.desc.Id)
	}
	if err := cmp.Or(d.r.checkSinceRewind(t), d.checkSinceIsPast(t)); err != nil {
		return err
	}
	if t.Attempt > 0 {
		if d.retries == nil {
			d.retries = map[requestID]retry{}
		}
		d.retries[id] = retry{t.Attempt, max(t.Sent, d.retries[id].sent), d.retries[id].logged}
	}
	return nil
}

// noteLogged outdates the searches of a request's other retries. No first try is logged once they have begun.
func (d *dedup) noteLogged(t *pb.Txn) {
	if t.Attempt > 0 {
		id := requestID{t.Client, t.Sequence}
		seen := d.retries[id]
		seen.logged++
		d.retries[id] = seen
	}
}

func (d *dedup) forget() {
	horizon := d.r.env.Clock.Now() - memory
	maps.DeleteFunc(d.retries, func(_ requestID, seen retry) bool { return seen.sent < horizon })
	d.forgetReservations()
	d.dated.forget(horizon + memory)
	if r := d.r; !r.applied.ForwardsKeys && r.decisions.table.Receipts() > 0 && r.env.Window.Policy.Allows(pb.GateReceiptKeys) {
		r.log(&pb.Command{Stamp: r.env.Clock.Stamp(), ForwardKeys: true}, nil, nil) // see keepReceipt
	}
}

// earlier returns the result of an earlier attempt that wrote, or nil if there was none. It has
// the sums only of a transaction in one range. If not ok, the request waits or has been answered.
func (d *dedup) earlier(q *Request, t *pb.Txn) (result *pb.TxnResult, ok, answered bool) {
	s := &q.search
	if t.Idempotency != nil {
		return d.findReceipt(q, t)
	}
	if t.Attempt == 0 || len(t.Then)+len(t.Otherwise) == 0 {
		return nil, true, false
	}
	if d.r.lead.replicating(t) {
		return nil, false, q.wait("a write in flight")
	}
	if l := d.r.lockTable().First(func(l *lock) bool { return l.HoldsTry(t) }); l != nil {
		return nil, false, q.wait(l.Describe())
	}
	if logged := d.retries[requestID{t.Client, t.Sequence}].logged; s.lookup == nil || s.lead != d.r.lead || s.logged != logged {
		*s = search{lookup: d.searchEarlier(q), logged: logged}
	}
	return d.searched(q, t)
}

// searched is earlier once the request's search has begun.
func (d *dedup) searched(q *Request, t *pb.Txn) (result *pb.TxnResult, ok, answered bool) {
	s := &q.search
	switch {
	case !s.done:
		return nil, false, q.await(s.lookup)
	case s.err != nil:
		return nil, false, q.fail(s.err)
	}
	if s.earlier != nil {
		d.r.conflicts.Unclaim(t.Claim)
	}
	return s.earlier, true, false
}

// checkSinceIsPast refuses a condition that nothing has changed since a time to come, as one in nanoseconds is. It would always hold.
func (d *dedup) checkSinceIsPast(t *pb.Txn) error {
	for _, c := range t.Conditions {
		if c.Target == pb.Condition_UNCHANGED_SINCE && c.At > d.r.env.Clock.Now()+memory {
			return pb.Errorf(pb.Code_FUTURE, "a condition asks what has changed since %d, which is in the future; a timestamp is in microseconds", c.At)
		}
	}
	return nil
}

// transact runs a transaction whose keys are all in this range: a commit with nothing prepared.
func (d *dedup) transact(q *Request, t *pb.Txn, safe int64) (answered bool) {
	if d.r.forwards(t) {
		return d.passOn(q, t, safe)
	}
	if err := d.checkOrder(t); err != nil {
		// If reaching a limit took longer than a try may live, every later try would end in the same way.
		if l := q.lookup; l != nil && l.done && !l.stale && pb.Is(l.err, pb.Code_LIMIT) && t.Attempt == 0 && t.Idempotency == nil {
			err = d.r.lead.lookups.explain(t, l.err)
		}
		return q.fail(err)
	}
	if result, ok, answered := d.earlier(q, t); !ok {
		return answered
	} else if result.GetReplayed() {
		return d.passOn(q, t, safe) // which finds out what has become of its writes
	} else if result != nil {
		return q.reply(&pb.Response{Result: &pb.Response_Txn{Txn: result}})
	}
	return d.r.txns.Commit(&q.Guard, &pb.Commit{
		Txn: t, Anchor: keys.Anchor(t), PreparedSucceeded: true,
		ThenWrites: len(t.Then) > 0, OtherwiseWrites: len(t.Otherwise) > 0, Receipt: keys.NeedsReceipt(t), FailFast: true,
		ThenSpanSum: keys.Sum(keys.DeletedBySpans(t.Then)), OtherwiseSpanSum: keys.Sum(keys.DeletedBySpans(t.Otherwise)),
	}, safe)
}
