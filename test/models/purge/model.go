// Package purge models how erased keys are taken out of one data file of a backup, as cluster/backup does it.
//
// The file is replaced under its own name, and no manifest changes. So a copy of the folder has one whole form of it or another,
// and is no actor here. renaming.go has the design that lost, in which it is one.
package purge

import (
	"cmp"
	"fmt"
)

// Model has two erasures, two nodes that may stall or crash at any step, a restore, and a store that may alter one write.
type Model struct {
	// Each plants a mistake.
	Unverified, DropsStagedEarly, LeavesStaged, SweepsAll, NoBarrier, TrustingReader bool
}

const erasures = 2

// form is a file's contents: 1 plus the number of erasures whose keys it lacks, or one of these.
type form uint8

const absent, original, altered form = 0, 1, 255

func (f form) sound() bool        { return f != absent && f != altered }
func (f form) lacks(n uint8) bool { return f == absent || f.sound() && uint8(f-original) >= n }

const (
	idle = iota
	stage
	verifyStaged
	replace
	verifyFile
	sweep
)

var stepNames = []string{"begins", "stages a copy", "verifies its copy", "replaces the file", "verifies the file", "removes the copies"}

type node struct {
	next uint8
	// round is how many erasures the nodes had purged when it began, and due how many it takes out.
	round, due uint8
	writes     form
}

// State is the cluster, the store and the restore.
type State struct {
	// Erasures are listed at the destination and due, then purged from the nodes, and then done.
	due, purged, done uint8
	file              form
	staged            [2]form
	nodes             [2]node
	hasAltered        bool
	// The restore leaves out the erasures that were listed when it began.
	restoring, misled bool
	leavesOut         uint8
}

// Initial serves search.Model.
func (Model) Initial() State { return State{file: original} }

// Describe serves search.Model.
func (Model) Describe(step string) string { return step }

// Wrong serves search.Model.
func (Model) Wrong(s *State) string {
	switch {
	case !s.file.sound() && !s.staged[0].sound() && !s.staged[1].sound():
		return "the data is lost"
	case s.misled:
		return "a restore lacks keys that it does not know to be erased"
	}
	for _, f := range []form{s.file, s.staged[0], s.staged[1]} {
		if f.sound() && !f.lacks(s.done) {
			return "a file has keys that are said to be purged"
		}
	}
	return ""
}

// Next serves search.Model.
func (m Model) Next(s *State, visit func(string, *State)) {
	step := func(possible bool, name string, change func(*State)) {
		if next := *s; possible {
			change(&next)
			visit(name, &next)
		}
	}
	behind := func(n node) bool { return n.next != idle && n.due < s.due && !m.NoBarrier }
	step(s.due < erasures, "an erasure comes due", func(s *State) { s.due++ })
	step(s.purged < s.due && !behind(s.nodes[0]) && !behind(s.nodes[1]), "the nodes confirm", func(s *State) { s.purged = s.due })
	step(!s.restoring, "a restore reads the list", func(s *State) { s.restoring, s.leavesOut = true, s.due })
	step(s.restoring && s.file.sound(), "the restore reads a block", func(s *State) { s.misled = m.TrustingReader && s.file.lacks(s.leavesOut+1) })
	for i, n := range s.nodes {
		name := fmt.Sprintf("node %d %s", i+1, stepNames[n.next])
		step(n.next != idle, fmt.Sprintf("node %d crashes", i+1), func(s *State) { s.nodes[i] = node{} })
		step(n.next != idle || s.done < s.purged, name, func(s *State) { m.advance(s, i, false) })
		step(!s.hasAltered && (n.next == stage || n.next == replace), name+", which the store alters", func(s *State) { m.advance(s, i, true) })
	}
}

func (m Model) advance(s *State, i int, alters bool) {
	n := &s.nodes[i]
	write := func(to *form, f form) {
		if *to = f; alters {
			*to, s.hasAltered = altered, true
		}
	}
	switch n.next++; n.next - 1 {
	case idle:
		if !s.file.sound() { // a crash has followed an altered write
			s.file = max(s.staged[0]%altered, s.staged[1]%altered)
		}
		if *n = (node{stage, s.purged, s.due, original + form(s.due)}); s.file.lacks(n.due) {
			n.next = sweep
		}
	case stage:
		write(&s.staged[i], n.writes)
	case verifyStaged:
		if !s.staged[i].sound() && !m.Unverified {
			*n = node{}
		}
	case replace:
		if write(&s.file, cmp.Or(s.staged[i], n.writes)); m.DropsStagedEarly {
			s.staged[i] = absent
		}
	case verifyFile:
		if !s.file.sound() {
			*n = node{}
		}
	case sweep:
		if s.staged[i] = absent; m.SweepsAll || !m.LeavesStaged && !s.staged[1-i].lacks(n.round) { // the barrier shows that nobody needs that one
			s.staged[1-i] = absent
		}
		s.done, *n = max(s.done, n.round), node{}
	}
}
