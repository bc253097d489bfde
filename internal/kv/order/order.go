// Package order holds a request back until its range may stamp it, or may answer it, in real-time order. It has no clock, task or I/O of its own.
//
//	BeforeStamp  A write waits until the node's clock has passed every write that was acknowledged before it arrived. See writes.go.
//	BeforeWrite  A new leader's first write waits until the oracle has its clock. See writes.go.
//	Reply        An answer waits until a quorum has confirmed that its replica was entitled to give it. See confirm.go and rounds.go.
//
// The state is at four levels, as in the store: a Node, its Stripes, their Ranges, and each request's Wait.
// The last step of a write, in which its acknowledgement waits for the oracle to have its timestamp, is in cluster/node/order.go.
package order

import (
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/timeline"
	"github.com/ebbkv/ebb/internal/replication/consensus"
)

// Oracle is a node's rounds with the timekeepers. timekeep.Rounds implements it, and explains the methods. None blocks.
type Oracle interface {
	Incarnation() uint64
	Small() bool
	EchoSuffices() bool
	Want() (round uint64, err error)
	Heard() (round uint64, err error)
	Steady() bool
	Unavailable() error
	QuorumAcked(at int64) bool
	WantQuorumAck(at int64)
	NoteWitnessed(at int64)
	CanWait(left time.Duration) bool
	Flush() (wait time.Duration)
}

// Node is what all of a node's stripes share. While they run, they only read it.
type Node struct {
	// Oracle may be nil. Writes then wait only for a quorum's confirmation.
	Oracle Oracle
	// RoundPutOff says that the last FlushRounds has left its round for a later batch of proposals.
	RoundPutOff bool

	rounds  rounds
	stripes []*Stripe
}

// Needs is what a Stripe needs of its store.
type Needs struct {
	*consensus.Env
	// Staleness returns a number that changes whenever the node may have missed an erasure.
	Staleness func() uint64
	// Refused counts the requests that were refused for overload, or for want of the oracle.
	Refused *uint64
}

// Stripe has the waiting requests of the replicas that one core works on at a time.
type Stripe struct {
	node  *Node
	needs Needs

	// confirming are the leaders that have answers waiting for a confirmation.
	confirming []*Range
	past       []pastAnswer
	unordered  unordered
}

// NewStripe adds one to the node.
func (n *Node) NewStripe(needs Needs) *Stripe {
	s := &Stripe{node: n, needs: needs}
	n.stripes = append(n.stripes, s)
	return s
}

func (s *Stripe) now() time.Duration { return s.needs.Leases.Now() }

func (s *Stripe) overloaded(format string, args ...any) *pb.Error {
	*s.needs.Refused++
	return pb.Errorf(pb.Code_OVERLOADED, format, args...)
}

// Replica is what a Range needs of its replica.
type Replica interface {
	Range() *pb.Range
	// NoticeTerm calls BeginTerm or EndTerm if Raft has moved on.
	NoticeTerm()
	// SafeTime returns a timestamp at or below which no leader will stamp, if the replica has the lease.
	SafeTime() (safe int64, leased bool)
	// Close is told of an earlier safe time, once a quorum has confirmed it.
	Close(safe int64)
	NotLeader() *pb.Error
}

// Range is one replica's part.
type Range struct {
	stripe  *Stripe
	replica Replica
	group   *consensus.Group
	// term numbers the replica's leaderships, and is 0 between them. terms counts them.
	term, terms uint64
	// unconfirmed are this term's requests that wait for a confirmation, in the order of their turns.
	unconfirmed []*Wait
	// unacked is the term's first stamp until the oracle is known to have it, and then 0.
	unacked int64
}

// NewRange returns the part of a replica that does not lead.
func (s *Stripe) NewRange(replica Replica, group *consensus.Group) Range {
	return Range{stripe: s, replica: replica, group: group}
}

// BeginTerm is called as the replica begins to lead, with a stamp that is above the bound of every earlier leader's lease.
func (r *Range) BeginTerm(began int64) {
	r.terms++
	if r.term = r.terms; r.replica.Range().Id != pb.MetaRange {
		r.unacked = began
		r.stripe.WantQuorumAck(began)
	}
}

// EndTerm sends the requests of a leadership that has ended elsewhere.
func (r *Range) EndTerm() {
	waiting := r.unconfirmed
	r.term, r.unconfirmed = 0, nil
	for _, w := range waiting {
		w.end(r.replica.NotLeader())
	}
}

// Wait is one request's part.
type Wait struct {
	// Done takes the response at once. Most answers must go through Reply.
	Done func(*pb.Response)
	// Turn, if set, is an earlier turn in which the request arrived. Confirmations since then count for it.
	Turn     uint64
	Timeline timeline.Timeline

	ordering     ordering
	confirmation confirmation
}

// confirmation is a request's wait for a quorum. The answer may be worked out meanwhile, off the loop,
// and whichever of the two comes second sends it.
type confirmation struct {
	// by is the range whose quorum must confirm the answer, or nil. term is the leadership that it rests on, or 0 if any member could give it.
	by   *Range
	term uint64
	// turn is one whose packets left after the request arrived.
	turn uint64
	// safe is the range's safe time as the wait began. The confirmation shows that too to be closed.
	safe int64

	// unserved says that the request itself waits, and not its answer.
	unserved bool

	awaited           bool
	parts             atomic.Int32
	response, refusal *pb.Response
}

// Arrive is called each time that a request is submitted.
func (r *Range) Arrive(w *Wait) {
	if w.confirmation.turn = w.Turn; w.Turn == 0 {
		w.confirmation.turn = r.stripe.needs.Leases.Turn()
	}
}
