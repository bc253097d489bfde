// Package timekeep gives a write a higher timestamp than every write that was acknowledged before it began,
// in any range, whatever the nodes' clocks do.
//
// A few nodes, usually six, are the timekeepers of an epoch. In a round, a node offers them its clock. Each moves
// its own clock up to the offer, and answers with that clock. Once a quorum has answered, usually four, the node
// has heard them and moves its clock to the highest answer, and its offer is quorum-acked. There are two rules:
//
//  1. A write is stamped only after its node has heard a round that left after the write arrived.
//  2. A write is acknowledged to its client only once its timestamp is quorum-acked.
//
// Any two quorums share a keeper, so the round before the later write hears of the earlier one:
//
//	node A    round, stamp 50, round (offer 50), acknowledge
//	keepers                      four of six have 50
//	node B                                             write arrives, round (hears 50), stamp 51
//
// Every round does both jobs for all of a node's writes, and the second runs while the write replicates.
// Each node has three parts, which are state machines without a task, timer or I/O:
//
//	asker.go   decides when the node needs a round, and asks a relay for it
//	relay.go   makes one round for all that have asked; in a cluster of few nodes each is its own relay (routes.go)
//	keeper.go  answers offers
package timekeep

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/route"
)

// Epochs is a node's knowledge of who the keepers are. No method may block.
type Epochs interface {
	// Current returns the newest epoch that the node knows, or nil. The node's clock has passed its floor.
	Current() *pb.Epoch
	// Learn takes an epoch that another node knows, which may be an older one.
	Learn(*pb.Epoch)
	// Incarnation changes whenever the node may have forgotten something: at a restart, and when it notices a revert.
	Incarnation() uint64
	// EchoSuffices reports whether the cluster is so small that a range's own quorum can stand for the keepers.
	EchoSuffices() bool
}

// Config is what the rounds need of their node. None of the functions may block.
type Config struct {
	Runtime sched.Runtime
	Clock   *hlc.Clock
	Self    uint32
	Epochs  Epochs
	// Nodes returns every node that has ever joined, in the order of their ids. It returns the same slice until they change.
	Nodes func() []*pb.Node
	// ClockBound returns a time that the node's clock will pass after any restart, or 0 while it must take no offer.
	ClockBound func() int64
	// Rejoined reports whether the node's replicas have rejoined their ranges since the process started.
	Rejoined func() bool
	// InDoubt, if set, reports whether the time that a round has brought may show that the machine was reverted. That round does not count.
	InDoubt func() bool
	// Neighbour returns the node that last sent this one a packet, or 0.
	Neighbour func() uint32
	// Send may lose the message.
	Send func(to uint32, m *pb.RoundMessage)
	// Wake asks for a call of Flush.
	Wake func()
}

// Rounds is one node's part in the rounds. It is safe for concurrent use, and only the methods that take a context block.
type Rounds struct {
	mu sync.Mutex
	host
	keeper keeper
	relay  relay
	asker  asker

	witnessed atomic.Int64
}

// host is what the three parts share.
type host struct {
	Config
	members members
	// The rest is what they leave to be done once the mutex is free.
	outbox   []envelope
	released []func()
	wake     bool
}

type envelope struct {
	to uint32
	*pb.RoundMessage
}

func (h *host) post(to uint32, m *pb.RoundMessage) { h.outbox = append(h.outbox, envelope{to, m}) }

// takeClock moves the node's clock to a sender's. Physical time must follow too: a leader whose timestamps ran far
// ahead of it would be past the bound of its lease, and could close none of them.
func (h *host) takeClock(m *pb.RoundMessage) {
	h.Clock.Lift(m.Physical)
	h.Clock.Forward(m.Clock)
}

// New returns a node's rounds.
func New(cfg Config) *Rounds {
	r := &Rounds{host: host{Config: cfg}}
	r.keeper.host, r.relay.host, r.asker.host = &r.host, &r.host, &r.host
	r.keeper.firstIncarnation, r.relay.incarnations = cfg.Epochs.Incarnation(), map[uint32]uint64{}
	return r
}

// unlock delivers the node's messages to itself, frees the mutex, and does what the parts have left to be done.
func (r *Rounds) unlock(now time.Duration) {
	var room [8]envelope
	remote := room[:0]
	for i := 0; i != len(r.outbox); i++ { // which grows meanwhile
		if e := r.outbox[i]; e.to == r.Self {
			r.receive(now, r.Self, e.RoundMessage)
		} else {
			remote = append(remote, e)
		}
	}
	released, wake := r.released, r.wake
	clear(r.outbox)
	r.outbox, r.released, r.wake = r.outbox[:0], nil, false
	r.mu.Unlock()

	for _, e := range remote {
		r.Send(e.to, e.RoundMessage)
	}
	if wake {
		r.Wake()
	}
	for _, f := range released {
		f()
	}
}

// Receive takes a message from another node.
func (r *Rounds) Receive(from uint32, m *pb.RoundMessage) {
	now := r.Runtime.Mono()
	r.mu.Lock()
	defer r.unlock(now)
	r.receive(now, from, m)
}

func (r *Rounds) receive(now time.Duration, from uint32, m *pb.RoundMessage) {
	if from != r.Self {
		r.compareEpochs(from, m)
	}
	switch m.Kind {
	case pb.RoundMessage_ASK:
		r.relay.takeAsk(from, m)
	case pb.RoundMessage_OFFER:
		r.post(from, r.keeper.answer(m))
	case pb.RoundMessage_ANSWER:
		r.relay.takeAnswer(now, from, m)
	case pb.RoundMessage_RESULT:
		r.asker.takeResult(now, from, m)
	default:
	}
	r.relay.step(now)
}

