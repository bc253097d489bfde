// Package lease keeps the promises between one node and its neighbours, on which every range's
// lease rests. It has no clock, task or I/O of its own.
//
// Each pair of neighbours exchanges a heartbeat every Interval. By answering one, a node promises:
//
//  1. for as much of its monotonic time as the asker named, it will not vote or stand against the asker
//     in any range where it supports it (package consensus records support, by the promise's epoch);
//  2. before it does, its clock will be past the bound that the asker named.
//
// The asker counts from when it sent the heartbeat, so it stops relying on a promise before the
// giver stops keeping it:
//
//	asker  sent ├────────── held ──────────┤
//	giver        received ├────────── given ──────────┤ lapse: clock passes bound, new epoch
package lease

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/pb"
)

const (
	// Interval is the time between heartbeats.
	Interval = 100 * time.Millisecond
	// Duration is how long a promise this node asks for, and so how long its ranges wait if it dies.
	Duration = 600 * time.Millisecond
	// Longest is the longest promise that any version of Ebb gives. It must never be lowered:
	// the earlier incarnation of a node, and its neighbours, may be of an earlier version.
	Longest = 800 * time.Millisecond
	// Quiet is how long after it starts a node must assume that an earlier incarnation's promises stand,
	// and that physical time has not yet passed their bounds.
	Quiet = Longest + Longest/10
	// trusted is how long the asker relies on a promise. The rest allows for monotonic clocks
	// whose rates differ by up to 5%.
	trusted = Duration - Duration/20
	// overdue is a gap between a peer's heartbeats, or between this node's turns, that only a stall explains.
	overdue = 2 * Interval
	// recovery is how long a pair may need after a stall to exchange promises again.
	recovery = 3 * Interval
	// linger is how long a pair goes on exchanging heartbeats after neither needs the other.
	linger = 3 * time.Second
)

// Table is a node's side of all its pairs. While replicas run on several cores, they may all read it and its peers. They change it only
// through the methods that take mu, and Peer.Use. Every other change is made while none of them runs.
type Table struct {
	clock *hlc.Clock
	boot  uint64
	// changed is called when a promise to or from a peer starts or ends.
	changed func(*Peer)

	started, now time.Duration
	// turn counts the calls of Advance.
	turn uint64
	// echoedByMajority is at most turn, unless the node has been reverted.
	echoedByMajority uint64
	// stalled is when this node last woke from a stall.
	stalled time.Duration
	// clockBound is on disk, and no bound asked for or promised is above it.
	clockBound int64
	// promised is the highest bound that this process has asked for or promised.
	promised int64
	// owed is the highest bound promised before NewLife, which the clock must pass before Quiet ends, or 0.
	owed int64

	// mu guards the rest, and each peer's Shared and votesIn.
	mu           *sync.Mutex
	byNode       map[uint32]*Peer
	peers        []*Peer
	incarnations succession
}

// NewTable returns the table of a process that started at now and calls itself boot.
func NewTable(clock *hlc.Clock, boot uint64, now time.Duration, changed func(*Peer)) *Table {
	return &Table{
		clock: clock, boot: boot, changed: changed, started: now, now: now, mu: new(sync.Mutex), byNode: map[uint32]*Peer{},
		incarnations: succession{highest: map[uint32]uint64{}, recorded: map[uint32]uint64{}},
	}
}

// Now returns the monotonic time of the last Advance.
func (t *Table) Now() time.Duration { return t.now }

// Uptime returns the time since the process started.
func (t *Table) Uptime() time.Duration { return t.now - t.started }

// ClockBound returns the highest bound that this node may rely on: one that a restart would honour.
// It is 0 until the node knows the time, so that it holds no lease and stamps nothing before then.
func (t *Table) ClockBound() int64 {
	if t.clock.IsSet() {
		return t.clockBound
	}
	return 0
}

// SetClockBound records that a clock bound has reached the disk.
func (t *Table) SetClockBound(clockBound int64) { t.clockBound = clockBound }

// Peers returns the neighbours, oldest first. A stripe may add to them meanwhile.
func (t *Table) Peers() []*Peer {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.peers
}

// Peer returns a neighbour, adding it if it is new.
func (t *Table) Peer(node uint32) *Peer {
	t.mu.Lock()
	defer t.mu.Unlock()
	p := t.byNode[node]
	if p == nil {
		p = &Peer{Node: node, heard: t.now, needed: t.now}
		t.byNode[node] = p
		t.peers = append(t.peers, p)
	}
	return p
}

// Share changes the number of ranges that this node shares with a peer.
func (t *Table) Share(p *Peer, by int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	p.Shared += by
}

// Advance moves time on and ends the promises that have run out. Whatever arrived before now
// may then be judged by what the table says.
func (t *Table) Advance(now time.Duration) {
	if now-t.now >= overdue {
		t.stalled = now
	}
	t.now = now
	t.turn++
	if t.owed != 0 && t.Uptime() >= Longest {
		t.clock.Forward(t.owed)
		t.owed = 0
	}
	for _, p := range t.peers {
		lapsed := p.given.epoch != 0 && now >= p.given.until
		if lapsed {
			t.lapse(p)
		}
		if t.review(p) || lapsed {
			t.changed(p)
		}
	}
}

// Recovering returns for how much longer a peer's silence may be this node's own doing. A node that
// has been stalled has not been listening, and if the whole machine was, nobody has been speaking.
func (t *Table) Recovering() time.Duration {
	if t.stalled == 0 {
		return 0
	}
	return max(0, t.stalled+recovery-t.now)
}

