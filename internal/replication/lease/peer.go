package lease

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// Peer is one neighbour.
type Peer struct {
	Node uint32
	// Shared counts the ranges that the two nodes share. Their replicas keep it, through Table.Share.
	Shared int
	// Changed numbers the last change of a promise to or from the peer, and Broken the last that left none in force. They keep these too.
	Changed, Broken uint64
	// Room, Overloaded and Swamped are the peer's last word on whether it can take users' writes.
	Room                pb.Room
	Overloaded, Swamped bool
	// Reluctant is its last word on whether it would rather lead nothing.
	Reluctant bool
	// Lag is its last word on how long its replicas' work waits.
	Lag time.Duration
	// RoundTrip is how old the heartbeat was that it last echoed. That is up to an Interval more than the network takes.
	RoundTrip time.Duration
	// Queue is how much longer the last round trip of heartbeats took than the Quickest.
	Queue, Quickest time.Duration

	// boot is the incarnation of the peer that this node has adopted, and previous the one adopted just before it, or 0.
	boot, previous uint64
	// previousTurn is the last that was heard from that one.
	previousTurn uint64
	// highest is of the peer's highest incarnation.
	highest sighting
	// echoBoot and echo identify the last heartbeat received, from whichever incarnation.
	echoBoot uint64
	echo     int64

	echoes  echoes
	votesIn []*Voters
	pace    pace

	given, held promise
	holds       bool

	heard     time.Duration
	needed    time.Duration // when either side last wanted the other
	usedUntil int64         // replicas set it atomically
}

type promise struct {
	// epoch is 0 for no promise. It grows within one incarnation of the giver, and changes at every lapse.
	epoch uint64
	sent  int64         // when the asker sent the heartbeat that last renewed it
	until time.Duration // on this node's clock
	bound int64
}

// Is reports whether boot is the incarnation of the peer that this node has adopted.
func (p *Peer) Is(boot uint64) bool { return boot == p.boot }

// Given returns the epoch of this node's promise to the peer, or 0.
func (p *Peer) Given() uint64 { return p.given.epoch }

// Holds reports whether the peer's promise to this node is in force.
func (p *Peer) Holds() bool { return p.holds }

// Backs returns the bound of the peer's promise if it is in force and unbroken since epoch, or else 0.
func (p *Peer) Backs(epoch uint64) int64 {
	if p.holds && p.held.epoch == epoch {
		return p.held.bound
	}
	return 0
}

// Silent reports whether the peer has not been heard for as long as a promise lasts.
func (p *Peer) Silent(now time.Duration) bool { return now-p.heard >= Duration }

// The quickest round trip rises by quickestAges with each heartbeat, so that a path which has grown does not pass for a queue for ever.
const quickestAges, longestQueue = 100 * time.Microsecond, 2 * time.Second

// timeRoundTrip takes a heartbeat, before it counts as heard.
func (p *Peer) timeRoundTrip(h *pb.Heartbeat, now time.Duration) {
	if returned := time.Duration(h.Pace.GetReturned()); returned != 0 {
		took := max(now-returned, 1) // the two clocks' rates differ
		p.Quickest = min(cmp.Or(p.Quickest, took)+quickestAges, took)
		p.Queue = min(took-p.Quickest, longestQueue)
	} else if p.Quickest != 0 && p.Silent(now) { // nothing is known yet of the network that has come back
		p.Queue = Duration
	}
}

// Use keeps heartbeats going for a while to a peer that this node must talk to, though it may share no range.
func (p *Peer) Use(now time.Duration) { atomic.StoreInt64(&p.usedUntil, int64(now+linger)) }
