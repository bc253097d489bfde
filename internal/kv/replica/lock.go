package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// stuckAfter is how long a lock may stand before those who find it stop keeping others waiting behind them.
const stuckAfter = 100 * time.Millisecond

// lock is a prepared transaction or rewind. It keeps everyone off the keys that it may write, and
// only writers off those that it shares.
type lock struct {
	*pb.Lock
	sketch
	exclusive []*pb.Span
	// sets is what the lock writes under the outcome replayed.
	sets     []writeSet
	replayed *pb.Outcome
	// freedBy is the leadership that has logged its resolve, if any.
	freedBy *leadership
	// dropped tells the requests that wait for the lock that it has gone.
	dropped bool
	// unlisted says that it may lack the keys in the spans that it deletes.
	unlisted bool
	deleting deleting
	// pushed is when this leader last set out to learn the outcome; pushing, whether it still is.
	pushed  time.Duration
	pushing bool
}

func newLock(l *pb.Lock) *lock {
	exclusive := l.Spans
	if len(l.Shared) > 0 {
		exclusive = keys.Subtract(l.Spans, l.Shared)
	}
	return &lock{Lock: l, sketch: sketchOf(l.Spans), exclusive: exclusive, unlisted: listsNone(l.Txn)}
}

// mayWrite reports whether a lock's owner may write any of a request's keys.
func (l *lock) mayWrite(q *Request) bool {
	return l.mayMeet(q.sketched()) && keys.Meet(l.exclusive, q.keys())
}

// blocks reports whether one of a lock and a request may write a key of the other.
func (l *lock) blocks(q *Request) bool {
	return l.mayWrite(q) || len(l.Shared) > 0 && l.mayMeet(q.sketched()) && keys.Meet(l.Shared, q.written())
}

// stands reports whether a lock keeps writers waiting.
func (r *Replica) stands(l *lock) bool { return !l.dropped && l.freedBy != r.lead }

// lockBelow returns a lock that may write a request's keys at or below at.
func (r *Replica) lockBelow(q *Request, at int64) *lock {
	for _, l := range r.locks {
		if l.mayWrite(q) && l.Stamp < at {
			return l
		}
	}
	return nil
}

// free lets writers past a transaction's lock as its first resolve is logged, since they apply after
// that. It returns the lock, or nil if they must wait for it to go.
func (r *Replica) free(id *pb.LockID) *lock {
	l := r.lock(id)
	if l == nil || l.Fence != nil || slices.ContainsFunc(r.lead.inflight, func(p proposal) bool {
		return p.command.Resolve != nil && idOf(p.command.Resolve.Id) == idOf(id)
	}) {
		return nil
	}
	l.freedBy, r.stirred = r.lead, true
	return l
}

// turnAway refuses a prepare or a hold that is still queued or on its way, though its attempt has
// ended. Nobody would come to release it, so it would stand for half a second.
func (r *Replica) turnAway(id *pb.LockID) {
	const remembered = 64
	if r.lead.unwanted = append(r.lead.unwanted, idOf(id)); len(r.lead.unwanted) > remembered {
		r.lead.unwanted = r.lead.unwanted[1:]
	}
	for i, w := range r.waiters {
		if asked := cmp.Or(w.GetPrepare().GetLock().GetId(), w.GetHold().GetId()); asked != nil && idOf(asked) == idOf(id) {
			w.behind, r.waiters[i].restUntil, r.stirred = nil, 0, true
			r.env.Host.Wake(r)
		}
	}
}

func (r *Replica) checkWanted(id *pb.LockID) error {
	if slices.Contains(r.lead.unwanted, idOf(id)) {
		return pb.Errorf(pb.Code_CONFLICT, "the attempt ended before range %d could serve it", r.desc.Id)
	}
	return nil
}

// patienceWith returns for how much longer a request that waits for a lock keeps its place in the queue.
// Those behind it may want none of the lock's keys, so it gives up its place to a lock that is stuck.
// Where all locks are slow they could then pass it for ever, so it allows twice the time of any that
// has passed it and ended. A stuck lock does not end, and so earns no other more time.
func (r *Replica) patienceWith(l *lock, q *Request) time.Duration {
	return max(stuckAfter, 2*q.slowestLock) - r.ageOf(l)
}

func (r *Replica) ageOf(l *lock) time.Duration {
	return time.Duration(r.env.Clock.Now()-l.Stamp) * time.Microsecond
}

// noteLockEnded is called as a request is tried again.
func (r *Replica) noteLockEnded(q *Request) {
	if l := q.rest.lock; l != nil && l.Stamp > q.since && !r.stands(l) {
		q.slowestLock = max(q.slowestLock, r.ageOf(l))
	}
}

// awaitLock makes a request wait for a lock, and keeps new locks off its keys meanwhile.
func (r *Replica) awaitLock(q *Request, l *lock) (answered bool) {
	q.rest.lock = l
	if patience := r.patienceWith(l, q); patience > 0 {
		q.queued, q.rest.until = true, r.now()+patience
	}
	return q.wait(describe(l.Lock))
}

func describe(l *pb.Lock) string {
	if l.Fence != nil {
		return "the outcome of " + pb.RewindTag(l.Fence.Job)
	}
	return "the outcome of a transaction"
}
