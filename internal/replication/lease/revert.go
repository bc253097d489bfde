package lease

import (
	"fmt"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// A machine that is reverted to a snapshot with its memory has an old disk, and its process never restarts
// to suspect it. Its neighbours' packets give it away in two ways. One of them may have heard a later turn
// than the node has reached. And the node's monotonic clock has gone back with the rest, so that a
// neighbour's is further on than it could be. A long pause of the machine looks just the same.
//
// Until such a packet arrives, a reverted leader may append other entries in the places that it has
// already filled. To its followers those packets look late, so they pass over the appends in late packets.

const (
	// leap is the least loss of time that counts. Shorter pauses, as for a live migration, cost nothing.
	leap = Duration
	// driftShare allows for monotonic clocks whose rates differ by 5%.
	driftShare = 16
)

// reading pairs a time on this node's monotonic clock with one on a peer's. The zero value is none.
type reading struct{ own, peer time.Duration }

// pace is what a node knows of the monotonic clock of a peer's incarnation.
type pace struct {
	// The peer's clock was at most upper.peer at upper.own, and at least lower.peer at lower.own.
	upper, lower reading
	// lateSince is the turn in which the peer's packets began to be late, or 0.
	lateSince uint64
}

func (r reading) atMost(now time.Duration) time.Duration {
	return r.peer + (now - r.own) + (now-r.own)/driftShare
}

func (r reading) atLeast(now time.Duration) time.Duration {
	return r.peer + (now - r.own) - (now-r.own)/driftShare
}

// LostTime returns how much this node's monotonic clock has lost if it ran for own while another's ran for other, or 0 if that is too little to count.
func LostTime(own, other time.Duration) time.Duration {
	if lost := other - (reading{}).atMost(own); lost > leap {
		return lost
	}
	return 0
}

// Reverted returns the evidence in a packet that this node has gone back in time, or "". If there is any,
// the node must begin a new incarnation before it acts on the packet.
func (t *Table) Reverted(p *Peer, packet *pb.Packet) (evidence string) {
	if packet.EchoBoot == t.boot && packet.Echo > t.turn {
		return fmt.Sprintf("node %d has heard later messages from this process than it remembers sending", p.Node)
	}
	if upper := p.pace.upper; packet.Boot == p.boot && upper != (reading{}) {
		if lost := LostTime(t.now-upper.own, time.Duration(packet.Sent)-upper.peer); lost > 0 {
			return fmt.Sprintf("the monotonic clock has lost %v against that of node %d", lost.Round(time.Millisecond), p.Node)
		}
	}
	return ""
}

// bound takes a heartbeat of the peer's newest incarnation, which was sent after the one that it echoes.
func (c *pace) bound(h *pb.Heartbeat, now time.Duration) {
	r := reading{own: time.Duration(h.Echo), peer: time.Duration(h.Sent)}
	if c.upper == (reading{}) || r.atMost(now) < c.upper.atMost(now) {
		c.upper = r
	}
}

// Late reports whether a packet of the peer's newest incarnation is so much later than the others that its sender
// may have been reverted. One that has heard from this node since then is not: it would have noticed.
func (t *Table) Late(p *Peer, packet *pb.Packet) bool {
	c, sent := &p.pace, time.Duration(packet.Sent)
	cleared := c.lateSince != 0 && packet.EchoBoot == t.boot && packet.Echo >= c.lateSince
	switch expected := c.lower.atLeast(t.now); {
	case c.lower == (reading{}) || sent >= expected || cleared:
		c.lower, c.lateSince = reading{own: t.now, peer: sent}, 0
	case expected-sent > leap:
		if c.lateSince == 0 {
			c.lateSince = t.turn
		}
		return true
	}
	return false
}

// A node that restarts cleanly has only its holders' word that its disk and theirs are the latest, and its own monotonic clock
// may have begun again. So it carries their clocks across the stop by its wall clock. A holder whose clock has lost time may have been
// reverted meanwhile, and one that has gained shows that this node was before it stopped. A step of the wall clock looks just the same.

// restartLeap is leap for a wall clock, which a reboot can move by a second.
const restartLeap = 2 * time.Second

// PeerClock returns what is known of a peer's monotonic clock now, or nil.
func (t *Table) PeerClock(p *Peer) *pb.PeerClock {
	c := &p.pace
	if c.lower == (reading{}) || c.upper == (reading{}) {
		return nil
	}
	return &pb.PeerClock{Node: p.Node, Incarnation: p.boot, AtLeast: int64(c.lower.atLeast(t.now)), AtMost: int64(c.upper.atMost(t.now))}
}

// RevertedAcrossStop is Reverted for the peer's clock as it was at the last stop, which was so long before this incarnation began.
// The packet must echo this incarnation, so that it cannot have been sent any earlier. monotonic says that the machine
// ran on meanwhile, so that its monotonic clock timed the stop.
func (t *Table) RevertedAcrossStop(then *pb.PeerClock, stopped time.Duration, monotonic bool, packet *pb.Packet) (evidence string) {
	sent, clock, most := time.Duration(packet.Sent), "the wall clock", restartLeap
	if monotonic {
		clock, most = "this machine's clock", leap
	}
	lost := reading{peer: time.Duration(then.AtLeast)}.atLeast(stopped) - sent
	gained := sent - reading{peer: time.Duration(then.AtMost)}.atMost(stopped+t.Uptime())
	if off := max(lost, gained); packet.Boot == then.Incarnation && off > most {
		return fmt.Sprintf("across the restart, %s and the monotonic clock of node %d have come %v apart", clock, then.Node, off.Round(time.Millisecond))
	}
	return ""
}
