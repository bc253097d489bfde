package replica

import (
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/replication/lease"
)

// A machine that was paused with its clocks wakes with its HistoryLease unspent, though it may have been given up and missed an
// erasure. No member echoes such a node. So an answer about the past is kept back until a majority has echoed a packet that
// left after the request arrived. That of any range on the node will do, so one ping usually serves all the answers.

// pastAnswer is one that waits for that.
type pastAnswer struct {
	q     *Request
	by    *Replica
	since time.Duration
	// doubt is the number of the ErasureDoubt as it was worked out. The echo may show a revert, which raises another.
	doubt uint64
}

// underEcho marks a request whose answer will rest on this node still being a member. underLease may replace the mark.
func (r *Replica) underEcho(q *Request) {
	if r.desc.Id != pb.MetaRange && !r.group.AloneIn(r.desc) && !r.group.TrustedAlone() && q.confirmation.by == nil {
		q.confirmation.by, q.confirmation.lead = r, nil
	}
}

func (r *Replica) awaitAnyEcho(q *Request) {
	e, c := r.env, &q.confirmation
	if e.Leases.EchoedByMajority() >= c.turn {
		return
	}
	if c.awaited, c.turn = true, e.Leases.Turn(); len(e.past) >= maxUnordered {
		e.Refused++
		q.endWait(pb.Errorf(pb.Code_OVERLOADED, "too many answers on node %d wait for a neighbour", e.Node))
		return
	}
	e.past = append(e.past, pastAnswer{q, r, r.now(), e.ErasureDoubt.Number()})
}

// sendPast is SendConfirmed for these answers.
func (e *Env) sendPast() (earliest uint64) {
	echoed := e.Leases.EchoedByMajority()
	e.past = slices.DeleteFunc(e.past, func(a pastAnswer) bool {
		switch {
		case a.doubt == e.ErasureDoubt.Number() && a.q.confirmation.turn <= echoed:
			a.q.endWait(nil)
		case a.doubt != e.ErasureDoubt.Number() || e.Leases.Now()-a.since > lease.Duration:
			a.q.endWait(a.by.NotLeader())
		default:
			return false
		}
		return true
	})
	if len(e.past) == 0 {
		return 0
	}
	return e.past[0].q.confirmation.turn
}

// askForAnyEcho pings the quickest voters that have yet to be asked, until a majority's echoes are on their way and not late.
func (e *Env) askForAnyEcho(ping func(*lease.Peer)) {
	if len(e.past) == 0 {
		return
	}
	turn, now := e.past[len(e.past)-1].q.confirmation.turn, e.Leases.Now()
	expected := func(p *lease.Peer) bool {
		_, late := p.EchoTime(now)
		return p.LastEchoed() >= turn || p.Pinged() >= turn && !late
	}
	for {
		var best *lease.Peer
		var soonest time.Duration
		for _, p := range e.Leases.Peers() {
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
