package replica

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

// waitQueue holds the requests that a range cannot serve yet, oldest first. It decides in what order they are tried
// again, and which are not worth trying. The rules for who must wait for whom are in conflict.go.
type waitQueue struct {
	waiters []waiter
	// needsRetry says that something has changed since the last retry, so a waiter may now get through.
	needsRetry bool
}

// queueServer is what a waitQueue needs from its replica.
type queueServer interface {
	// serve tries a request. If it leaves it unanswered, it notes in the request what that waits for.
	serve(*Request) (answered bool)
	stillBlocks(blocker) bool
	// timeOut refuses a request whose deadline has passed.
	timeOut(*Request)
}

// blocker is what must end before a request is worth trying again: a lock, a lookup, or the replication of the command
// with a stamp. If until is set, the request is tried then at the latest.
type blocker struct {
	lock   *lock
	lookup *lookup
	stamp  int64
	until  time.Duration
}

// waiter is a request in the queue. Every write looks through the queue, which at a hot key is long,
// so the fields that it needs are copied here and not left behind the pointer.
type waiter struct {
	*Request
	sketch
	claims, excludes bool
	// answered is set between the two passes of retry.
	answered bool
	// Before skipUntil, retry skips the waiter while its blocker lasts. It also skips one that follows
	// another request, until some request with its keys leaves the queue.
	skipUntil time.Duration
	blocker   blocker
	follows   bool
}

func waiterOf(q *Request) waiter {
	return waiter{
		Request: q, sketch: q.sketched(), claims: q.GetGet().GetClaim() != nil, excludes: q.exclusive,
		skipUntil: min(q.Deadline, cmp.Or(q.blocker.until, q.Deadline)), blocker: q.blocker, follows: q.behind != nil,
	}
}

func (wq *waitQueue) len() int { return len(wq.waiters) }

func (wq *waitQueue) contains(matches func(waiter) bool) bool {
	return slices.ContainsFunc(wq.waiters, matches)
}

// placeFor returns how many waiters go before a request: all that are at least as old.
func (wq *waitQueue) placeFor(q *Request) int {
	return sort.Search(len(wq.waiters), func(i int) bool { return wq.waiters[i].age > q.age })
}

func (wq *waitQueue) insert(place int, q *Request) {
	wq.waiters = slices.Insert(wq.waiters, place, waiterOf(q))
}

// ahead returns the last request that is queued before q, and that q could keep waiting by going first, or nil.
func (wq *waitQueue) ahead(q *Request, a access) *Request {
	if len(wq.waiters) == 0 {
		return nil
	}
	// A transaction's commit is done with its keys as soon as it is logged.
	mine, fleeting := q.sketched(), q.GetTxn() != nil || q.GetCommit() != nil
	for i := len(wq.waiters) - 1; i >= 0; i-- {
		w := &wq.waiters[i]
		if w.mayMeet(mine) && (w.excludes || !fleeting) && a.heeds(w) && w.queued && w.age <= q.age && q.conflicts(w.Request) {
			return w.Request
		}
	}
	return nil
}

// heeds reports whether a waiter's place in the queue counts.
func (a access) heeds(w *waiter) bool {
	if w.claims {
		return a.claims
	}
	return a.claims && !a.holding || !w.behindClaim
}

// claimsOn counts the waiters that claim just one key.
func (wq *waitQueue) claimsOn(key []byte) (n uint32) {
	hash := sketchOfKey(key).only
	for _, w := range wq.waiters {
		if w.only == hash && w.claims {
			n++
		}
	}
	return n
}

// unblock makes the next retry try the chosen waiters, whatever they wait for. It reports whether there are any.
func (wq *waitQueue) unblock(chosen func(*waiter) bool) (found bool) {
	for i := range wq.waiters {
		if w := &wq.waiters[i]; chosen(w) {
			w.behind, w.skipUntil, found = nil, 0, true
		}
	}
	return found
}

// retryDue reports whether a retry should not wait for the next tick.
func (wq *waitQueue) retryDue() bool {
	return wq.needsRetry || len(wq.waiters) > 0 && wq.waiters[0].awaitsLeader
}

// retry tries the waiters again, oldest first. It drops those that are answered or have timed out.
func (wq *waitQueue) retry(server queueServer, now time.Duration) {
	wq.needsRetry = false
	// freed sketches the keys of the requests that no longer hold anyone up.
	freed := wq.retryCommits(server)
	waiting := wq.waiters
	// As each is tried, the queue holds just those before it. Otherwise it could wait for itself, or for one of the same age behind it.
	wq.waiters = waiting[:0]
	for _, w := range waiting {
		if w.answered {
			continue
		}
		if w.follows && w.behind != nil && w.behind.queued {
			w.behindClaim = w.behind.behindClaim
		}
		if now < w.skipUntil && (w.follows && w.mask&freed == 0 || server.stillBlocks(w.blocker)) {
			wq.waiters = append(wq.waiters, w)
			continue
		}
		q := w.Request
		switch {
		case (q.behind == nil || !q.behind.queued) && (now < q.Deadline || !q.behindClaim) && server.serve(q):
		case now >= q.Deadline:
			q.queued, q.behind = false, nil
			server.timeOut(q)
		default:
			wq.waiters = append(wq.waiters, waiterOf(q))
		}
		if !q.queued {
			freed |= w.mask
		}
	}
	clear(waiting[len(wq.waiters):])
}

// retryCommits tries the commits whose lock has gone, before an older request can take the next. That
// delays nobody, since they take none, and it frees the locks that they have in other ranges.
func (wq *waitQueue) retryCommits(server queueServer) (freed uint64) {
	for i := range wq.waiters {
		if w := &wq.waiters[i]; w.blocker.lock != nil && !server.stillBlocks(w.blocker) && w.GetCommit() != nil {
			answered := server.serve(w.Request)
			*w = waiterOf(w.Request)
			w.answered, freed = answered, freed|w.mask
		}
	}
	return freed
}
