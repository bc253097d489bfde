package order

import (
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/timeline"
)

// A write must be stamped above every write that was acknowledged before it arrived, in any range. So a user's transaction
// that may write first waits at its anchor, before it takes any lock or turn, until the node's clock has passed them all.
// One of two things shows that, or in odd moments both:
//
//   - A round of the timekeepers that left after the transaction arrived. See package timekeep.
//   - In a cluster of up to three nodes, an echo. Any two ranges' quorums then share a node, and the echo brings their clocks.
//
// The other ranges of a transaction get the anchor's clock with its requests. Its locks need not wait: see AskEarly.

const (
	// maxUnordered bounds the writes that wait for a round.
	maxUnordered = 32 << 10
	// expireEvery is how often they are checked for deadlines.
	expireEvery = 10 * time.Millisecond
)

// Write is a request that waits to be stamped.
type Write interface {
	// Resubmit has its replica serve it again, which calls BeforeStamp again.
	Resubmit()
	// Hurried reports whether others are likely to be waiting for it.
	Hurried() bool
}

// ordering is how far a request has come in that wait.
type ordering struct {
	write    Write
	by       *Range
	deadline time.Duration

	echoed, ordered bool
	// round is the one that it waits for or has heard, or 0.
	round uint64
	// early is the one that AskEarly has asked for, or 0.
	early uint64
}

// unordered is the writes that wait for a round, in the order of their rounds.
type unordered struct {
	writes  []*Wait
	checked time.Duration
	// unacked is the highest stamp that WantQuorumAck has had in this turn, or 0.
	unacked int64
	// hurried says that this turn has seen a request that will not wait for the batch.
	hurried bool
}

// Ordered reports whether BeforeStamp has let the request pass.
func (w *Wait) Ordered() bool { return w.ordering.ordered }

// BeforeStamp reports whether a write must wait before it is stamped. It is then resubmitted, or refused by its deadline.
func (r *Range) BeforeStamp(w *Wait, write Write, deadline time.Duration) (waits bool) {
	o, oracle := &w.ordering, r.stripe.node.Oracle
	if _, leased := r.replica.SafeTime(); !leased {
		return false // it will be sent elsewhere, or come here again
	}
	o.write, o.by, o.deadline = write, r, deadline
	if !o.echoed && (oracle == nil || oracle.Small()) {
		if o.echoed = true; r.deferUntilEcho(w) {
			return true
		}
	}
	// The echo itself may have brought the news that it does not suffice.
	if o.ordered = o.round != 0 || o.echoed && (oracle == nil || oracle.EchoSuffices()); o.ordered {
		return false
	}
	r.stripe.awaitRound(w)
	return true
}

// AskEarly asks for a round that the caller need not wait for yet, since it is likely to end soon. It reports whether it has.
// Whoever stamps the write must first hear EarlyRound, in an epoch that is not small.
func (r *Range) AskEarly(w *Wait) bool {
	o, oracle := &w.ordering, r.stripe.node.Oracle
	if o.early == 0 && o.write == nil && r.term != 0 && r.usesOracle() && oracle.Steady() {
		o.early, _ = oracle.Want() // BeforeStamp deals with a failure
		r.stripe.Hurry()
	}
	return o.early != 0
}

// EarlyRound returns the round that AskEarly has asked for, or 0.
func (w *Wait) EarlyRound() uint64 { return w.ordering.early }

// BeforeWrite reports whether a request that would change some key must wait for a round, as BeforeStamp does. Every range of a
// transaction asks, since a read can show its part before any of it is acknowledged. An earlier leader of release 0.6.0 relies
// on this, since it confirms reads by a round alone.
func (r *Range) BeforeWrite(w *Wait, write Write, deadline time.Duration) (waits bool) {
	if oracle := r.stripe.node.Oracle; r.unacked == 0 || oracle == nil || oracle.QuorumAcked(r.unacked) || oracle.EchoSuffices() {
		r.unacked = 0
		return false
	}
	w.ordering.write, w.ordering.by, w.ordering.deadline = write, r, deadline
	r.stripe.Hurry()
	r.stripe.awaitRound(w)
	return true
}

