package lease

import (
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// A promise runs out by the asker's own clock, which stands still while a hypervisor pauses its
// machine. So a promise alone does not show that it is still being kept. An echo does, without any
// clock: every packet names its sender's turn, the latest turn that the sender has heard from the
// addressee, and the epoch of its promise.
//
//	leader    request arrives, turn 7 ──▶ ping ──┐          ┌──▶ the promise held after the request arrived
//	follower                                     └─▶ echo 7, same epoch
//
// Any packet will do for either half. A ping only asks the peer not to wait until it has something to say.

// leastPatience is added to the time that an echo is expected to take, for the scheduling of two processes.
const leastPatience = 2 * time.Millisecond

// echoes is one pair's record of who has heard what.
type echoes struct {
	// heard is the peer's latest turn. turn and epoch are what its packet of that turn said.
	heard, turn, epoch uint64
	// pinged is the latest turn in which the peer was pinged.
	pinged uint64
	// timed is the turn of an unanswered ping, sent at timedAt, or 0.
	timed     uint64
	timedAt   time.Duration
	roundTrip time.Duration
	// marked is the turn of a packet that has yet to be echoed, or 0, and markedClock the clock as it left.
	marked                 uint64
	markedClock, witnessed int64
}

// Turn returns the number of the present turn. Whatever arrived before the last Advance did so before
// any packet with that number was sent.
func (t *Table) Turn() uint64 { return t.turn }

// Stamp completes a packet that is about to leave for a peer.
func (t *Table) Stamp(p *Peer, packet *pb.Packet) {
	packet.Turn, packet.Sent, packet.Clock = t.turn, int64(t.now), t.clock.Now()
	packet.EchoBoot, packet.Echo, packet.Epoch = p.boot, p.echoes.heard, p.given.epoch
	packet.Ping = p.echoes.pinged == t.turn
	if e := &p.echoes; e.marked == 0 {
		e.marked, e.markedClock = t.turn, packet.Clock
	}
}

// Hear takes the echo from a packet of the peer's newest incarnation.
func (t *Table) Hear(p *Peer, packet *pb.Packet) {
	e := &p.echoes
	if packet.Turn < e.heard {
		return
	}
	if e.heard = packet.Turn; packet.EchoBoot != t.boot {
		return
	}
	e.turn, e.epoch = packet.Echo, packet.Epoch
	t.countEcho(p)
	if e.marked != 0 && e.turn >= e.marked {
		e.marked, e.witnessed = 0, e.markedClock
	}
	if e.timed != 0 && e.turn >= e.timed {
		took := min(t.now-e.timedAt, Duration)
		if e.timed = 0; e.roundTrip == 0 {
			e.roundTrip = took
		}
		e.roundTrip += (took - e.roundTrip) / 4
	}
}

// Ping makes this turn's packet to a peer ask for an echo.
func (t *Table) Ping(p *Peer) {
	e := &p.echoes
	if e.pinged = t.turn; e.timed == 0 {
		e.timed, e.timedAt = t.turn, t.now
	}
}

// Echoed returns the latest turn after which the peer's promise is known to have been unbroken since epoch, or 0.
func (p *Peer) Echoed(epoch uint64) uint64 {
	if epoch != 0 && p.echoes.epoch == epoch {
		return p.echoes.turn
	}
	return 0
}

// LastEchoed is Echoed, whatever the peer has promised.
func (p *Peer) LastEchoed() uint64 { return p.echoes.turn }

// Witnessed returns a timestamp that this node's clock had reached before the peer last echoed it. Had the
// node been reverted by then, the echo would have shown it.
func (p *Peer) Witnessed() int64 { return p.echoes.witnessed }

// Pinged returns the latest turn in which the peer was pinged.
func (p *Peer) Pinged() uint64 { return p.echoes.pinged }

// EchoTime returns how long the peer is likely to take over a ping, and whether it is late with one.
func (p *Peer) EchoTime(now time.Duration) (likely time.Duration, late bool) {
	e := &p.echoes
	if waited := now - e.timedAt; e.timed != 0 && waited > 2*e.roundTrip+leastPatience {
		return waited, true
	}
	return e.roundTrip, false
}
