package timekeep

import (
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

var began = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// network is some nodes' rounds, whose messages and time a test moves by hand.
type network struct {
	sched.Runtime
	t       testing.TB
	now     time.Duration
	draws   uint64
	members []*pb.Node
	nodes   []*node // by id, from 1
	queue   []letter
	latency time.Duration
	// hold chooses the messages that go to held, and not to their addressee.
	hold func(letter) bool
	held []letter
	// received counts the messages that each node has had, and offers those of that kind.
	received, offers map[uint32]int
}

type letter struct {
	from, to uint32
	arrives  time.Duration
	*pb.RoundMessage
}

type node struct {
	*Rounds
	epoch       *pb.Epoch
	incarnation uint64
	clockBound  int64
	rejoined    bool
	neighbour   uint32
	// due is when the loop would next call Flush.
	due time.Duration
}

func (n *network) Mono() time.Duration { return n.now }
func (n *network) Wall() time.Time     { return began.Add(n.now) }
func (n *network) Uint64() uint64      { n.draws++; return n.draws }

func (n *node) Current() *pb.Epoch  { return n.epoch }
func (n *node) Incarnation() uint64 { return n.incarnation }
func (n *node) EchoSuffices() bool  { return false }

func (n *node) Learn(e *pb.Epoch) {
	if version(e) > version(n.epoch) {
		n.Clock.Forward(e.Floor)
		n.epoch, n.due = e, 0
	}
}

func epochOf(number uint64, keepers ...uint32) *pb.Epoch {
	e := &pb.Epoch{Number: number, Floor: 1}
	for _, id := range keepers {
		e.Keepers = append(e.Keepers, &pb.Epoch_Keeper{Node: id, Incarnation: 1})
	}
	return e
}

func newNetwork(t testing.TB, size uint32, epoch *pb.Epoch) *network {
	n := &network{t: t, now: time.Second, nodes: make([]*node, size+1), received: map[uint32]int{}, offers: map[uint32]int{}, hold: func(letter) bool { return false }}
	for id := uint32(1); id <= size; id++ {
		n.members = append(n.members, &pb.Node{Id: id, Zone: string('a' + rune(id%3))})
		n.start(id, 1, epoch)
	}
	return n
}

func (n *network) start(id uint32, incarnation uint64, epoch *pb.Epoch) *node {
	self, clock := &node{epoch: epoch, incarnation: incarnation, clockBound: began.Add(24 * time.Hour).UnixMicro()}, hlc.New(n)
	clock.Set(n.Wall().UnixMicro())
	self.Rounds = New(Config{
		Runtime: n, Clock: clock, Self: id, Epochs: self, Nodes: func() []*pb.Node { return n.members },
		ClockBound: func() int64 { return self.clockBound }, Rejoined: func() bool { return self.rejoined }, Neighbour: func() uint32 { return self.neighbour },
		Send: func(to uint32, m *pb.RoundMessage) { n.queue = append(n.queue, letter{id, to, n.now + n.latency, m}) }, Wake: func() { self.due = 0 },
	})
	n.nodes[id] = self
	return self
}

// hop is the step in which time moves, and so the least that a message takes.
const hop = 100 * time.Microsecond

// run calls Flush only when a node has asked for that, so a missing Wake shows as a wait.
func (n *network) run(limit time.Duration, done func() bool) {
	for end := n.now + limit; n.now < end && !done(); n.now += hop {
		arrived := n.queue
		n.queue = nil
		for _, l := range arrived {
			switch {
			case l.arrives > n.now:
				n.queue = append(n.queue, l)
			case n.hold(l):
				n.held = append(n.held, l)
			default:
				n.deliver(l)
			}
		}
		for _, node := range n.nodes[1:] {
			if node.due <= n.now {
				node.due = sched.Forever
				wait := node.Flush()
				node.due = min(node.due, n.now+min(wait, time.Hour))
			}
		}
	}
}

func (n *network) deliver(l letter) {
	if n.received[l.to]++; l.Kind == pb.RoundMessage_OFFER {
		n.offers[l.to]++
	}
	n.nodes[l.to].Receive(l.from, l.RoundMessage)
}

func (n *network) sleep(d time.Duration) { n.run(d, func() bool { return false }) }

func (n *network) silence(ids ...uint32) {
	n.hold = func(l letter) bool { return slices.Contains(ids, l.to) || slices.Contains(ids, l.from) }
}

// outcome is what has become of a wait.
type outcome struct {
	result
	err   error
	ended bool
	took  time.Duration
}

func (n *network) begin(id uint32, w waiter) *outcome {
	o, from := new(outcome), n.now
	n.nodes[id].wait(w, func(r result, err error) { *o = outcome{r, err, true, n.now - from} })
	return o
}

func (n *network) finish(o *outcome) *outcome {
	n.t.Helper()
	if n.run(2*stallAfter, func() bool { return o.ended }); !o.ended {
		n.t.Fatal("a wait has neither succeeded nor failed")
	}
	return o
}

func (n *network) mustEnd(o *outcome) *outcome {
	n.t.Helper()
	if n.finish(o).err != nil {
		n.t.Fatal(o.err)
	}
	return o
}

func (n *network) round(id uint32) *outcome {
	n.t.Helper()
	return n.mustEnd(n.begin(id, waiter{}))
}

// awaitAck has a node get a quorum ack of a timestamp that is far ahead of every clock.
func (n *network) awaitAck(id uint32) int64 {
	n.t.Helper()
	at := n.nodes[id].Clock.Now() + time.Hour.Microseconds()
	n.mustEnd(n.begin(id, waiter{awaitAck: at}))
	return at
}
