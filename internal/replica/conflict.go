package replica

import (
	"bytes"
	"time"

	"github.com/ebbkv/ebb/internal/keys"
	"github.com/ebbkv/ebb/internal/pb"
)

// grace is how long a request that holds locks elsewhere may wait for an older one. Past it, it
// gives way, so waits that last all run from older to younger and cannot form a cycle.
const grace = 50 * time.Millisecond

// access says what a request must wait for, besides the locks on its keys and older waiters.
type access struct {
	// reads: writes in flight, whose effect the request depends on.
	reads bool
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
	if a.holding && o.older && r.now()-q.arrived >= grace {
		return false, q.fail(pb.Errorf(pb.Code_CONFLICT, "range %d is waiting for %s", r.desc.Id, o.why))
	}
	q.queued, q.behindClaim = true, o.claim
	return false, q.wait(o.why)
}

func (r *Replica) obstacle(q *Request, a access) (o obstacle) {
	// Only a request that may have to give way needs to know more than the first thing in its way.
	settled := func() bool { return o.why != "" && (o.older || !a.holding) }

	if a.claims && r.claimedByOther(q, a.owner) {
		return obstacle{why: "another client's turn at the key", claim: true}
	}
	for _, l := range r.locks {
		if keys.Meet(l.Spans, q.keys()) {
			if o.add(describe(l.Lock), l.Age, q); settled() {
				return o
			}
		}
	}
	if a.reads || r.lead.preparing > 0 {
		for _, p := range r.lead.inflight {
			if (a.reads || p.command.Lock != nil) && p.changes(q) {
				if o.why = "a write in flight"; settled() {
					return o
				}
			}
		}
	}
	for _, h := range r.lead.holds {
		if a.holds && h.owner == 0 && r.now() < h.expires && keys.Meet(h.spans, q.keys()) {
			o.add("a read across ranges", h.age, q)
		}
	}
	for _, w := range r.waiters {
		if w.age > q.age || settled() {
			break
		}
		if w.queued && (a.claims || !w.behindClaim && w.GetGet().GetClaim() == nil) && keys.Meet(w.keys(), q.keys()) {
			o.add("older requests for the same keys", w.age, q)
			o.claim = w.behindClaim
		}
	}
	return o
}

// writeAccess returns what a transaction's part must wait for.
func writeAccess(t *pb.Txn, reads, holding bool) access {
	return access{reads: reads, holds: true, claims: !holding && !t.GetYields() && t != nil, holding: holding}
}

// changes reports whether a command in flight writes or locks any of a request's keys, or leaves a receipt there.
func (p proposal) changes(q *Request) bool {
	c := p.command
	if get := q.GetGet(); len(get.GetKeys()) == 1 && len(c.Writes) == 1 {
		return bytes.Equal(get.Keys[0], c.Writes[0].Key)
	}
	return (len(c.Writes) > 0 || c.Lock != nil || c.Decision.GetClient() != 0) && keys.Meet(p.request.keys(), q.keys())
}

func (q *Request) isFence() bool { return q.GetPrepare().GetLock().GetFence() != nil }

// lockBelow returns a lock on a request's keys that may commit at or below at.
func (r *Replica) lockBelow(q *Request, at int64) *lock {
	for _, l := range r.locks {
		if l.Stamp < at && keys.Meet(l.Spans, q.keys()) {
			return l
		}
	}
	return nil
}

func describe(l *pb.Lock) string {
	if l.Fence != nil {
		return "the outcome of " + pb.RewindTag(l.Fence.Job)
	}
	return "the outcome of a transaction"
}
