package order

import (
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/replication/lease"
)

// A machine that was paused with its clocks wakes with its replica.HistoryLease unspent, though it may have been given up and missed an
// erasure. No member echoes such a node. So an answer about the past is kept back until a majority has echoed a packet that
// left after the request arrived. That of any range on the node will do, so one ping usually serves all the answers.

// pastAnswer is one that waits for that.
type pastAnswer struct {
	wait  *Wait
	by    *Range
	since time.Duration
	// staleness is Needs.Staleness as it was worked out. The echo may show a revert, which raises another.
	staleness uint64
}

// AsMember marks a request whose answer will rest on this node still being a member. UnderLease may replace the mark.
func (r *Range) AsMember(w *Wait) {
	if r.replica.Range().Id != pb.MetaRange && !r.group.AloneIn(r.replica.Range()) && !r.group.TrustedAlone() && w.confirmation.by == nil {
		w.confirmation.by, w.confirmation.term = r, 0
	}
}

func (r *Range) awaitAnyEcho(w *Wait) {
	s, c := r.stripe, &w.confirmation
	if s.needs.Leases.EchoedByMajority() >= c.turn {
		return
	}
	if c.awaited, c.turn = true, s.needs.Leases.Turn(); len(s.past) >= maxUnordered {
		w.end(s.overloaded("too many answers on node %d wait for a neighbour", s.needs.Node))
		return
	}
	s.past = append(s.past, pastAnswer{w, r, s.now(), s.needs.Staleness()})
}

// sendPast is SendConfirmed for these answers.
func (s *Stripe) sendPast() (earliest uint64) {
	echoed := s.needs.Leases.EchoedByMajority()
	s.past = slices.DeleteFunc(s.past, func(a pastAnswer) bool {
		switch {
		case a.staleness == s.needs.Staleness() && a.wait.confirmation.turn <= echoed:
			a.wait.end(nil)
		case a.staleness != s.needs.Staleness() || s.now()-a.since > lease.Duration:
			a.wait.end(a.by.replica.NotLeader())
		default:
			return false
		}
		return true
	})
	if len(s.past) == 0 {
		return 0
	}
	return s.past[0].wait.confirmation.turn
}

// askForAnyEcho pings the quickest voters that have yet to be asked, until a majority's echoes are on their way and not late.
func (s *Stripe) askForAnyEcho(ping func(*lease.Peer)) {
	if len(s.past) == 0 {
		return
	}
	turn, now := s.past[len(s.past)-1].wait.confirmation.turn, s.now()
	expected := func(p *lease.Peer) bool {
		_, late := p.EchoTime(now)
		return p.LastEchoed() >= turn || p.Pinged() >= turn && !late
	}
	for {
		var best *lease.Peer
		var soonest time.Duration
		for _, p := range s.needs.Leases.Peers() {
			switch likely, _ := p.EchoTime(now); {
			case expected(p):
				if p.InMajority(expected) {
					return
				}
			case p.Pinged() < turn && p.Votes() && !p.Silent(now) && (best == nil || likely < soonest):
				best, soonest = p, likely
			}
		}
		if best == nil {
			return
		}
		ping(best)
	}
}
