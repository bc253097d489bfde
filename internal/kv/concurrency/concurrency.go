// Package concurrency decides which of a range's requests may go ahead, and in what order the others are tried again.
// It has no clock, task or I/O of its own. Three things can stand in a request's way, besides older requests:
//
//	lock   Replicated. A prepared transaction or rewind has it until its outcome is known.
//	hold   Unreplicated. It keeps writers off some keys while a reader chooses a timestamp.
//	claim  Unreplicated. It is one caller's turn to update a contended key.
//
// A replica calls Arrive once for a request, and BeginTry before each try at it. A try that needs its keys calls Sequence.
// If the try has to wait, the replica calls Enqueue, and Retry later makes the next. conflict.go has the rules.
package concurrency

import (
	"cmp"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// maxWaiters bounds a range's queue. Those who may wait long cannot join once it is half full.
const maxWaiters = 2048

// Replica is what a Manager needs of its replica.
type Replica interface {
	// Now is monotonic time, and Timestamp the clock's.
	Now() time.Duration
	Timestamp() int64
	// Wake asks for a call of Retry soon, if one is due, and for more as time passes.
	Wake()
	Locks() *LockTable
	// InFlight reports whether the leader has logged, and has yet to apply, a lock that would block a request. With writes, a write of its keys counts too.
	InFlight(g *Guard, writes bool) bool
	// UnderWay reports whether the work of AwaitWork, or the command of AwaitStamp, has yet to end. Either may be zero.
	UnderWay(work any, stamp int64) bool
	// Serve tries a request again, and TimeOut refuses one whose deadline has passed.
	Serve(*Guard) (answered bool)
	TimeOut(*Guard)
}

// Manager has one replica's waiting requests, and its holds and claims. Most methods need it to be in a term.
type Manager struct {
	replica Replica
	queue   waitQueue
	term    *term
}

// term is what a leader keeps for one leadership.
type term struct {
	holds     holdTable
	lockTimes lockTimes
	// unwanted are the last attempts that ended before their lock or hold was granted.
	unwanted []LockID
	// withdrawn are the last updates that gave up claims which may still be on their way.
	withdrawn []withdrawal
}

// NewManager returns that of a replica that does not lead.
func NewManager(replica Replica) Manager { return Manager{replica: replica} }

// BeginTerm is called as the replica begins to lead.
func (m *Manager) BeginTerm() { m.term, m.queue.needsRetry = &term{}, true }

// EndTerm drops all holds and claims.
func (m *Manager) EndTerm() { m.term, m.queue.needsRetry = nil, true }

// Arrive gives a request its age. A transaction that its caller has stopped claiming keys for withdraws those claims.
func (m *Manager) Arrive(g *Guard) {
	g.Arrived, g.Since = m.replica.Now(), m.replica.Timestamp()
	if t := g.GetTxn(); t != nil {
		t.Age = min(cmp.Or(t.Age, g.Since), g.Since)
	}
	if g.Age = g.ageOnArrival(); g.beginsClaim() {
		g.shortenClaimWait(g.GetGet().Claim)
	} else if t := g.Txn(); t.GetClaim() != 0 && m.term != nil {
		m.withdraw(t)
	}
}

// ageOnArrival places a request in the queue. Retries keep their age, so nobody starves.
func (g *Guard) ageOnArrival() int64 {
	if group := g.Group(); group != nil {
		return group.Age
	}
	switch op := g.Op.(type) {
	case *pb.Request_Txn:
		return op.Txn.Age
	case *pb.Request_Commit:
		return keys.Age(op.Commit.Txn)
	case *pb.Request_Prepare:
		return op.Prepare.Lock.Age
	case *pb.Request_Hold:
		return op.Hold.Age
	case *pb.Request_Get:
		if c := op.Get.Claim; c.GetHolding() {
			return c.Age - headStart
		} else if c != nil {
			return c.Age
		}
	}
	return g.Since
}

// BeginTry forgets what a request waited for after its last try.
func (m *Manager) BeginTry(g *Guard) {
	if l := g.blocker.lock; l != nil && l.Stamp > g.Since && !m.Stands(l) {
		g.slowestLock = max(g.slowestLock, m.AgeOf(l))
	}
	g.waiting = waiting{}
}

// Enqueue keeps a request whose first try has left it unanswered, or reports that too many wait.
func (m *Manager) Enqueue(g *Guard) (ok bool) {
	at := m.queue.placeFor(g)
	// Claimants keep their age when they try again, so they could fill the queue from its front.
	crowding := g.beginsClaim() && g.behindClaim && at >= maxClaimants || m.queue.len() >= maxWaiters/2 && m.mayWaitLong(g)
	if (crowding || m.queue.len() >= maxWaiters) && g.GetResolve() == nil && !g.IsFence() {
		return false
	}
	m.queue.insert(at, g)
	m.replica.Wake()
	return true
}

// mayWaitLong reports whether a request waits for a stuck lock, or for a turn when it has none itself.
func (m *Manager) mayWaitLong(g *Guard) bool {
	return g.behindClaim && !g.HasClaim() || m.replica.Locks().Contains(func(l *Lock) bool { return m.AgeOf(l) > stuckAfter && l.Blocks(g) })
}

// Waiting returns how many requests are in the queue.
func (m *Manager) Waiting() int { return m.queue.len() }

// AnyWaiter reports whether one of them matches.
func (m *Manager) AnyWaiter(matches func(*Guard) bool) bool {
	return m.queue.contains(func(w waiter) bool { return matches(w.Guard) })
}

// Changed says that a waiter may now get through.
func (m *Manager) Changed() { m.queue.needsRetry = true }

// RetryDue reports whether Retry should not wait for the next tick.
func (m *Manager) RetryDue() bool { return m.queue.retryDue() }

// Retry drops the holds whose time is up, and serves the waiters that are worth another try.
func (m *Manager) Retry() {
	if m.term != nil {
		m.expireHolds()
	}
	m.queue.retry(m, m.replica.Now())
}

// Unblock has the chosen waiters tried again in this turn, whatever they wait for.
func (m *Manager) Unblock(chosen func(*Guard) bool) {
	if m.queue.unblock(func(w *waiter) bool { return chosen(w.Guard) }) {
		m.retrySoon()
	}
}

func (m *Manager) retrySoon() {
	m.queue.needsRetry = true
	m.replica.Wake()
}

func (m *Manager) serve(g *Guard) (answered bool) { return m.replica.Serve(g) }
func (m *Manager) timeOut(g *Guard)               { m.replica.TimeOut(g) }

// stillBlocks reports whether what a request waits for is still there.
func (m *Manager) stillBlocks(b blocker) bool {
	return m.term != nil && (b.lock != nil && m.Stands(b.lock) || m.replica.UnderWay(b.work, b.stamp))
}
