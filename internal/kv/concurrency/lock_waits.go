package concurrency

import (
	"cmp"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// stuckAfter is how long a lock may stand before those who find it stop keeping others waiting behind them.
const stuckAfter = 100 * time.Millisecond

// Stands reports whether a lock keeps writers waiting.
func (m *Manager) Stands(l *Lock) bool { return !l.dropped && l.freedBy != m.term }

// Free lets writers past a transaction's lock as its first resolve is logged, since they apply after that.
func (m *Manager) Free(l *Lock) { l.freedBy, m.queue.needsRetry = m.term, true }

// AwaitLock makes a request wait for a lock, and keeps new locks off its keys meanwhile. It returns the reason to give.
func (m *Manager) AwaitLock(g *Guard, l *Lock) (why string) {
	g.blocker.lock = l
	if patience := m.patienceWith(l, g); patience > 0 {
		g.queued, g.blocker.until = true, m.replica.Now()+patience
	}
	return l.Describe()
}

// Precedes reports whether a current read of one key may be answered as of a lock's stamp, which must be no lower than least.
// If not, it waits for that lock, but keeps no other off the key.
//
// A lock that this leader had yet to apply when it first tried the read belongs to a transaction that had not committed when
// the read began. So the read may come first, and the next lock need not wait for the last one's resolve to replicate.
func (m *Manager) Precedes(g *Guard, l *Lock, least int64) bool {
	if g.metIn != m.term {
		g.metIn = m.term
		for _, standing := range m.replica.Locks().All() {
			g.metAt = max(g.metAt, standing.Stamp)
		}
	}
	g.blocker.lock = l
	return l.Stamp > g.metAt && l.Stamp >= least
}

// Stuck reports whether a lock has stood for so long that a request gives up its place to those behind it.
func (m *Manager) Stuck(l *Lock, g *Guard) bool { return m.patienceWith(l, g) <= 0 }

// FenceAwaits reports whether a rewind's prepare waits for a lock's keys.
func (m *Manager) FenceAwaits(l *Lock) bool {
	return m.queue.contains(func(w waiter) bool { return w.MayMeet(l.Sketch) && w.IsFence() && keys.Meet(w.Keys(), l.Spans) })
}

// NoteCommitted learns from a transaction's lock how long those take.
func (m *Manager) NoteCommitted(l *Lock) { m.term.lockTimes.add(m.AgeOf(l)) }

// Wanted is false for an attempt that TurnAway has been told of.
func (m *Manager) Wanted(id *pb.LockID) bool { return !slices.Contains(m.term.unwanted, IDOf(id)) }

// TurnAway refuses a prepare or a hold that is still queued or on its way, though its attempt has
// ended. Nobody would come to release it, so it would stand for half a second.
func (m *Manager) TurnAway(id *pb.LockID) {
	const remembered = 64
	if m.term.unwanted = append(m.term.unwanted, IDOf(id)); len(m.term.unwanted) > remembered {
		m.term.unwanted = m.term.unwanted[1:]
	}
	m.Unblock(func(w *Guard) bool {
		asked := cmp.Or(w.GetPrepare().GetLock().GetId(), w.GetHold().GetId())
		return asked != nil && IDOf(asked) == IDOf(id)
	})
}

// patienceWith returns for how much longer a request that waits for a lock keeps its place in the queue.
// Those behind it may want none of the lock's keys, so it gives up its place to a lock that is stuck.
// Where all locks are slow they could then pass it for ever, so it allows twice the time of any that
// has passed it and ended. A stuck lock does not end, and so earns no other more time.
func (m *Manager) patienceWith(l *Lock, g *Guard) time.Duration {
	return max(stuckAfter, 2*m.term.lockTimes.usual(), 2*g.slowestLock) - m.AgeOf(l)
}

// lockTimes has how long the range's last few transactions kept their locks. Over long links or on little CPU, all take over stuckAfter.
type lockTimes [3]time.Duration

// LongestUsualLock bounds what those show, since a failover ends many old locks together.
const LongestUsualLock = 500 * time.Millisecond

func (t *lockTimes) add(took time.Duration) { t[0], t[1], t[2] = took, t[0], t[1] }

func (t *lockTimes) usual() time.Duration { return min(t[0], t[1], t[2], LongestUsualLock) }

// AgeOf returns how long a lock has stood.
func (m *Manager) AgeOf(l *Lock) time.Duration {
	return time.Duration(m.replica.Timestamp()-l.Stamp) * time.Microsecond
}
