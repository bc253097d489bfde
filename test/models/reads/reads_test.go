package reads

import (
	"testing"

	"github.com/ebbkv/ebb/test/models/search"
)

// quick is the smallest world in which every mistake below shows.
var quick = Model{Ticks: 2, Calls: 1, Pauses: true}

func TestEchoGivesRightAnswersWhileClocksStandStill(t *testing.T) {
	search.Holds(t, quick)
}

func TestLeaseAloneIsEnoughOnlyWhileClocksRun(t *testing.T) {
	search.Holds(t, Model{Ticks: 3, Calls: 1, Unconfirmed: Get})
}

func TestEachMistakeGivesAWrongAnswer(t *testing.T) {
	for name, plant := range map[string]func(*Model){
		"a get on the lease alone":              func(m *Model) { m.Unconfirmed = Get },
		"the time on the lease alone":           func(m *Model) { m.Unconfirmed = Now },
		"a failed condition on the lease alone": func(m *Model) { m.Unconfirmed = Conditional },
		"any packet for an echo":                func(m *Model) { m.AnyEcho = true },
		"an echo under any epoch":               func(m *Model) { m.AnyEpoch = true },
		"no echo for a retry":                   func(m *Model) { m.RetriesUnconfirmed = true },
		"one try for two calls":                 func(m *Model) { m.SharedTries, m.Calls, m.Pauses = true, 2, false },
		"the answer to a try since repeated":    func(m *Model) { m.LateAnswers = true },
		"a lapse that leaves the clock":         func(m *Model) { m.NoBound, m.Ticks = true, 4 },
		"a revert that nobody notices":          func(m *Model) { m.Revert = true },
	} {
		t.Run(name, func(t *testing.T) {
			m := quick
			plant(&m)
			search.Fails(t, m)
		})
	}
}
