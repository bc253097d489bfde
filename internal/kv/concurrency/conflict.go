package concurrency

import (
	"cmp"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Who waits for whom:
//
//   - A call has one age, in every range and in every try. Of those who want a key, the oldest goes first.
//     But as a lock goes, the writers that have waited for it and take none go before the next lock.
//   - One that holds nothing may wait for anyone.
//   - One that may hold locks elsewhere waits for a younger lock, but gives way to anything older, and comes
//     back as old as it was. So waits that last all run from older to younger, and cannot form a cycle.
//   - A writer breaks the hold of a read that is younger by more than grace, and the read tries again. In a backlog that read
//     would itself be waiting for an old writer, so each of those would lose a grace, and the backlog would never clear.
//   - A claimant may be waiting for a lock, so no holder of locks ever waits for a turn. A writer passes a
//     younger turn, whose owner then tries again. It waits for an older one, or gives way if it holds locks.
//   - One that has a turn never queues behind those who are waiting for a turn to end.

// grace is how long a request that holds something elsewhere may wait for an older one before it gives way.
const grace = 50 * time.Millisecond

// Access says what a request must wait for, besides the locks on its keys and older waiters.
type Access struct {
	// Applied: writes in flight. A transaction need not wait for them, since it follows them in the log.
	Applied bool
	// Holds: readers that are choosing a timestamp.
	Holds bool
	// Claims: other callers' turns, and those who wait for one. Owner is set if the request is itself a claim.
	Claims bool
	Owner  uint64
	// Turns: other callers' turns, but not those who wait for one. They may be waiting for this request's own.
	Turns bool
	// Holding says that the request's attempt may have locks in other ranges.
	Holding bool
	// Brief says that it can do without some of its keys. It waits as if Holding, but for no stuck lock, and then goes ahead in place of giving way.
	Brief bool
}

// obstacle is what stands in a request's way.
type obstacle struct {
	why   string
	older bool
	claim bool
	// hopeless says that it is stuck, or may itself be waiting for what the request has in another range.
	hopeless bool
	// lock is the oldest in the way, and waiter the last request ahead that it must not pass, if any.
	lock   *Lock
	waiter *Guard
}

func (o *obstacle) add(why string, age int64, g *Guard) {
	o.why, o.older = why, o.older || age <= g.Age
}

// Sequence reports whether a request may go ahead now. If not, its Why is set, and it must wait or else give way.
func (m *Manager) Sequence(g *Guard, a Access) (ok, givesWay bool) {
	a.Holding = a.Holding || a.Brief
	o := m.obstacle(g, a)
	if o.why == "" || a.Brief && o.lock != nil && m.Stuck(o.lock, g) {
		return true, false
	}
	yields := a.Holding && o.older
	if g.Why = o.why; yields && (o.hopeless || m.replica.Now() >= g.Arrived+grace) {
		return a.Brief, !a.Brief
	}
	g.exclusive, g.behindClaim = a.Applied || a.Owner != 0, o.claim
	if o.lock != nil {
		g.Why = m.AwaitLock(g, o.lock)
		if yields {
			g.blocker.until = min(cmp.Or(g.blocker.until, g.Deadline), g.Arrived+grace)
		}
		return false, false
	}
	// One that holds something is tried at every pass, since the waiter ahead may come to wait for just that.
	if g.queued = true; !a.Holding && !g.HasClaim() && o.waiter != nil && o.waiter.Age <= g.Age {
		g.behind = o.waiter
	}
	return false, false
}

// Obstructed reports whether Sequence would not let a request go ahead. It breaks the same holds, and changes nothing else.
func (m *Manager) Obstructed(g *Guard, a Access) bool { return m.obstacle(g, a).why != "" }

func (m *Manager) obstacle(g *Guard, a Access) (o obstacle) {
	// Only a request that may have to give way needs to know more than the first thing in its way.
	settled := func() bool { return o.why != "" && (o.older || !a.Holding) }

	if w := m.queue.ahead(g, a); w != nil {
		return obstacle{why: "older requests for the same keys", older: true, claim: w.behindClaim, hopeless: w.GetGet().GetClaim() != nil, waiter: w}
	}
	if (a.Claims || a.Turns) && m.awaitsClaim(g, a.Owner) {
		return obstacle{why: "another client's turn at the key", older: true, claim: true, hopeless: true}
	}
	for _, l := range m.replica.Locks().All() {
		if m.Stands(l) && l.Blocks(g) {
			o.lock, o.hopeless = cmp.Or(o.lock, l), m.Stuck(l, g) || keys.Has(g.elsewhere(), l.Anchor)
			if o.add(l.Describe(), l.Age, g); settled() {
				return o
			}
		}
	}
	if m.replica.InFlight(g, a.Applied) {
		if o.why = "a write in flight"; settled() {
			return o
		}
	}
	for i := range m.term.holds.all {
		switch h := &m.term.holds.all[i]; {
		case !a.Holds || h.owner != 0 || m.replica.Now() >= h.expires || !keys.Meet(h.spans, g.Written()):
		case h.breakable && g.Age+grace.Microseconds() < h.age:
			h.expires = 0
		default:
			o.add(h.why, h.age, g)
			o.hopeless = o.hopeless || h.age <= g.Age && keys.Meet(h.whole, g.elsewhere())
		}
	}
	return o
}

// elsewhere returns the keys that a request's attempt is known to have locked or held, or to be about to.
func (g *Guard) elsewhere() []*pb.Span {
	if h := g.GetHold(); h != nil {
		return h.Whole
	}
	return g.GetCommit().GetPrepared()
}

// conflicts reports whether either of two requests may write a key of the other.
func (g *Guard) conflicts(other *Guard) bool {
	return keys.Meet(other.Keys(), g.Written()) || keys.Meet(other.Written(), g.Keys())
}

// WriteAccess returns what a transaction's part must wait for.
func WriteAccess(t *pb.Txn, holding bool) Access {
	waits := !t.GetYields() && t != nil
	return Access{Holds: true, Claims: waits && t.Claim == 0, Turns: waits && t.Claim != 0, Holding: holding}
}