// NextLapse returns when the first of this node's promises runs out, if that is before limit.
func (t *Table) NextLapse(limit time.Duration) time.Duration {
	for _, p := range t.peers {
		if p.given.epoch != 0 {
			limit = min(limit, p.given.until)
		}
	}
	return limit
}

func (t *Table) lapse(p *Peer) {
	t.clock.Forward(p.given.bound)
	p.given = promise{sent: p.given.sent}
}

// review brings p.holds up to date and reports whether it changed. A promise whose
// bound has been overtaken is of no use, which is how a peer with a stalled disk drops out.
func (t *Table) review(p *Peer) bool {
	held := p.holds
	p.holds = t.now < p.held.until && p.held.bound > t.clock.Physical()
	return held != p.holds
}

// Bound returns a timestamp at or below the bound of every lease that this node holds.
func (t *Table) Bound() int64 {
	bound := t.clockBound
	for _, p := range t.peers {
		if p.holds {
			bound = min(bound, p.held.bound)
		}
	}
	return bound
}

// Prune forgets the neighbours that neither side has needed for a while, and returns them.
func (t *Table) Prune() (gone []*Peer) {
	t.peers = slices.DeleteFunc(t.peers, func(p *Peer) bool {
		if p.Shared > 0 || t.now-p.needed < linger || p.given.epoch != 0 || p.holds {
			return false
		}
		delete(t.byNode, p.Node)
		gone = append(gone, p)
		return true
	})
	return gone
}

// Heartbeat returns the next heartbeat for a peer, or nil if the pair is winding down.
func (t *Table) Heartbeat(p *Peer) *pb.Heartbeat {
	wanted := p.Shared > 0 || t.now < time.Duration(p.usedUntil)
	if wanted {
		p.needed = t.now
	} else if t.now-p.needed >= linger {
		return nil
	}
	physical := t.clock.Physical()
	h := &pb.Heartbeat{
		Sent: int64(t.now), EchoBoot: p.echoBoot, Echo: p.echo, Physical: physical, Wanted: wanted,
	}
	t.tellRank(p, h)
	// A node whose disk has stalled cannot raise its clock bound, so it stops asking and loses its leases.
	if t.ClockBound() > physical {
		h.Bound, h.Duration = min(physical+Duration.Microseconds(), t.clockBound), int64(Duration)
		t.promised = max(t.promised, h.Bound)
	}
	if p.echoBoot == p.boot {
		h.Epoch, h.PromisedSent, h.PromisedBound = p.given.epoch, p.given.sent, p.given.bound
	}
	return h
}

// Receive takes a heartbeat from one incarnation of a peer, and reports whether to answer at once.
func (t *Table) Receive(p *Peer, boot uint64, h *pb.Heartbeat) (answer bool) {
	t.clock.Lift(h.Physical)
	if h.Wanted {
		p.needed = t.now
	}
	if !t.rank(p, boot, h) {
		return false
	}
	if boot != p.echoBoot || h.Sent > p.echo {
		answer = boot != p.echoBoot
		p.echoBoot, p.echo = boot, h.Sent
	}
	if h.EchoBoot != t.boot {
		return answer
	}
	if boot != p.boot {
		// Ending the promise to the last incarnation any sooner would throw the clock ahead of the true time.
		if p.given.bound > t.clock.Now() && p.given.epoch != 0 {
			return answer
		}
		t.lapse(p)
		p.previous, p.boot, p.given, p.held = p.boot, boot, promise{}, promise{}
		p.previousTurn, p.echoes, p.pace = p.echoes.heard, echoes{}, pace{}
		t.review(p)
		t.changed(p)
		answer = true
	}
	// A peer whose heartbeat is overdue has little of its lease left, and cannot wait for the next beat.
	answer = answer || t.now-p.heard >= overdue
	p.timeRoundTrip(h, t.now)
	p.heard, p.RoundTrip = t.now, t.now-time.Duration(h.Echo)
	p.pace.bound(h, t.now)
	p.Room, p.Overloaded, p.Swamped = h.Room, h.Overloaded, h.Swamped
	p.Reluctant, p.Lag = h.Reluctant, time.Duration(h.Lag)

	began := t.give(p, h)
	renewed := t.take(p, h)
	if t.review(p) || began || renewed {
		t.changed(p)
	}
	return answer || began
}

// give renews the promise to a peer, and reports whether that began a new epoch.
func (t *Table) give(p *Peer, h *pb.Heartbeat) (began bool) {
	// The echo shows that the peer hears this node. Without it, a leader that can send but not
	// receive would hold its ranges for ever.
	if h.Bound == 0 || h.Sent <= p.given.sent || t.now-time.Duration(h.Echo) >= Duration {
		return false
	}
	asked := cmp.Or(time.Duration(h.Duration), Longest)
	if asked > Longest {
		return false // a restart would break it
	}
	if began = p.given.epoch == 0; began {
		p.given.epoch = uint64(t.now)
	}
	p.given.sent, p.given.until = h.Sent, max(p.given.until, t.now+asked)
	p.given.bound = max(p.given.bound, min(h.Bound, t.clockBound))
	t.promised = max(t.promised, p.given.bound)
	return began
}

// take records the peer's promise, and reports whether its epoch is new.
func (t *Table) take(p *Peer, h *pb.Heartbeat) (began bool) {
	if h.Epoch == 0 || h.PromisedSent <= p.held.sent {
		return false
	}
	began = h.Epoch != p.held.epoch
	p.held = promise{epoch: h.Epoch, sent: h.PromisedSent, until: time.Duration(h.PromisedSent) + trusted, bound: h.PromisedBound}
	return began
}
