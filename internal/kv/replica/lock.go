package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// stuckAfter is how long a lock may stand before those who find it stop keeping others waiting behind them.
const stuckAfter = 100 * time.Millisecond

// stands reports whether a lock keeps writers waiting.
func (r *Replica) stands(l *lock) bool { return !l.dropped && l.freedBy != r.lead }

// free lets writers past a transaction's lock as its first resolve is logged, since they apply after
// that. It returns the lock, or nil if they must wait for it to go.
func (r *Replica) free(id *pb.LockID) *lock {
	l := r.locks.find(id)
	if l == nil || l.Fence != nil || slices.ContainsFunc(r.lead.inflight, func(p proposal) bool {
		return p.command.Resolve != nil && idOf(p.command.Resolve.Id) == idOf(id)
	}) {
		return nil
	}
	l.freedBy, r.queue.needsRetry = r.lead, true
	return l
}

// turnAway refuses a prepare or a hold that is still queued or on its way, though its attempt has
// ended. Nobody would come to release it, so it would stand for half a second.
func (r *Replica) turnAway(id *pb.LockID) {
	const remembered = 64
	if r.lead.unwanted = append(r.lead.unwanted, idOf(id)); len(r.lead.unwanted) > remembered {
		r.lead.unwanted = r.lead.unwanted[1:]
	}
	asks := func(w *waiter) bool {
		asked := cmp.Or(w.GetPrepare().GetLock().GetId(), w.GetHold().GetId())
		return asked != nil && idOf(asked) == idOf(id)
	}
	if r.queue.unblock(asks) {
		r.retrySoon()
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
	return max(stuckAfter, 2*r.lead.lockTimes.usual(), 2*q.slowestLock) - r.ageOf(l)
}

// lockTimes has how long the range's last few transactions kept their locks. Over long links or on little CPU, all take over stuckAfter.
type lockTimes [3]time.Duration

// longestUsualLock bounds what those show, since a failover ends many old locks together.
const longestUsualLock = 500 * time.Millisecond

func (t *lockTimes) add(took time.Duration) { t[0], t[1], t[2] = took, t[0], t[1] }

func (t *lockTimes) usual() time.Duration { return min(t[0], t[1], t[2], longestUsualLock) }

func (r *Replica) ageOf(l *lock) time.Duration {
	return time.Duration(r.env.Clock.Now()-l.Stamp) * time.Microsecond
}

// noteLockEnded is called as a request is tried again.
func (r *Replica) noteLockEnded(q *Request) {
	if l := q.blocker.lock; l != nil && l.Stamp > q.since && !r.stands(l) {
		q.slowestLock = max(q.slowestLock, r.ageOf(l))
	}
}

// awaitLock makes a request wait for a lock, and keeps new locks off its keys meanwhile.
func (r *Replica) awaitLock(q *Request, l *lock) (answered bool) {
	q.blocker.lock = l
	if patience := r.patienceWith(l, q); patience > 0 {
		q.queued, q.blocker.until = true, r.now()+patience
	}
	return q.wait(describe(l.Lock))
}

func describe(l *pb.Lock) string {
	if l.Fence != nil {
		return "the outcome of " + pb.RewindTag(l.Fence.Job)
	}
	return "the outcome of a transaction"
}
