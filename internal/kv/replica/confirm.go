package replica

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/replication/lease"
)

// A leader whose machine was paused, clocks and all, wakes up believing in a lease that ended long ago.
// So whatever a leader answers from its own state is kept back until a quorum has confirmed, by echo,
// that it still led after the request arrived (see package lease).
//
// serve marks every request that it lets past the lease, and reply keeps back every answer to a marked
// request, so a new kind of answer is covered unless it is excused here. The answer to a logged command
// does not pass through reply: its commit shows the same thing. Nor is a read at a closed timestamp
// marked, since every later leader stamps above it, and closedTime counts only what echoes have followed.

// maxUnconfirmed bounds the answers that one range keeps back.
const maxUnconfirmed = 8192

// confirmation is a request's wait for its echo. The answer may be worked out meanwhile, off the loop,
// and whichever of the two comes second sends it.
type confirmation struct {
	// by is the replica under whose lease the request is being served, in the leadership lead, or nil.
	by   *Replica
	lead *leadership
	// turn is one whose packets left after the request arrived.
	turn uint64
	// safe is the range's safe time as the wait began. The echo shows that too to be closed.
	safe int64

	// unserved says that the request itself waits, and not its answer.
	unserved bool
	ordering

	awaited           bool
	parts             atomic.Int32
	response, refusal *pb.Response
}

// underLease marks a request whose answer will rest on this replica being the leader.
func (r *Replica) underLease(q *Request) {
	// What an Update reads is no answer until its transaction has checked it.
	if get := q.GetGet(); get.GetClaim() == nil && !get.GetCountClaims() {
		q.confirmation.by, q.confirmation.lead = r, r.lead
	}
}

// isVerdict reports whether a response says anything but that the request should be tried again.
func isVerdict(response *pb.Response) bool {
	switch response.Error.GetCode() {
	case pb.Code_NOT_LEADER, pb.Code_WRONG_RANGE, pb.Code_OVERLOADED, pb.Code_UNAVAILABLE, pb.Code_CONFLICT, pb.Code_STALE:
		return false
	default:
		return true
	}
}

// reply answers a request. It may be called off the loop only after awaitEcho.
func (q *Request) reply(response *pb.Response) (answered bool) {
	c := &q.confirmation
	if !c.awaited && isVerdict(response) {
		q.awaitEcho()
	}
	if !c.awaited {
		q.Done(response)
		return true
	}
	c.response = response
	q.meet(Storage)
	return true
}

// awaitEcho starts the wait, if the request needs one. The request must then be answered with reply.
func (q *Request) awaitEcho() {
	c := &q.confirmation
	r := c.by
	if r == nil {
		return
	}
	c.by = nil
	switch r.noticeTerm(); {
	case c.lead == nil:
		r.awaitAnyEcho(q)
	case r.lead != c.lead:
		c.awaited = true
		q.endWait(r.NotLeader())
	case r.confirmed() >= c.turn:
	case len(r.lead.unconfirmed) >= maxUnconfirmed:
		r.env.Refused++
		c.awaited = true
		q.endWait(pb.Errorf(pb.Code_OVERLOADED, "too many answers in range %d wait for a majority of its replicas", r.desc.Id))
	default:
		if len(r.lead.unconfirmed) == 0 { // if an earlier leadership has left it listed, it is only looked at twice
			r.env.confirming = append(r.env.confirming, r)
		}
		c.awaited, c.turn = true, r.env.Leases.Turn() // which keeps the queue in order
		c.safe, _ = r.safeTime()
		r.lead.unconfirmed = append(r.lead.unconfirmed, q)
	}
}

// deferUntilEcho reports whether a request that has yet to be served must wait for an echo. It is then submitted again, or refused.
func (r *Replica) deferUntilEcho(q *Request) bool {
	c := &q.confirmation
	q.Timeline.Enter(Confirmation, r.now())
	c.by, c.lead, c.unserved = r, r.lead, true
	if q.awaitEcho(); !c.awaited {
		c.unserved = false
	}
	return c.awaited
}

// endWait lets the answer go, or with a refusal replaces it. A request that has yet to be served can only be refused.
func (q *Request) endWait(refusal *pb.Error) {
	if q.confirmation.unserved {
		q.Done(pb.Failure(refusal))
		return
	}
	if refusal != nil {
		q.confirmation.refusal = pb.Failure(refusal)
	}
	q.meet(Confirmation)
}

// meet ends one of the two parts. They began together, so all of the time was spent waiting for the later.
func (q *Request) meet(part Stage) {
	if c := &q.confirmation; c.parts.Add(1) >= 2 {
		q.Timeline.stage = part
		q.Done(cmp.Or(c.refusal, c.response))
	}
}

// refuseUnconfirmed sends the requests of a leadership that has ended elsewhere.
func (r *Replica) refuseUnconfirmed(lead *leadership) {
	for _, q := range lead.unconfirmed {
		q.endWait(r.NotLeader())
	}
	lead.unconfirmed = nil
}

// SendConfirmed sends the answers that echoes have confirmed, and serves the writes. It returns the earliest turn that any
// other waits for, or 0.
func (e *Env) SendConfirmed() (earliest uint64) {
	var writes []*Request
	earliest = e.sendPast()
	e.confirming = slices.DeleteFunc(e.confirming, func(r *Replica) bool {
		if r.noticeTerm(); r.lead == nil {
			return true
		}
		waiting, confirmed, n := r.lead.unconfirmed, r.confirmed(), 0
		for ; n < len(waiting) && waiting[n].confirmation.turn <= confirmed; n++ {
			r.published = max(r.published, waiting[n].confirmation.safe)
			if q := waiting[n]; q.confirmation.unserved {
				q.Turn, q.confirmation = q.confirmation.turn, confirmation{by: r, ordering: q.confirmation.ordering}
				writes = append(writes, q)
			} else {
				q.endWait(nil)
			}
		}
		if r.lead.unconfirmed = slices.Delete(waiting, 0, n); n == len(waiting) {
			return true
		}
		if turn := r.lead.unconfirmed[0].confirmation.turn; earliest == 0 || turn < earliest {
			earliest = turn
		}
		return false
	})
	for _, q := range writes { // only now, since each may join the lists above
		q.confirmation.by.Submit(q)
	}
	return earliest
}

// Confirming reports whether any answer may be waiting for an echo.
func (e *Env) Confirming() bool { return len(e.confirming)+len(e.past) > 0 }

// AskForEchoes calls ping for as few neighbours as will confirm every waiting answer. No stripe may be running.
func (e *Env) AskForEchoes(ping func(*lease.Peer)) {
	for _, r := range e.confirming {
		if r.lead == nil || len(r.lead.unconfirmed) == 0 {
			continue
		}
		turn := r.lead.unconfirmed[len(r.lead.unconfirmed)-1].confirmation.turn
		for p := r.group.NextToPing(turn); p != nil; p = r.group.NextToPing(turn) {
			ping(p)
		}
		if turn > e.witness.turn && r.needsWitness() && !r.group.PingAll(turn, ping) {
			e.askKeepers(turn)
		}
	}
	e.askForAnyEcho(ping)
}
