package replica

import (
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// A write must be stamped above every write that was acknowledged before it arrived, in any range. So a user's transaction
// that may write first waits at its anchor, before it takes any lock or turn, until the node's clock has passed them all.
// One of two things shows that, or in odd moments both:
//
//   - A round of the timekeepers that left after the transaction arrived. See package timekeep.
//   - In a cluster of up to three nodes, an echo. Any two ranges' quorums then share a node, and the echo brings their clocks.
//
// The other ranges of a transaction get the anchor's clock with its requests.

const (
	// maxUnordered bounds the writes that wait for a round.
	maxUnordered = 32 << 10
	// expireEvery is how often they are checked for deadlines.
	expireEvery = 10 * time.Millisecond
)

// Order is a node's rounds with the timekeepers. timekeep.Rounds implements it, and explains the methods. None blocks.
type Order interface {
	Life() uint64
	Small() bool
	EchoSuffices() bool
	Want() (round uint64, err error)
	Heard() (round uint64, err error)
	Unavailable() error
	WantCover(at int64)
	NoteWitnessed(at int64)
	CanWait(left time.Duration) bool
	Flush() (wait time.Duration)
}

// ordering is how far a request has come in that wait.
type ordering struct {
	echoed, ordered bool
	// round is the one that it waits for or has heard, or 0.
	round uint64
}

// unordered is the writes that wait for a round, in the order of their rounds.
type unordered struct {
	writes  []*Request
	checked time.Duration
	// uncovered is the last stamp that a user's transaction has had in this turn, or 0.
	uncovered int64
	// hurried says that this turn has seen a write that will not wait for the batch.
	hurried bool
}

// awaitClocks reports whether a request must wait before it is stamped. It is then submitted again, or refused.
func (r *Replica) awaitClocks(q *Request) bool {
	t, o, order := q.GetTxn(), &q.confirmation.ordering, r.env.Order
	if o.ordered || q.Meta || len(t.GetThen())+len(t.GetOtherwise()) == 0 || r.stopped || !keys.Contains(r.desc.Span, keys.Anchor(t)) || r.forwards(t) {
		return false
	}
	if _, leased := r.safeTime(); !leased {
		return false // it will be sent elsewhere, or come here again
	}
	if !o.echoed && (order == nil || order.Small()) {
		if o.echoed = true; r.deferUntilEcho(q) {
			return true
		}
	}
	// The echo itself may have brought the news that it does not suffice.
	if o.ordered = o.round != 0 || o.echoed && (order == nil || order.EchoSuffices()); o.ordered {
		return false
	}
	var err error
	if o.round, err = order.Want(); err == nil && len(r.env.unordered.writes) >= maxUnordered {
		err = pb.Errorf(pb.Code_OVERLOADED, "too many writes on node %d wait for the timekeepers", r.env.Node)
	}
	if err != nil {
		r.env.Refused++
		q.Done(pb.Failure(err))
		return true
	}
	q.Timeline.Enter(Confirmation, r.now())
	q.Turn, q.confirmation.by = q.confirmation.turn, r
	r.env.unordered.hurried = r.env.unordered.hurried || q.hasClaim() || q.crosses(r.desc.Span)
	r.env.unordered.writes = append(r.env.unordered.writes, q)
	return true
}

// ServeOrdered serves the writes whose round has been heard, and refuses those that can wait no longer.
func (e *Env) ServeOrdered() {
	u, now := &e.unordered, e.Leases.Now()
	if len(u.writes) == 0 {
		return
	}
	heard, stalled := e.Order.Heard()
	n := 0
	for ; n < len(u.writes) && u.writes[n].confirmation.round <= heard; n++ {
		q := u.writes[n]
		q.confirmation.by.Submit(q)
	}
	if u.writes = slices.Delete(u.writes, 0, n); stalled == nil && now < u.checked+expireEvery {
		return
	}
	u.checked = now
	refusal := stalled
	u.writes = slices.DeleteFunc(u.writes, func(q *Request) bool {
		if r := q.confirmation.by; !r.group.Leading() { // as when it is cut off, and the rest of the range has gone on without it
			q.Done(pb.Failure(r.NotLeader()))
			return true
		}
		if stalled == nil && now < q.Deadline {
			return false
		}
		if refusal == nil {
			refusal = e.Order.Unavailable()
		}
		e.Refused++
		q.Done(pb.Failure(refusal))
		return true
	})
}

// RefuseUnordered answers the writes that still wait as the store stops, and the reads of the past.
func (e *Env) RefuseUnordered(refusal func() *pb.Response) {
	for _, q := range e.unordered.writes {
		q.Done(refusal())
	}
	for _, a := range e.past {
		a.q.endWait(refusal().Error)
	}
	e.unordered.writes, e.past = nil, nil
}

// noteStamp has the turn's round cover a command that will be acknowledged to a user, while the command replicates.
func (e *Env) noteStamp(c *pb.Command, q *Request) {
	if q != nil && !q.Meta && (q.GetTxn() != nil || q.GetCommit() != nil) {
		e.unordered.uncovered = c.Stamp
	}
}

// AwaitsRounds reports whether ServeOrdered may have anything to do.
func (e *Env) AwaitsRounds() bool { return len(e.unordered.writes) > 0 }

// FlushRounds ends a turn of all the stripes. It returns how long the next may wait, as far as the rounds are concerned.
//
// Writes that are gathered for a batch gain nothing from a round of their own. So the round is left to the next beat
// if it would still end in time. left is how long it could then take.
func (s *Shared) FlushRounds(stripes []*Env, left time.Duration) time.Duration {
	if s.Order == nil {
		return sched.Forever
	}
	uncovered, wait := int64(0), sched.Forever
	for _, e := range stripes {
		if uncovered, e.unordered.uncovered = max(uncovered, e.unordered.uncovered), 0; e.AwaitsRounds() {
			wait = expireEvery
		}
		if e.unordered.hurried {
			left, e.unordered.hurried = 0, false
		}
	}
	if uncovered != 0 && !s.Order.EchoSuffices() {
		s.Order.WantCover(uncovered)
	}
	if s.RoundPutOff = left > 0 && s.Order.CanWait(left); s.RoundPutOff {
		return min(wait, sched.BeatEvery)
	}
	return min(wait, s.Order.Flush())
}
