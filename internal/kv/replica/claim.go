package replica

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// A claim is a read that also takes the next turn to update its keys. Turns at a key are in series,
// so their length bounds its rate. One ends as soon as its write is stamped, and the next claimant
// is shown that write while it replicates. No answer rests on a claim: the claimant's transaction
// has conditions, and is answered only once the writes that they saw have applied.

const (
	// claimLife bounds how long a dead claimant can keep writers waiting.
	claimLife = 250 * time.Millisecond
	// maxClaimants is the length of queue at which a range refuses claimants who would join its end.
	maxClaimants = 256
	// headStart is taken off the age of a claimant who holds a turn elsewhere, in microseconds.
	headStart = int64(time.Hour / time.Microsecond)
)

// claim serves a Get that has one.
func (r *Replica) claim(q *Request, c *pb.Claim, safe int64) (answered bool) {
	if h := r.rival(q, c.Owner); c.Holding && h != nil && h.age <= c.Age && r.now()-q.arrived >= grace {
		// That one may be waiting for this one's other key.
		return r.readCurrent(q, safe)
	}
	next := r.foresee(q)
	if ok, answered := r.admit(q, access{applied: next == nil, claims: true, owner: c.Owner}); !ok {
		return answered
	}
	r.addHold(hold{owner: c.Owner, spans: q.keys(), age: c.Age, expires: r.now() + claimLife})
	if next == nil {
		return r.read(q, safe, true)
	}
	r.env.Reads++
	return q.reply(&pb.Response{Result: &pb.Response_Get{Get: &pb.GetResult{Versions: []*pb.Version{next}, At: safe}}})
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
		var n uint32
		for _, h := range r.lead.holds {
			if h.owner != 0 && r.now() < h.expires && keys.Has(h.spans, key) {
				n++
			}
		}
		hash := xxhash.Sum64(key)
		for _, w := range r.waiters {
			if w.only == hash && w.claims {
				n++
			}
		}
		if n > 0 {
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

// hasTurn reports whether a request is part of a transaction that holds a claim.
func (q *Request) hasTurn() bool {
	return q.txn().GetClaim() != 0
}

// rival returns another's claim on a request's keys, or nil.
func (r *Replica) rival(q *Request, owner uint64) *hold {
	for i, h := range r.lead.holds {
		if h.owner != 0 && h.owner != owner && r.now() < h.expires && keys.Meet(h.spans, q.keys()) {
			return &r.lead.holds[i]
		}
	}
	return nil
}

// takeTurn uses up a transaction's claims, and reports whether it may go on or must yield to another's.
func (r *Replica) takeTurn(q *Request, t *pb.Txn) bool {
	ok := !t.GetYields() || r.rival(q, t.Claim) == nil
	r.unclaim(t.GetClaim())
	return ok
}

func (r *Replica) unclaim(owner uint64) {
	if owner != 0 {
		r.dropHolds(func(h hold) bool { return h.owner == owner })
	}
}
