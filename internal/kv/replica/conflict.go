package replica

import (
	"cmp"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Who waits for whom:
//
//   - A call has one age, in every range and in every try. Of those who want a key, the oldest goes first.
//   - One that holds nothing may wait for anyone.
//   - One that may hold locks elsewhere waits for a younger lock, but gives way to anything older, and comes
//     back as old as it was. So waits that last all run from older to younger, and cannot form a cycle.
//   - A claimant may be waiting for a lock, so no holder of locks ever waits for a turn. A writer passes a
//     younger turn, whose owner then tries again. It waits for an older one, or gives way if it holds locks.
//   - One that has a turn never queues behind those who are waiting for a turn to end.

// grace is how long a request that holds something elsewhere may wait for an older one before it gives way.
const grace = 50 * time.Millisecond

// access says what a request must wait for, besides the locks on its keys and older waiters.
type access struct {
	// applied: writes in flight. A transaction need not wait for them, since it follows them in the log.
	applied bool
	// holds: readers that are choosing a timestamp.
	holds bool
	// claims: other callers' turns, and those who wait for one. owner is set if the request is itself a claim.
	claims bool
	owner  uint64
	// holding says that the request's attempt may have locks in other ranges.
	holding bool
}

// obstacle is what stands in a request's way.
type obstacle struct {
	why   string
	older bool
	claim bool
	// hopeless says that it is stuck, or may itself be waiting for what the request has in another range.
	hopeless bool
	// lock is the oldest in the way, and waiter the last request ahead that it must not pass, if any.
	lock   *lock
	waiter *Request
}

func (o *obstacle) add(why string, age int64, q *Request) {
	o.why, o.older = why, o.older || age <= q.age
}

// admit reports whether a request may go ahead now. If not, answered says that it has given way.
func (r *Replica) admit(q *Request, a access) (ok, answered bool) {
	o := r.obstacle(q, a)
	if o.why == "" {
		return true, false
	}
	yields := a.holding && o.older
	if yields && (o.hopeless || r.now() >= q.arrived+grace) {
		return false, q.fail(pb.Errorf(pb.Code_CONFLICT, "range %d is waiting for %s", r.desc.Id, o.why))
	}
	q.exclusive, q.behindClaim = a.applied || a.owner != 0, o.claim
	if o.lock != nil {
		answered = r.awaitLock(q, o.lock)
		if yields {
			q.blocker.until = min(cmp.Or(q.blocker.until, q.Deadline), q.arrived+grace)
		}
		return false, answered
	}
	// One that holds something is tried at every pass, since the waiter ahead may come to wait for just that.
	if q.queued = true; !a.holding && !q.hasClaim() {
		q.behind = o.waiter
	}
	return false, q.wait(o.why)
}

func (r *Replica) obstacle(q *Request, a access) (o obstacle) {
	// Only a request that may have to give way needs to know more than the first thing in its way.
	settled := func() bool { return o.why != "" && (o.older || !a.holding) }

	if w := r.queue.ahead(q, a); w != nil {
		return obstacle{why: "older requests for the same keys", older: true, claim: w.behindClaim, hopeless: w.GetGet().GetClaim() != nil, waiter: w}
	}
	if a.claims && r.awaitsClaim(q, a.owner) {
		return obstacle{why: "another client's turn at the key", older: true, claim: true, hopeless: true}
	}
	for _, l := range r.locks.all() {
		if r.stands(l) && l.blocks(q) {
			o.lock, o.hopeless = cmp.Or(o.lock, l), r.patienceWith(l, q) <= 0 || keys.Has(q.elsewhere(), l.Anchor)
			if o.add(describe(l.Lock), l.Age, q); settled() {
				return o
			}
		}
	}
	if a.applied || r.lead.preparing > 0 {
		for i := range r.lead.inflight {
			if p := &r.lead.inflight[i]; p.takes != nil && p.takes.blocks(q) || a.applied && p.changes(q) {
				if o.why = "a write in flight"; settled() {
					return o
				}
			}
		}
	}
	for _, h := range r.lead.holds.all {
		if a.holds && h.owner == 0 && r.now() < h.expires && keys.Meet(h.spans, q.written()) {
			o.add(h.why, h.age, q)
			o.hopeless = o.hopeless || h.age <= q.age && keys.Meet(h.whole, q.elsewhere())
		}
	}
	return o
}

// elsewhere returns the keys that a request's attempt is known to have locked or held, or to be about to.
func (q *Request) elsewhere() []*pb.Span {
	if h := q.GetHold(); h != nil {
		return h.Whole
	}
	return q.GetCommit().GetPrepared()
}

// conflicts reports whether either of two requests may write a key of the other.
func (q *Request) conflicts(other *Request) bool {
	return keys.Meet(other.keys(), q.written()) || keys.Meet(other.written(), q.keys())
}

// writeAccess returns what a transaction's part must wait for.
func writeAccess(t *pb.Txn, holding bool) access {
	return access{holds: true, claims: !t.GetYields() && t != nil, holding: holding}
}

func (q *Request) isFence() bool { return q.GetPrepare().GetLock().GetFence() != nil }
