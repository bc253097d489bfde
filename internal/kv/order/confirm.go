package order

import (
	"cmp"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/timeline"
)

// A leader whose machine was paused, clocks and all, wakes up believing in a lease that ended long ago.
// So whatever a leader answers from its own state is kept back until a quorum has confirmed, by echo,
// that it still led after the request arrived (see package lease). rounds.go adds a condition for larger clusters.
//
// A replica marks every request that it lets past the lease, and Reply keeps back every answer to a marked
// request, so a new kind of answer is covered unless it is excused. The answer to a logged command
// does not pass through Reply: its commit shows the same thing. Nor is a read at a closed timestamp
// marked, since every later leader stamps above it, and it counts only what echoes have followed.

// maxUnconfirmed bounds the answers that one range keeps back.
const maxUnconfirmed = 8192

// UnderLease marks a request whose answer will rest on this replica being the leader.
func (r *Range) UnderLease(w *Wait) { w.confirmation.by, w.confirmation.term = r, r.term }

// Unmark takes the mark off a request that is tried anew, or whose answer says nothing.
func (w *Wait) Unmark() { w.confirmation.by = nil }

// isVerdict reports whether a response says anything but that the request should be tried again.
func isVerdict(response *pb.Response) bool {
	switch response.Error.GetCode() {
	case pb.Code_NOT_LEADER, pb.Code_WRONG_RANGE, pb.Code_OVERLOADED, pb.Code_UNAVAILABLE, pb.Code_CONFLICT, pb.Code_STALE:
		return false
	default:
		return true
	}
}

// Reply answers a request, once it may. It may be called off the loop only after BeforeReply.
func (w *Wait) Reply(response *pb.Response) {
	c := &w.confirmation
	if !c.awaited && isVerdict(response) {
		w.BeforeReply()
	}
	if !c.awaited {
		w.Done(response)
		return
	}
	c.response = response
	w.meet(timeline.Storage)
}

// BeforeReply starts the wait for a confirmation, if the request needs one. The request must then be answered with Reply.
func (w *Wait) BeforeReply() {
	c := &w.confirmation
	r := c.by
	if r == nil {
		return
	}
	c.by = nil
	switch r.replica.NoticeTerm(); {
	case c.term == 0:
		r.awaitAnyEcho(w)
	case r.term != c.term:
		c.awaited = true
		w.end(r.replica.NotLeader())
	case r.confirmed() >= c.turn:
	case len(r.unconfirmed) >= maxUnconfirmed:
		c.awaited = true
		w.end(r.stripe.overloaded("too many answers in range %d wait for a majority of its replicas", r.replica.Range().Id))
	default:
		if len(r.unconfirmed) == 0 { // if an earlier leadership has left it listed, it is only looked at twice
			r.stripe.confirming = append(r.stripe.confirming, r)
		}
		c.awaited, c.turn = true, r.stripe.needs.Leases.Turn() // which keeps the queue in order
		c.safe, _ = r.replica.SafeTime()
		r.unconfirmed = append(r.unconfirmed, w)
	}
}

// deferUntilEcho reports whether a request that has yet to be served must wait for an echo. It is then submitted again, or refused.
func (r *Range) deferUntilEcho(w *Wait) bool {
	c := &w.confirmation
	w.Timeline.Enter(timeline.Confirmation, r.stripe.now())
	c.by, c.term, c.unserved = r, r.term, true
	if w.BeforeReply(); !c.awaited {
		c.unserved = false
	}
	return c.awaited
}

// end lets the answer go, or with a refusal replaces it. A request that has yet to be served can only be refused.
func (w *Wait) end(refusal *pb.Error) {
	if w.confirmation.unserved {
		w.Done(pb.Failure(refusal))
		return
	}
	if refusal != nil {
		w.confirmation.refusal = pb.Failure(refusal)
	}
	w.meet(timeline.Confirmation)
}

// meet ends one of the two parts. They began together, so all of the time was spent waiting for the later.
func (w *Wait) meet(part timeline.Stage) {
	if c := &w.confirmation; c.parts.Add(1) >= 2 {
		w.Timeline.Correct(part)
		w.Done(cmp.Or(c.refusal, c.response))
	}
}

// SendConfirmed sends the answers that have been confirmed, and serves the writes. It returns the earliest turn that any
// other waits for, or 0.
func (s *Stripe) SendConfirmed() (earliest uint64) {
	var writes []*Wait
	earliest = s.sendPast()
	s.confirming = slices.DeleteFunc(s.confirming, func(r *Range) bool {
		if r.replica.NoticeTerm(); r.term == 0 {
			return true
		}
		waiting, confirmed, n := r.unconfirmed, r.confirmed(), 0
		for ; n < len(waiting) && waiting[n].confirmation.turn <= confirmed; n++ {
			w := waiting[n]
			if r.replica.Close(w.confirmation.safe); w.confirmation.unserved {
				w.Turn, w.confirmation = w.confirmation.turn, confirmation{}
				writes = append(writes, w)
			} else {
				w.end(nil)
			}
		}
		if r.unconfirmed = slices.Delete(waiting, 0, n); len(r.unconfirmed) == 0 {
			return true
		}
		if turn := r.unconfirmed[0].confirmation.turn; earliest == 0 || turn < earliest {
			earliest = turn
		}
		return false
	})
	for _, w := range writes { // only now, since each may join the lists above
		w.ordering.write.Resubmit()
	}
	return earliest
}

// Confirming reports whether any answer may be waiting for a confirmation.
func (s *Stripe) Confirming() bool { return len(s.confirming)+len(s.past) > 0 }
