package lease

import (
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// Two lives of a node can run at once, if its disk is cloned. So lives are ordered by their ids, as ballots are in
// Paxos. A node that has heard of one life of a peer takes nothing from a lower one, and keeps that on its disk.
// A life is admitted to a range only once every other voter has it on disk (package consensus), so from then on
// no lower life finds anyone there to make a majority with, for a vote, an entry or an echo.
//
// Safety needs no more. For the rest, a heartbeat tells a life that it is outranked:
//
//	no neighbour has adopted it yet    it has started from an old disk, and begins a higher life at once
//	the higher life has gone silent    it begins a higher life, and rejoins as an old disk
//	the higher life goes on running    it is superseded, and must stop

const (
	// rivalSilence is how long an outranked life waits for word that the higher one is running.
	rivalSilence = time.Second
	// rivalRun is how long that word must keep coming. Packets of a life that has ended may still be on their way.
	rivalRun = 3 * time.Second
)

// NextLife returns an id above last. Two copies of a disk draw the same one once in four billion times.
func NextLife(last, random uint64) uint64 { return last + 1 + uint64(uint32(random^random>>32)) }

// Life names one life of a node.
type Life struct {
	Node uint32
	ID   uint64
}

// succession is what a node knows of the order of lives.
type succession struct {
	// highest has the highest life heard of for each peer, and recorded the highest that is on disk.
	highest, recorded map[uint32]uint64
	// unrecorded have yet to be written.
	unrecorded []Life
	standing
}

// standing is that of this node's present life.
type standing struct {
	// adopted says that some neighbour has adopted it.
	adopted bool
	// rival is a higher life of this node, or 0. It was first heard of at since, and last said to be running at running.
	rival          uint64
	since, running time.Duration
}

// HearOf makes this node refuse a peer's lives below one.
func (t *Table) HearOf(l Life) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if s := &t.lives; l.ID > s.highest[l.Node] {
		s.highest[l.Node], s.unrecorded = l.ID, append(s.unrecorded, l)
	}
}

// Highest returns the highest life of a peer that this node has heard of, or 0.
func (t *Table) Highest(node uint32) uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.lives.highest[node]
}

// Unrecorded returns the lives that must be written to disk, each only once.
func (t *Table) Unrecorded() (lives []Life) {
	lives, t.lives.unrecorded = t.lives.unrecorded, nil
	return lives
}

// SetRecorded says that a life is on disk.
func (t *Table) SetRecorded(l Life) {
	s := &t.lives
	s.highest[l.Node], s.recorded[l.Node] = max(s.highest[l.Node], l.ID), max(s.recorded[l.Node], l.ID)
}

// Recorded reports whether this node would refuse the lives below one even after a crash.
func (t *Table) Recorded(l Life) bool { return t.lives.recorded[l.Node] >= l.ID }

// Heeds reports whether a packet from a life of a peer may be acted on.
func (t *Table) Heeds(p *Peer, boot uint64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return boot == p.boot && boot >= t.lives.highest[p.Node] && t.lives.rival == 0
}

// HearOfOwn takes word of a life of this node. If it is a higher one, this life heeds nobody from then on.
func (t *Table) HearOfOwn(life uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if s := &t.lives; life > max(t.boot, s.rival) {
		s.rival, s.since, s.running = life, t.now, t.now
	}
}

// Rival returns a higher life of this node, or 0.
func (t *Table) Rival() uint64 { return t.lives.rival }

// Superseded reports whether a higher life of this node is running.
func (t *Table) Superseded() bool { return t.lives.running-t.lives.since >= rivalRun }

// MayOutrank reports whether this node should begin a life above its rival.
func (t *Table) MayOutrank() bool {
	s := &t.lives
	return s.rival != 0 && (!s.adopted || t.now-s.running >= rivalSilence)
}

// rank takes what a heartbeat says of the two nodes' lives, and reports whether both are the highest known.
func (t *Table) rank(p *Peer, boot uint64, h *pb.Heartbeat) (bothHighest bool) {
	s := &t.lives
	s.adopted = s.adopted || h.Highest == t.boot
	if t.HearOfOwn(h.Highest); h.Highest > t.boot && h.HighestRuns {
		s.running = t.now
	}
	// A life that nobody can reach, such as a copy at another address, must not displace one that serves.
	if h.EchoBoot == t.boot || h.Adopted {
		t.HearOf(Life{p.Node, boot})
	}
	if boot == s.highest[p.Node] {
		p.highest.hear(boot, time.Duration(h.Sent), t.now)
	}
	return boot >= s.highest[p.Node] && s.rival == 0
}

// sighting is when a life of a peer was last seen to run.
type sighting struct {
	life       uint64
	ran, heard time.Duration
	// offset is the least difference so far between a heartbeat's arrival and its sending, each by its own node's clock.
	// It may grow by a tenth of the time that passes, since the two clocks drift apart.
	offset time.Duration
}

// hear passes over a heartbeat that took much longer than the quickest, since a network can hold those of a dead life for seconds.
func (s *sighting) hear(life uint64, sent, now time.Duration) {
	if life != s.life {
		*s = sighting{life: life, heard: now, offset: now - sent}
	}
	s.offset, s.heard = min(s.offset+(now-s.heard)/10, now-sent), now
	if now-sent-s.offset < rivalSilence {
		s.ran = now
	}
}

// tellRank completes a heartbeat.
func (t *Table) tellRank(p *Peer, h *pb.Heartbeat) {
	h.Adopted, h.Highest = t.lives.adopted, t.lives.highest[p.Node]
	h.HighestRuns = p.highest.ran != 0 && t.now-p.highest.ran < Duration
}
