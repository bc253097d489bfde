package replica

import (
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// grace is how long a request that holds locks elsewhere may wait for an older one. Past it, it
// gives way, so waits that last all run from older to younger and cannot form a cycle.
const grace = 50 * time.Millisecond

// access says what a request must wait for, besides the locks on its keys and older waiters.
type access struct {
	// applied: writes in flight. A transaction need not wait for them, since it follows them in the log.
	applied bool
	// holds: readers that are choosing a timestamp.
	holds bool
	// claims: claims other than owner's, and those who wait for them. A claimant may be waiting for
	// a lock, so a request that holds locks never waits for claims.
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
	// stuck says that it is a lock which the request has no patience with.
	stuck bool
	// waiter is the last request ahead in the queue that wants the same keys, if any.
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
	if a.holding && o.older && (o.stuck || r.now()-q.arrived >= grace) {
		return false, q.fail(pb.Errorf(pb.Code_CONFLICT, "range %d is waiting for %s", r.desc.Id, o.why))
	}
	q.queued, q.behindClaim = !o.stuck, o.claim
	if !a.holding {
		q.behind = o.waiter
	}
	return false, q.wait(o.why)
}

func (r *Replica) obstacle(q *Request, a access) (o obstacle) {
	// Only a request that may have to give way needs to know more than the first thing in its way.
	settled := func() bool { return o.why != "" && (o.older || !a.holding) }

	if w := r.ahead(q, a.claims); w != nil {
		return obstacle{why: "older requests for the same keys", older: true, claim: w.behindClaim, waiter: w}
	}
	if a.claims && r.rival(q, a.owner) != nil {
		return obstacle{why: "another client's turn at the key", claim: true}
	}
	for _, l := range r.locks {
		if l.freedBy != r.lead && l.blocks(q) {
			o.stuck = o.stuck || r.patienceWith(l, q) <= 0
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
	for _, h := range r.lead.holds {
		if a.holds && h.owner == 0 && r.now() < h.expires && keys.Meet(h.spans, q.written()) {
			o.add("a read across ranges", h.age, q)
		}
	}
	return o
}

// ahead returns the last request that is queued before q and that q must not pass, or nil. Claimants, and
// those who wait for them, count only if claims is set.
func (r *Replica) ahead(q *Request, claims bool) *Request {
	if len(r.waiters) == 0 {
		return nil
	}
	mine := q.sketched()
	for i := len(r.waiters) - 1; i >= 0; i-- {
		w := &r.waiters[i]
		if w.mayMeet(mine) && (claims || !w.claims && !w.behindClaim) && w.queued && w.age <= q.age && q.yieldsTo(w.Request) {
			return w.Request
		}
	}
	return nil
}

// yieldsTo reports whether a request that went ahead of another could keep that one waiting.
func (q *Request) yieldsTo(other *Request) bool {
	if other.rest.lock != nil && q.GetPrepare() == nil {
		return false // a read waits only for locks
	}
	return keys.Meet(other.keys(), q.written()) || keys.Meet(other.written(), q.keys())
}

// writeAccess returns what a transaction's part must wait for.
func writeAccess(t *pb.Txn, holding bool) access {
	return access{holds: true, claims: !holding && !t.GetYields() && t != nil, holding: holding}
}

func (q *Request) isFence() bool { return q.GetPrepare().GetLock().GetFence() != nil }
