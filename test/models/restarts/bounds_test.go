package restarts

import (
	"testing"

	"github.com/ebbkv/ebb/test/models/search"
)

// The nodes.
const (
	A = iota
	B
	C
	D
	E
)

func of(nodes ...uint8) (s set) {
	for _, n := range nodes {
		s |= bit(n)
	}
	return s
}

// Stories of members.
var (
	three       = []members{{in: of(A, B, C)}}
	five        = []members{{in: of(A, B, C, D, E)}}
	growToThree = []members{{in: of(A, B)}, three[0]}
	// leaveAndReturn takes C's vote away, and adds it again. It passes through two voters only to keep the search small.
	leaveAndReturn = []members{three[0], {in: of(A, B)}, {in: of(A, B, C), again: of(C)}}
)

// ships is the rule with no mistake planted.
var ships rule

// bounds returns a model of one range in which any node may crash, stop and go back to an old disk.
func bounds(chain []members, terms, entries, writes uint8) model {
	all := chain[0].in | chain[len(chain)-1].in
	return model{
		nodes: uint8(count(all)), chain: chain, faulty: all, restorable: all,
		terms: [2]uint8{terms}, entries: [2]uint8{entries}, writes: [2]uint8{writes},
	}
}

// splitting gives the bounds to the right half of a range. That range first passes through some memberships,
// of which the last must be the half's first, and then splits.
func (m model) splitting(before ...members) model {
	m.split, m.snapshots, m.before = true, true, before
	m.terms, m.entries, m.writes = [2]uint8{1, m.terms[0]}, [2]uint8{m.splitAt(), m.entries[0]}, [2]uint8{0, m.writes[0]}
	for _, c := range before {
		m.faulty, m.restorable = m.faulty|c.in, m.restorable|c.in
	}
	m.nodes = uint8(count(m.faulty))
	return m
}

func (m model) limit(faults uint8) model    { m.faults = faults; return m }
func (m model) only(n ...uint8) model       { m.faulty, m.restorable = of(n...), of(n...); return m }
func (m model) standing(n ...uint8) model   { m.standers = of(n...); return m }
func (m model) adding(n uint8) model        { m.added = of(n); return m }
func (m model) withUnsynced() model         { m.unsynced = true; return m }
func (m model) killing() model              { m.kills = true; return m }
func (m model) cloning() model              { m.clones = true; return m }
func (m model) old(disks int) model         { m.oldDisks = disks; return m }
func (m model) through(steps ...step) model { m.script = steps; return m }

func holds(t *testing.T, name string, m model, r rule) {
	m.rule = r
	t.Run(name, func(t *testing.T) { search.Holds(t, &m) })
}

func fails(t *testing.T, name string, m model, r rule) {
	m.rule = r
	t.Run(name, func(t *testing.T) { search.Fails(t, &m) })
}

// needs shows that the rule holds within some bounds, and that each of some mistakes goes wrong within the same.
func needs(t *testing.T, name string, m model, mistakes map[string]rule) {
	t.Run(name, func(t *testing.T) {
		holds(t, "as it ships", m, ships)
		for mistake, r := range mistakes {
			fails(t, mistake, m, r)
		}
	})
}
