package replica

import (
	"bytes"
	"math"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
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
	// foreseen says that the request knows the effect of the lock or the writes on its key.
	foreseen bool
}

// obstacle is what stands in a request's way.
type obstacle struct {
	why   string
	older bool
	claim bool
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
	if a.holding && o.older && r.now()-q.arrived >= grace {
		return false, q.fail(pb.Errorf(pb.Code_CONFLICT, "range %d is waiting for %s", r.desc.Id, o.why))
	}
	q.queued, q.behindClaim = true, o.claim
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
	if a.foreseen {
		return o
	}
	for _, l := range r.locks {
		if l.covers(q) {
			if o.add(describe(l.Lock), l.Age, q); settled() {
				return o
			}
		}
	}
	if a.reads || r.lead.preparing > 0 {
		for _, p := range r.lead.inflight {
			if p.changes(q) && (a.reads || p.command.Lock != nil) {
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
	return o
}

// ahead returns the last request that is queued before q for any of its keys, or nil. Claimants, and
// those who wait for them, count only if claims is set.
func (r *Replica) ahead(q *Request, claims bool) *Request {
	if len(r.waiters) == 0 {
		return nil
	}
	mine := q.sketched()
	for i := len(r.waiters) - 1; i >= 0; i-- {
		w := &r.waiters[i]
		if w.mayMeet(mine) && (claims || !w.claims && !w.behindClaim) && w.queued && w.age <= q.age && keys.Meet(w.keys(), q.keys()) {
			return w.Request
		}
	}
	return nil
}

// writeAccess returns what a transaction's part must wait for.
func writeAccess(t *pb.Txn, reads, holding bool) access {
	return access{reads: reads, holds: true, claims: !holding && !t.GetYields() && t != nil, holding: holding}
}

// changes reports whether a command in flight writes or locks any of a request's keys, or leaves a receipt there.
func (p *proposal) changes(q *Request) bool {
	if !p.changed.mayMeet(q.sketched()) {
		return false
	}
	if get, c := q.GetGet(), p.command; len(get.GetKeys()) == 1 && len(c.Writes) == 1 {
		return bytes.Equal(get.Keys[0], c.Writes[0].Key)
	}
	return keys.Meet(p.request.keys(), q.keys())
}

// covers reports whether a lock is on any of a request's keys.
func (l *lock) covers(q *Request) bool {
	return l.mayMeet(q.sketched()) && keys.Meet(l.Spans, q.keys())
}

// sketch tells most sets of keys apart without a look at the keys.
type sketch struct {
	// mask has a bit for each key, or every bit if there is a wider span. only is the hash of a set's one key, or 0.
	mask, only uint64
}

func sketchOf(spans []*pb.Span) (k sketch) {
	for _, s := range spans {
		if !keys.IsPoint(s) {
			return sketch{mask: math.MaxUint64}
		}
		one := sketchOfKey(s.Start)
		if k.mask |= one.mask; len(spans) == 1 {
			return one
		}
	}
	return k
}

func sketchOfKey(key []byte) sketch {
	hash := xxhash.Sum64(key)
	return sketch{mask: 1 << (hash % 64), only: hash}
}

func (k sketch) mayMeet(other sketch) bool {
	return k.mask&other.mask != 0 && (k.only == other.only || k.only == 0 || other.only == 0)
}

func (q *Request) sketched() sketch {
	if q.outline.mask == 0 {
		q.draw()
	}
	return q.outline
}

func (q *Request) draw() {
	if get := q.GetGet(); len(get.GetKeys()) == 1 {
		q.outline = sketchOfKey(get.Keys[0])
	} else if t := q.GetTxn(); t != nil && isBlind(t) && len(t.Then) == 1 {
		q.outline = sketchOfKey(t.Then[0].Key)
	} else {
		q.outline = sketchOf(q.keys())
	}
}

func (q *Request) isFence() bool { return q.GetPrepare().GetLock().GetFence() != nil }

// lockBelow returns a lock on a request's keys that may commit at or below at.
func (r *Replica) lockBelow(q *Request, at int64) *lock {
	for _, l := range r.locks {
		if l.covers(q) && l.Stamp < at {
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
