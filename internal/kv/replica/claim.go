package replica

import (
	"math"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// A claim is a read that also takes the next turn to update its keys. Turns at a key are in series,
// so their length bounds its rate. One ends as soon as its write is stamped, and the next claimant
// is shown that write while it replicates. No answer rests on a claim: the claimant's transaction
// has conditions, and is answered only once the writes that they saw have applied.

const (
	// claimLife bounds how long a dead claimant can keep writers waiting, unless it has asked for more, up to longestClaim.
	claimLife    = 250 * time.Millisecond
	longestClaim = time.Minute
	// maxClaimants is the length of queue at which a range refuses claimants who would join its end.
	maxClaimants = 256
	// headStart is taken off the age of a claimant who holds a turn elsewhere, in microseconds.
	// It also bounds for how long a stream of them can pass anyone else.
	headStart = int64(time.Second / time.Microsecond)
)

// claim serves a Get that has one.
func (r *Replica) claim(q *Request, c *pb.Claim, safe int64) (answered bool) {
	if q.dismissed || slices.ContainsFunc(r.lead.withdrawn, func(w withdrawal) bool { return w.owner == c.Owner && q.Clock <= w.sent }) {
		return q.fail(pb.Errorf(pb.Code_CONFLICT, "range %d is waiting for another client's turn at the key", r.desc.Id))
	}
	if c.Holding && r.now()-q.arrived >= grace && r.behindOlderClaim(q, c) {
		// That one may be waiting for this one's other key.
		return r.readCurrent(q, safe)
	}
	next := r.foresee(q)
	if ok, answered := r.admit(q, access{applied: next == nil, claims: true, owner: c.Owner}); !ok {
		return answered
	}
	life := min(max(claimLife, time.Duration(c.LifeMs)*time.Millisecond), longestClaim)
	r.addHold(hold{owner: c.Owner, spans: q.keys(), age: c.Age, expires: r.now() + life})
	if next == nil {
		return r.read(q, safe, true)
	}
	r.env.Reads++
	return q.reply(&pb.Response{Result: &pb.Response_Get{Get: &pb.GetResult{Versions: []*pb.Version{next}, At: safe}}})
}

// behindOlderClaim reports whether a claim waits for an older turn, or for an older request that waits for any.
func (r *Replica) behindOlderClaim(q *Request, c *pb.Claim) bool {
	w := r.queue.ahead(q, access{claims: true})
	return w != nil && w.behindClaim || r.lead.holds.hasRival(q.keys(), c.Owner, c.Age, r.now())
}

// shortenClaimWait shortens a claim's wait, since a turn is lost on a caller that is about to give up, and the oldest go first.
func (q *Request) shortenClaimWait(c *pb.Claim) {
	waited := time.Duration(min(max(q.since-c.Age, 0), 4*claimLife.Microseconds())) * time.Microsecond
	q.Deadline -= min(claimLife, (waited+q.Deadline-q.arrived)/4)
}

// expireHolds drops those whose time is up. The owner of a turn that has run out may be dead, and so may any number of
// those behind it, who would each cost as much. So they are sent away, and the living come back as old as they were.
func (r *Replica) expireHolds() {
	r.dropHolds(func(h hold) bool {
		expired := r.now() >= h.expires
		if expired && h.owner != 0 {
			r.dismiss(func(q *Request) bool { return keys.Meet(h.spans, q.keys()) })
		}
		return expired
	})
}

// withdrawal voids the claims that an owner has sent up to a date.
type withdrawal struct {
	owner uint64
	sent  int64
}

// withdraw refuses the claims that a transaction's sender has stopped waiting for. One that has given up sends no writes.
func (r *Replica) withdraw(t *pb.Txn) {
	const remembered = 64
	r.dismiss(func(q *Request) bool { return q.GetGet().Claim.Owner == t.Claim })
	if len(t.Then) == 0 {
		r.lead.withdrawn = append(r.lead.withdrawn[max(0, len(r.lead.withdrawn)+1-remembered):], withdrawal{t.Claim, t.Sent})
	}
}

// dismiss has some of the claims in the queue refused.
func (r *Replica) dismiss(chosen func(*Request) bool) {
	mark := func(w *waiter) bool {
		if !w.claims || !chosen(w.Request) {
			return false
		}
		w.dismissed = true
		return true
	}
	if r.queue.unblock(mark) {
		r.retrySoon()
	}
}

// foresee returns what the commands in flight will leave in a Get's one key. It returns nil if they
// leave no value there, or if there is any doubt.
func (r *Replica) foresee(q *Request) *pb.Version {
	ks := q.GetGet().Keys
	if len(ks) != 1 || r.lead.changing {
		return nil
	}
	next, by, _ := r.lead.pending(ks[0])
	if !next.GetExists() {
		return nil
	}
	next.Pending = by.frees == nil
	// If the write were lost, a later leader could give its timestamp to another.
	if bound, _ := r.group.Lease(); next.Pending && next.At > bound {
		return nil
	}
	return next
}

// countClaims adds to the answer to a Get the length of the queue at each of its keys.
func (r *Replica) countClaims(q *Request) {
	var counts []uint32
	for i, key := range q.GetGet().Keys {
		if n := r.lead.holds.claimsOn(key, r.now()) + r.queue.claimsOn(key); n > 0 {
			if counts == nil {
				counts = make([]uint32, len(q.GetGet().Keys))
			}
			counts[i] = n
		}
	}
	if done := q.Done; counts != nil {
		q.Done = func(response *pb.Response) {
			for i, v := range response.GetGet().GetVersions() {
				v.Claims = counts[i]
			}
			done(response)
		}
	}
}

// hasClaim reports whether a request's caller holds a claim, here or elsewhere.
func (q *Request) hasClaim() bool {
	return q.txn().GetClaim() != 0 || q.GetGet().GetClaim().GetHolding()
}

// awaitsClaim reports whether another's turn stands in a request's way: any for owner's claim, and an older one for a write.
func (r *Replica) awaitsClaim(q *Request, owner uint64) bool {
	switch {
	case r.lead.holds.len() == 0:
		return false
	case owner != 0:
		return r.lead.holds.hasRival(q.keys(), owner, math.MaxInt64, r.now())
	}
	return r.lead.holds.hasRival(q.written(), 0, q.age, r.now())
}

// useClaims uses up a transaction's claims, and reports whether it may go on or must yield to another's.
func (r *Replica) useClaims(q *Request, t *pb.Txn) bool {
	ok := !t.GetYields() || !r.lead.holds.hasRival(q.keys(), t.Claim, math.MaxInt64, r.now())
	r.unclaim(t.GetClaim())
	return ok
}

func (r *Replica) unclaim(owner uint64) {
	if owner != 0 {
		r.dropHolds(func(h hold) bool { return h.owner == owner })
	}
}