func (s *Stripe) awaitRound(w *Wait) {
	o := &w.ordering
	var err error
	if o.round, err = s.node.Oracle.Want(); err == nil && len(s.unordered.writes) >= maxUnordered {
		err = pb.Errorf(pb.Code_OVERLOADED, "too many writes on node %d wait for the timekeepers", s.needs.Node)
	}
	if err != nil {
		*s.needs.Refused++
		w.Done(pb.Failure(err))
		return
	}
	w.Timeline.Enter(timeline.Confirmation, s.now())
	w.Turn = w.confirmation.turn
	s.unordered.hurried = s.unordered.hurried || o.write.Hurried()
	s.unordered.writes = append(s.unordered.writes, w)
}

// ServeOrdered serves the writes whose round has been heard, and refuses those that can wait no longer.
func (s *Stripe) ServeOrdered() {
	u, now := &s.unordered, s.now()
	if len(u.writes) == 0 {
		return
	}
	heard, stalled := s.node.Oracle.Heard()
	n := 0
	for ; n < len(u.writes) && u.writes[n].ordering.round <= heard; n++ {
		u.writes[n].ordering.write.Resubmit()
	}
	if u.writes = slices.Delete(u.writes, 0, n); stalled == nil && now < u.checked+expireEvery {
		return
	}
	u.checked = now
	refusal := stalled
	u.writes = slices.DeleteFunc(u.writes, func(w *Wait) bool {
		if r := w.ordering.by; !r.group.Leading() { // as when it is cut off, and the rest of the range has gone on without it
			w.Done(pb.Failure(r.replica.NotLeader()))
			return true
		}
		if stalled == nil && now < w.ordering.deadline {
			return false
		}
		if refusal == nil {
			refusal = s.node.Oracle.Unavailable()
		}
		*s.needs.Refused++
		w.Done(pb.Failure(refusal))
		return true
	})
}

// RefuseAll answers the writes that still wait as the store stops, and the reads of the past.
func (s *Stripe) RefuseAll(refusal func() *pb.Response) {
	for _, w := range s.unordered.writes {
		w.Done(refusal())
	}
	for _, a := range s.past {
		a.wait.end(refusal().Error)
	}
	s.unordered.writes, s.past = nil, nil
}

// WantQuorumAck has the turn's round take along a stamp that something will soon wait for, as an acknowledgement does.
func (s *Stripe) WantQuorumAck(stamp int64) { s.unordered.unacked = max(s.unordered.unacked, stamp) }

// Hurry keeps the turn's round from being put off.
func (s *Stripe) Hurry() { s.unordered.hurried = true }

// AwaitsRounds reports whether ServeOrdered may have anything to do.
func (s *Stripe) AwaitsRounds() bool { return len(s.unordered.writes) > 0 }

// FlushRounds ends a turn of all the stripes. It returns how long the next may wait, as far as the rounds are concerned.
//
// Writes that are gathered for a batch gain nothing from a round of their own. So the round is left to the next beat
// if it would still end in time. left is how long it could then take.
func (n *Node) FlushRounds(left time.Duration) time.Duration {
	if n.Oracle == nil {
		return sched.Forever
	}
	wait, hurried, unacked := sched.Forever, false, int64(0)
	for _, s := range n.stripes {
		if unacked, s.unordered.unacked = max(unacked, s.unordered.unacked), 0; s.AwaitsRounds() {
			wait = expireEvery
		}
		hurried, s.unordered.hurried = hurried || s.unordered.hurried, false
	}
	if unacked != 0 && !n.Oracle.EchoSuffices() {
		n.Oracle.WantQuorumAck(unacked)
	}
	if n.RoundPutOff = !hurried && left > 0 && n.Oracle.CanWait(left); n.RoundPutOff {
		return min(wait, sched.BeatEvery)
	}
	return min(wait, n.Oracle.Flush())
}
