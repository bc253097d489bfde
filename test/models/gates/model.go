// Package gates is a model of a rewind that is armed in the ranges' logs and fenced in the nodes' memory.
// Ebb does not do that yet: journal/gates.md has the design, and says why.
//
// Two nodes lead two ranges, of which the first may split. Raft is taken for granted: a range has one leader that can log
// and confirm, and may have a deposed one that has not noticed. A new leader's clock is past all that the range has stamped or closed.
//
//  1. Each range logs that it is armed. The job's record then moves from arming to gating.
//  2. Each node closes its gate, one loop after another. It answers for a range that it leads once that has no write in flight.
//  3. With an answer for every key, and a round with the timekeepers, the coordinator commits the record at a later timestamp.
//  4. Nodes learn the outcome. A range logs it before it serves anything else.
//
// The coordinator may die, the timekeepers may be lost, and a node may restart and forget its gate. Anyone may abort a record
// that has not committed, which stands for every timeout. Machines are not reverted here, and there is one attempt.
package gates

import "fmt"

// Model is the design, unless one of the mistakes is set.
type Model struct {
	// Calls bounds the reads and writes, and Faults the failovers, restarts and splits.
	Calls, Faults uint8

	// NewLeadersServe lets the new leader of an armed range serve without asking for the record.
	NewLeadersServe bool
	// NodesRemember lets it serve if its node has seen the record while that was arming.
	NodesRemember bool
	// HalfIsUnarmed leaves the new half of a split without the arming.
	HalfIsUnarmed bool
	// NoEcho lets a deposed leader answer for a range.
	NoEcho bool
	// NoDrain answers for a range that has a write in flight.
	NoDrain bool
	// OneLoop answers as soon as one of the node's loops has seen the gate.
	OneLoop bool
	// ClosesPastGate lets an armed range's closed timestamp follow its node's clock, as an idle range's does.
	ClosesPastGate bool
	// ReopensByTimer lets a node open an overdue gate without aborting the record.
	ReopensByTimer bool
	// MarkerComesLater lets a range serve once its node knows the outcome, before it has logged that.
	MarkerComesLater bool
	// NoRound commits without a round with the timekeepers.
	NoRound bool
	// BlindCommit commits a record that has been aborted.
	BlindCommit bool
	// OnlyCoordinatorAborts keeps nodes from aborting the record.
	OnlyCoordinatorAborts bool
}

// The phases of the record. A range's log is at unarmed, armed, or one of the last two.
const (
	arming = iota
	gating
	committed
	aborted

	unarmed, armed = arming, gating
)

// How many of a node's two loops have seen its gate.
const (
	open = iota
	closing
	closed
)

type node struct {
	clock, gate uint8
	// outcome is committed or aborted, once the node knows. sawArming is only for a mistake.
	outcome   uint8
	sawArming bool
}

// The keys are in three parts. The first range has the first two until it splits.
const (
	left = iota
	right
	other
	parts
)

type keyRange struct {
	exists bool
	// leader is a node. deposed is one more than another that takes itself to be the leader, or 0.
	leader, deposed uint8
	log             uint8
	// cleared says that this leadership began before gating did, so that no other can have answered for the range.
	cleared bool
	// inFlight is the timestamp of a write that is being replicated, or 0.
	inFlight uint8
	// These are the highest timestamps written, and read or closed, without the rewind's marker.
	written, read uint8
}

// State is the whole world.
type State struct {
	calls, faults uint8
	// phase and commit are the record.
	phase, commit uint8
	// clock is the coordinator's. answered has a bit for each part, and planned has the last write that the answer showed.
	clock, answered uint8
	planned         [parts]uint8
	dead, heard     bool
	keepersLost     bool

	nodes  [2]node
	ranges [parts]keyRange
}

// acknowledged is the timestamp of a write elsewhere, which the timekeepers covered before the rewind began.
const acknowledged = 2

// Initial returns a cluster whose clocks are behind that write.
func (Model) Initial() State {
	return State{ranges: [parts]keyRange{left: {exists: true}, other: {exists: true, leader: 1}}}
}

// Wrong judges a state by the promises of a rewind, and by whether the cluster could go on from it.
func (m Model) Wrong(s *State) string {
	for part := range s.planned {
		r := &s.ranges[s.rangeOf(part)]
		switch {
		case s.phase != committed && r.log == committed, s.phase == committed && r.log == aborted:
			return "a range has the wrong outcome"
		case s.phase != committed:
		case s.commit <= acknowledged:
			return "the rewind is stamped below a write that was acknowledged before it"
		case r.read >= s.commit:
			return "a range was read at the rewind's timestamp, without the rewind"
		case max(r.written, r.inFlight) != s.planned[part]:
			return "a write came between the plan and the marker"
		}
	}
	if !m.recovers(*s) {
		return "a range would never serve again"
	}
	return ""
}

// recovers reports whether the nodes and the record are enough to make every range serve, with no help from a dead coordinator or from the timekeepers.
func (m Model) recovers(s State) bool {
	for changed := true; changed; {
		changed = false
		m.settle(&s, func(_ Step, next *State) {
			if !changed && *next != s {
				s, changed = *next, true
			}
		})
	}
	for i, r := range s.ranges {
		if r.exists && !m.serves(&s, i) {
			return false
		}
	}
	return true
}

func (s *State) rangeOf(part int) int {
	if s.ranges[part].exists {
		return part
	}
	return left
}

// serves reports whether a range's leader may take a request. Each range is on the second of its node's loops.
func (m Model) serves(s *State, i int) bool {
	r := &s.ranges[i]
	n := &s.nodes[r.leader]
	if r.log != armed || m.MarkerComesLater && n.outcome != 0 {
		return true
	}
	return n.gate != closed && (r.cleared || m.NewLeadersServe || m.NodesRemember && n.sawArming)
}

// Step is something that happens to a range or a node, which it numbers.
type Step struct {
	what       string
	which, how int
}

// Describe tells a step.
func (Model) Describe(st Step) string { return fmt.Sprintf("%s %d %d", st.what, st.which, st.how) }
