package lease

import (
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// Two incarnations of a node can run at once, if its disk is cloned. So incarnations are ordered by their ids, as ballots are in
// Paxos. A node that has heard of one incarnation of a peer takes nothing from a lower one, and keeps that on its disk.
// An incarnation is admitted to a range only once every other voter has it on disk (package consensus), so from then on
// no lower incarnation finds anyone there to make a majority with, for a vote, an entry or an echo.
//
// Safety needs no more. For the rest, a heartbeat tells an incarnation that it is outranked:
//
//	no neighbour has adopted it yet    it has started from an old disk, and begins a higher incarnation at once
//	the higher incarnation has gone silent    it begins a higher incarnation, and rejoins as an old disk
//	the higher incarnation goes on running    it is superseded, and must stop

const (
	// rivalSilence is how long an outranked incarnation waits for word that the higher one is running.
	rivalSilence = time.Second
	// rivalRun is how long that word must keep coming. Packets of an incarnation that has ended may still be on their way.
	rivalRun = 3 * time.Second
)

// NextIncarnation returns an id above last. Two copies of a disk draw the same one once in four billion times.
func NextIncarnation(last, random uint64) uint64 { return last + 1 + uint64(uint32(random^random>>32)) }

// Incarnation names one incarnation of a node.
type Incarnation struct {
	Node uint32
	ID   uint64
}

// succession is what a node knows of the order of incarnations.
type succession struct {
	// highest has the highest incarnation heard of for each peer, and recorded the highest that is on disk.
	highest, recorded map[uint32]uint64
	// unrecorded have yet to be written.
	unrecorded []Incarnation
	standing
}

// standing is that of this node's present incarnation.
type standing struct {
	// adopted says that some neighbour has adopted it.
	adopted bool
	// rival is a higher incarnation of this node, or 0. It was first heard of at since, and last said to be running at running.
	rival          uint64
	since, running time.Duration
}

// HearOf makes this node refuse a peer's incarnations below one.
func (t *Table) HearOf(l Incarnation) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if s := &t.incarnations; l.ID > s.highest[l.Node] {
		s.highest[l.Node], s.unrecorded = l.ID, append(s.unrecorded, l)
	}
}

// Highest returns the highest incarnation of a peer that this node has heard of, or 0.
func (t *Table) Highest(node uint32) uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.incarnations.highest[node]
}

// Unrecorded returns the incarnations that must be written to disk, each only once.
func (t *Table) Unrecorded() (incarnations []Incarnation) {
	incarnations, t.incarnations.unrecorded = t.incarnations.unrecorded, nil
	return incarnations
}

// SetRecorded says that an incarnation is on disk.
func (t *Table) SetRecorded(l Incarnation) {
	s := &t.incarnations
	s.highest[l.Node], s.recorded[l.Node] = max(s.highest[l.Node], l.ID), max(s.recorded[l.Node], l.ID)
}

// Recorded reports whether this node would refuse the incarnations below one even after a crash.
func (t *Table) Recorded(l Incarnation) bool { return t.incarnations.recorded[l.Node] >= l.ID }

// Heeds reports whether a packet from an incarnation of a peer may be acted on.
func (t *Table) Heeds(p *Peer, boot uint64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return boot == p.boot && boot >= t.incarnations.highest[p.Node] && t.incarnations.rival == 0
}

// HearOfOwn takes word of an incarnation of this node. If it is a higher one, this incarnation heeds nobody from then on.
func (t *Table) HearOfOwn(incarnation uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if s := &t.incarnations; incarnation > max(t.boot, s.rival) {
		s.rival, s.since, s.running = incarnation, t.now, t.now
	}
}

// Rival returns a higher incarnation of this node, or 0.
func (t *Table) Rival() uint64 { return t.incarnations.rival }

// Superseded reports whether a higher incarnation of this node is running.
func (t *Table) Superseded() bool { return t.incarnations.running-t.incarnations.since >= rivalRun }

// MayOutrank reports whether this node should begin an incarnation above its rival.
func (t *Table) MayOutrank() bool {
	s := &t.incarnations
	return s.rival != 0 && (!s.adopted || t.now-s.running >= rivalSilence)
}

// rank takes what a heartbeat says of the two nodes' incarnations, and reports whether both are the highest known.
func (t *Table) rank(p *Peer, boot uint64, h *pb.Heartbeat) (bothHighest bool) {
	s := &t.incarnations
	s.adopted = s.adopted || h.Highest == t.boot
	if t.HearOfOwn(h.Highest); h.Highest > t.boot && h.HighestRuns {
		s.running = t.now
	}
	// An incarnation that nobody can reach, such as a copy at another address, must not displace one that serves.
	if h.EchoBoot == t.boot || h.Adopted {
		t.HearOf(Incarnation{p.Node, boot})
	}
	if boot == s.highest[p.Node] {
		p.highest.hear(boot, time.Duration(h.Sent), t.now)
	}
	return boot >= s.highest[p.Node] && s.rival == 0
}

// sighting is when an incarnation of a peer was last seen to run.
type sighting struct {
	incarnation uint64
	ran, heard  time.Duration
	// offset is the least difference so far between a heartbeat's arrival and its sending, each by its own node's clock.
	// It may grow by a tenth of the time that passes, since the two clocks drift apart.
	offset time.Duration
}

// hear passes over a heartbeat that took much longer than the quickest, since a network can hold those of a dead incarnation for seconds.
func (s *sighting) hear(incarnation uint64, sent, now time.Duration) {
	if incarnation != s.incarnation {
		*s = sighting{incarnation: incarnation, heard: now, offset: now - sent}
	}
	s.offset, s.heard = min(s.offset+(now-s.heard)/10, now-sent), now
	if now-sent-s.offset < rivalSilence {
		s.ran = now
	}
}

// tellRank completes a heartbeat.
func (t *Table) tellRank(p *Peer, h *pb.Heartbeat) {
	h.Adopted, h.Highest = t.incarnations.adopted, t.incarnations.highest[p.Node]
	h.HighestRuns = p.highest.ran != 0 && t.now-p.highest.ran < Duration
}