// compareEpochs brings whichever of two nodes knows the older epoch up to date.
func (r *Rounds) compareEpochs(from uint32, m *pb.RoundMessage) {
	if m.Epoch != nil {
		r.Epochs.Learn(m.Epoch)
	}
	switch own := r.Epochs.Current(); {
	case m.Version < version(own):
		r.post(from, &pb.RoundMessage{Version: version(own), Epoch: own})
	case m.Version > version(own) && m.Epoch == nil:
		r.post(from, &pb.RoundMessage{Version: version(own)})
	}
}

// version returns RoundMessage.Version for an epoch, which may be nil.
func version(e *pb.Epoch) uint64 {
	if e.Open() {
		return 2*e.Number + 1
	}
	return 2 * e.GetNumber()
}

// Flush starts the rounds that are due, and returns how long the next call may wait. The node calls it at the end
// of each turn of its loop, so that all the writes of the turn share one round.
func (r *Rounds) Flush() (wait time.Duration) {
	now := r.Runtime.Mono()
	r.mu.Lock()
	defer r.unlock(now)
	r.asker.step(now)
	r.relay.step(now)
	if due := min(r.asker.due(), r.relay.due()); due != sched.Forever {
		return max(0, due-now)
	}
	return sched.Forever
}

// CanWait reports whether a round is due that Flush need not start yet, since nobody waits for it alone and it will very likely take less than left.
func (r *Rounds) CanWait(left time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	a := &r.asker
	return a.due() == 0 && len(a.waiters)+len(r.relay.waiting) == 0 && !a.stalled && a.usual != 0 && a.usual+a.spread < left
}

// Incarnation returns the id by which epochs know this run of the node.
func (r *Rounds) Incarnation() uint64 { return r.Epochs.Incarnation() }

// Small reports whether the cluster has so few nodes that some writes may go by their range's quorum alone. Keepers
// need not have heard of those, so every write must then hear its range's quorum, with or without a round.
func (r *Rounds) Small() bool { return r.Epochs.Current().GetSmall() }

// EchoSuffices reports whether a write that has just heard its range's quorum needs no round.
func (r *Rounds) EchoSuffices() bool { return r.Epochs.EchoSuffices() }

// Want has the next Flush see to a round that has yet to leave. It returns the number that Heard must reach.
// It fails if the keepers have long been out of reach.
func (r *Rounds) Want() (round uint64, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.asker.stalled {
		return 0, r.unavailable()
	}
	return r.asker.want(), nil
}

// Heard returns the number of the latest round that has ended. The error says that no later one is to be expected soon.
func (r *Rounds) Heard() (round uint64, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.asker.stalled {
		err = r.unavailable()
	}
	return r.asker.heard, err
}

// Steady reports whether the next round is likely to end soon: the last was recent, and none is late.
func (r *Rounds) Steady() bool {
	now := r.Runtime.Mono()
	r.mu.Lock()
	defer r.mu.Unlock()
	a := &r.asker
	return !a.stalled && !a.afterGap() && (a.since == 0 || now-a.since < a.patience())
}

// Unavailable returns the error for a write that can wait no longer for its round.
func (r *Rounds) Unavailable() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.unavailable()
}

func (r *Rounds) unavailable() error {
	if r.asker.closed {
		return pb.Errorf(pb.Code_UNAVAILABLE, "the node is stopping")
	} else if !r.Clock.IsSet() {
		return route.ErrTimeUnknown
	}
	return pb.Errorf(pb.Code_UNAVAILABLE, "node %d cannot put writes in order: %s", r.Self, r.relay.explain(r.Runtime.Mono()))
}

// WantQuorumAck has the next Flush begin to offer a timestamp, so that AfterQuorumAck will have less to wait for.
func (r *Rounds) WantQuorumAck(at int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.asker.wantAck(at)
}

// NoteQuorumAcked takes another node's word that every write which has yet to begin will be stamped above a timestamp.
func (r *Rounds) NoteQuorumAcked(at int64) { r.asker.raiseQuorumAcked(at) }

// QuorumAcked reports whether every write that has yet to begin will be stamped above a timestamp.
func (r *Rounds) QuorumAcked(at int64) bool { return at <= r.asker.quorumAcked.Load() }

// Reached returns the highest time that a quorum of the keepers is known to have reached, or 0.
func (r *Rounds) Reached() int64 { return max(r.asker.quorumAcked.Load(), r.witnessed.Load()) }

// NoteWitnessed takes a time that both this node and a neighbour have reached. In a small cluster the two are a quorum.
// Its calls come one at a time.
func (r *Rounds) NoteWitnessed(at int64) {
	if at > r.witnessed.Load() && r.EchoSuffices() {
		r.witnessed.Store(at)
	}
}

// AfterQuorumAck calls done, perhaps inline, once a timestamp is quorum-acked, or with an error if the keepers are out of
// reach. done must not block.
func (r *Rounds) AfterQuorumAck(at int64, done func(error)) {
	r.wait(waiter{awaitAck: at}, func(_ result, err error) { done(err) })
}

func (r *Rounds) wait(w waiter, done func(result, error)) {
	w.done = func(last result, ok bool) {
		if ok {
			done(last, nil)
		} else {
			done(last, r.Unavailable())
		}
	}
	now := r.Runtime.Mono()
	r.mu.Lock()
	defer r.unlock(now)
	r.asker.add(w)
}

// Close fails all that wait, and all that come later.
func (r *Rounds) Close() {
	r.mu.Lock()
	defer r.unlock(r.Runtime.Mono())
	r.asker.closed, r.asker.stalled = true, true
	r.asker.release()
}
