package rounds

import (
	"testing"

	"github.com/ebbkv/ebb/test/models/search"
)

// never is a deadline far beyond what any repair that converges needs.
const never = 50 * size

// proposed has every rule, and a writer that may be three times as fast as the reading.
var proposed = Pace{Rates: []uint32{1, 3, 4, 12, 24}, Chains: size, Calm: size / 2, Deadline: 4 * size, Resumes: true, Share: 4, Fits: true, Keeps: true}

func TestTodayARepairCommitsOnlyBesideASlowWriter(t *testing.T) {
	search.Holds(t, Pace{Rates: []uint32{1, 2, 3, 4}, Deadline: 3 * size})
	for name, m := range map[string]Pace{
		"a writer outpaces the reading": {Rates: []uint32{12}, Deadline: never},
		"busy keys have long chains":    {Rates: []uint32{1}, Chains: size, Deadline: never},
		"setbacks keep coming":          {Rates: []uint32{1}, Calm: size / 2, Deadline: never},
	} {
		t.Run(name, func(t *testing.T) { search.Fails(t, m) })
	}
}

func TestTheProposedRulesCommitBesideAWriterThatNeverStops(t *testing.T) {
	search.Holds(t, proposed)
}

func TestLearningTheSpeedCommitsButTakesLonger(t *testing.T) {
	m := proposed
	m.Learns = true
	search.Fails(t, m)
	m.Deadline = never / 2
	search.Holds(t, m)
}

func TestSlowingWritersLateCommitsButTakesLonger(t *testing.T) {
	m := proposed
	m.Late = true
	search.Fails(t, m)
	m.Deadline = never
	search.Holds(t, m)
}

func TestEachProposedRuleIsNeeded(t *testing.T) {
	for name, change := range map[string]func(*Pace){
		"a round reads whole chains":           func(m *Pace) { m.Resumes = false },
		"writers are not slowed":               func(m *Pace) { m.Share = 0 },
		"writers keep three quarters":          func(m *Pace) { m.Share = 6 },
		"a setback costs the plan":             func(m *Pace) { m.Keeps = false },
		"an unslowed round is guessed at":      func(m *Pace) { m.Late, m.Guesses = true, true },
		"writers go free when a round shrinks": func(m *Pace) { m.Late, m.Relents = true, true },
	} {
		m := proposed
		m.Deadline = never
		change(&m)
		t.Run(name, func(t *testing.T) { search.Fails(t, m) })
	}
}
