// Package closedts carries closed timestamps from leaders to followers outside the log, at no cost
// for an idle range.
//
// With each heartbeat a node sends one timestamp that covers a set of ranges: those it leads that
// have nothing in flight. Only changes to the set are sent. A follower may use the timestamp once
// it has applied the index with which its range entered the set. A follower that misses a message
// cannot know which ranges left, so it empties the set and asks for all of it again.
package closedts

import "github.com/ebbkv/ebb/internal/base/pb"

// Sender is a leader's side of the stream to one neighbour.
type Sender struct {
	sequence uint64
	synced   bool
	changes  []*pb.ClosedRange
}

// NewSender returns a stream whose numbers start at first, which must be above those of any
// earlier stream from this process to the same neighbour.
func NewSender(first uint64) *Sender { return &Sender{sequence: first} }

// Change queues news of one range.
func (s *Sender) Change(c *pb.ClosedRange) { s.changes = append(s.changes, c) }

// Resend makes the next message a full one.
func (s *Sender) Resend() { s.synced = false }

// Next closes at for the set. Every range that has stamped, or lost its lease, since it entered
// the set must have been passed to Change. idle lists the whole set, should that be needed.
func (s *Sender) Next(at int64, idle func() []*pb.ClosedRange) *pb.ClosedSet {
	s.sequence++
	m := &pb.ClosedSet{Sequence: s.sequence, Full: !s.synced, At: at, Changes: s.changes}
	if m.Full {
		m.Changes = idle()
	}
	s.synced, s.changes = true, nil
	return m
}

// Set is a follower's side of the stream from one incarnation of one neighbour.
type Set struct {
	sequence uint64
	synced   bool
	// generation grows whenever the set is emptied.
	generation uint64
	at         int64
}

// Synced reports whether the set is whole. If not, the sender must be asked to resend.
func (s *Set) Synced() bool { return s.synced }

// Reset empties the set for a new incarnation of the neighbour.
func (s *Set) Reset() { *s = Set{generation: s.generation + 1} }

// Receive takes a message, passing its changes to change, which must call Tracker.Update.
func (s *Set) Receive(m *pb.ClosedSet, change func(*pb.ClosedRange)) {
	if m.Sequence <= s.sequence {
		return
	}
	if m.Full || m.Sequence != s.sequence+1 {
		s.generation++
		s.synced = m.Full
	}
	s.sequence = m.Sequence
	if !s.synced {
		return
	}
	for _, c := range m.Changes {
		change(c)
	}
	s.at = m.At
}

// Tracker is what one follower knows to be closed.
type Tracker struct {
	at int64
	// Once index is applied, next is closed, and so is the time of set while it is of this generation.
	index, term uint64
	next        int64
	set         *Set
	generation  uint64
}

// Update takes news of the range from a set's stream.
func (t *Tracker) Update(set *Set, c *pb.ClosedRange, applied uint64) {
	// An earlier leader's news is true but stale. It matters only if it ends that leader's own cover.
	if c.Term < t.term && set != t.set {
		return
	}
	t.At(applied)
	t.index, t.term, t.next, t.set = c.Index, c.Term, c.At, nil
	if c.Idle {
		t.set, t.generation = set, set.generation
	}
}

// Covered reports whether the range is in a leader's set, so that its time advances unattended.
func (t *Tracker) Covered() bool { return t.set != nil && t.set.generation == t.generation }

// CoveredIn reports whether the set that covers the range is that of a term's leader. An earlier
// leader that has died never takes the range out of its own.
func (t *Tracker) CoveredIn(term uint64) bool { return t.term == term && t.Covered() }

// At returns a timestamp at or below which no entry after applied is stamped.
func (t *Tracker) At(applied uint64) int64 {
	if applied >= t.index {
		t.at = max(t.at, t.next)
		if t.Covered() {
			t.at = max(t.at, t.set.at)
		}
	}
	return t.at
}
