package concurrency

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

// Void reports whether a claim has been dismissed or withdrawn.
func (m *Manager) Void(g *Guard, c *pb.Claim) bool {
	return g.Dismissed || slices.ContainsFunc(m.term.withdrawn, func(w withdrawal) bool { return w.owner == c.Owner && g.Clock <= w.sent })
}

// ForgoesTurn reports whether a claimant who has a turn elsewhere has waited long enough for an older turn, or for an older request
// that waits for any. That one may be waiting for this one's other key.
func (m *Manager) ForgoesTurn(g *Guard, c *pb.Claim) bool {
	if !c.Holding || m.replica.Now()-g.Arrived < grace {
		return false
	}
	w := m.queue.ahead(g, Access{Claims: true})
	return w != nil && w.behindClaim || m.term.holds.hasRival(g.Keys(), c.Owner, c.Age, m.replica.Now())
}

// Claim grants a turn that Sequence has let through.
func (m *Manager) Claim(g *Guard, c *pb.Claim) {
	life := min(max(claimLife, time.Duration(c.LifeMs)*time.Millisecond), longestClaim)
	m.addHold(hold{owner: c.Owner, spans: g.Keys(), age: c.Age, expires: m.replica.Now() + life})
}

// ClaimsOn counts those who have a turn at a key, or wait for one.
func (m *Manager) ClaimsOn(key []byte) uint32 {
	return m.term.holds.claimsOn(key, m.replica.Now()) + m.queue.claimsOn(key)
}

// beginsClaim reports whether a request is a claim by a caller that has none.
func (g *Guard) beginsClaim() bool { return g.GetGet().GetClaim() != nil && !g.GetGet().Claim.Holding }

// shortenClaimWait shortens a claim's wait, since a turn is lost on a caller that is about to give up, and the oldest go first.
func (g *Guard) shortenClaimWait(c *pb.Claim) {
	waited := time.Duration(min(max(g.Since-c.Age, 0), 4*claimLife.Microseconds())) * time.Microsecond
	g.Deadline -= min(claimLife, (waited+g.Deadline-g.Arrived)/4)
}

// expireHolds drops those whose time is up. The owner of a turn that has run out may be dead, and so may any number of
// those behind it, who would each cost as much. So they are sent away, and the living come back as old as they were.
func (m *Manager) expireHolds() {
	m.dropHolds(func(h hold) bool {
		expired := m.replica.Now() >= h.expires
		if expired && h.owner != 0 {
			m.dismiss(func(g *Guard) bool { return keys.Meet(h.spans, g.Keys()) })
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
func (m *Manager) withdraw(t *pb.Txn) {
	const remembered = 64
	m.dismiss(func(g *Guard) bool { return g.GetGet().Claim.Owner == t.Claim })
	if len(t.Then) == 0 {
		m.term.withdrawn = append(m.term.withdrawn[max(0, len(m.term.withdrawn)+1-remembered):], withdrawal{t.Claim, t.Sent})
	}
}

// dismiss has some of the claims in the queue refused.
func (m *Manager) dismiss(chosen func(*Guard) bool) {
	mark := func(w *waiter) bool {
		if !w.claims || !chosen(w.Guard) {
			return false
		}
		w.Dismissed = true
		return true
	}
	if m.queue.unblock(mark) {
		m.retrySoon()
	}
}

// awaitsClaim reports whether another's turn stands in a request's way: any for owner's claim, and an older one for a write.
func (m *Manager) awaitsClaim(g *Guard, owner uint64) bool {
	switch {
	case m.term.holds.len() == 0:
		return false
	case owner != 0:
		return m.term.holds.hasRival(g.Keys(), owner, math.MaxInt64, m.replica.Now())
	}
	return m.term.holds.hasRival(g.Written(), g.Txn().GetClaim(), g.Age, m.replica.Now())
}

// UseClaims uses up a transaction's claims, and reports whether it may go on or must yield to another's.
func (m *Manager) UseClaims(g *Guard, t *pb.Txn) bool {
	ok := !t.GetYields() || !m.term.holds.hasRival(g.Keys(), t.Claim, math.MaxInt64, m.replica.Now())
	m.Unclaim(t.GetClaim())
	return ok
}

// Unclaim ends an owner's turns, unless it is 0.
func (m *Manager) Unclaim(owner uint64) {
	if owner != 0 {
		m.dropHolds(func(h hold) bool { return h.owner == owner })
	}
}
