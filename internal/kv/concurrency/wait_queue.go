package concurrency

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

// queueServer is what a waitQueue needs from its Manager.
type queueServer interface {
	// serve tries a request. If it leaves it unanswered, it notes in the request what that waits for.
	serve(*Guard) (answered bool)
	stillBlocks(blocker) bool
	// timeOut refuses a request whose deadline has passed.
	timeOut(*Guard)
}

// blocker is what must end before a request is worth trying again: a lock, some work, or the replication of the command
// with a stamp. If until is set, the request is tried then at the latest.
type blocker struct {
	lock  *Lock
	work  any
	stamp int64
	until time.Duration
}

// waiter is a request in the queue. Every write looks through the queue, which at a hot key is long,
// so the fields that it needs are copied here and not left behind the pointer.
type waiter struct {
	*Guard
	Sketch
	claims, excludes bool
	// answered is set between the two passes of retry.
	answered bool
	// Before skipUntil, retry skips the waiter while its blocker lasts. It also skips one that follows
	// another request, until some request with its keys leaves the queue.
	skipUntil time.Duration
	blocker   blocker
	follows   bool
}

func waiterOf(g *Guard) waiter {
	return waiter{
		Guard: g, Sketch: g.Sketched(), claims: g.GetGet().GetClaim() != nil, excludes: g.exclusive,
		skipUntil: min(g.Deadline, cmp.Or(g.blocker.until, g.Deadline)), blocker: g.blocker, follows: g.behind != nil,
	}
}

func (wq *waitQueue) len() int { return len(wq.waiters) }

func (wq *waitQueue) contains(matches func(waiter) bool) bool {
	return slices.ContainsFunc(wq.waiters, matches)
}

// placeFor returns how many waiters go before a request: all that are at least as old.
func (wq *waitQueue) placeFor(g *Guard) int {
	return sort.Search(len(wq.waiters), func(i int) bool { return wq.waiters[i].Age > g.Age })
}

func (wq *waitQueue) insert(place int, g *Guard) {
	wq.waiters = slices.Insert(wq.waiters, place, waiterOf(g))
}

// ahead returns the last request that is queued before g, and that g could keep waiting by going first, or nil.
func (wq *waitQueue) ahead(g *Guard, a Access) *Guard {
	if len(wq.waiters) == 0 {
		return nil
	}
	mine, fleeting := g.Sketched(), g.fleeting()
	for i := len(wq.waiters) - 1; i >= 0; i-- {
		w := &wq.waiters[i]
		if w.MayMeet(mine) && (w.excludes || !fleeting) && a.heeds(w) && w.queued && (w.Age <= g.Age || !fleeting && w.goesFirst()) && g.conflicts(w.Guard) {
			return w.Guard
		}
	}
	return nil
}

// goesFirst reports whether a waiter's lock has been freed, so that retryCommits is about to serve it.
func (w *waiter) goesFirst() bool {
	return w.blocker.lock != nil && w.blocker.lock.freedBy != nil && w.fleeting()
}

// heeds reports whether a waiter's place in the queue counts.
func (a Access) heeds(w *waiter) bool {
	if w.claims {
		return a.Claims
	}
	return a.Claims && !a.Holding || !w.behindClaim
}

// claimsOn counts the waiters that claim just one key.
func (wq *waitQueue) claimsOn(key []byte) (n uint32) {
	hash := SketchOfKey(key).only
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
		g := w.Guard
		switch {
		case (g.behind == nil || !g.behind.queued) && (now < g.Deadline || !g.behindClaim) && server.serve(g):
		case now >= g.Deadline:
			g.queued, g.behind = false, nil
			server.timeOut(g)
		default:
			wq.waiters = append(wq.waiters, waiterOf(g))
		}
		if !g.queued {
			freed |= w.mask
		}
	}
	clear(waiting[len(wq.waiters):])
}

// retryCommits tries the commits and plain writes whose lock has gone, before an older request can take the next.
// That delays nobody, since they take none, and it frees the locks that they have in other ranges.
func (wq *waitQueue) retryCommits(server queueServer) (freed uint64) {
	for i := range wq.waiters {
		if w := &wq.waiters[i]; w.blocker.lock != nil && !server.stillBlocks(w.blocker) && w.fleeting() {
			answered := server.serve(w.Guard)
			w.behind = nil // which may be one of its own age that follows it
			*w = waiterOf(w.Guard)
			w.answered, freed = answered, freed|w.mask
		}
	}
	return freed
}
