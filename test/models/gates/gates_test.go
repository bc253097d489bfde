package gates

import (
	"testing"

	"github.com/ebbkv/ebb/test/models/search"
)

// quick is the smallest world in which every mistake below shows.
var quick = Model{Calls: 1, Faults: 1}

func TestAGatedRewindIsWhole(t *testing.T) {
	search.Holds(t, quick)
}

func TestEachMistakeBreaksAPromise(t *testing.T) {
	for name, plant := range map[string]func(*Model){
		"a new leader that does not ask":           func(m *Model) { m.NewLeadersServe = true },
		"a node that remembers the record":         func(m *Model) { m.NodesRemember = true },
		"a half that is not armed":                 func(m *Model) { m.HalfIsUnarmed = true },
		"an answer without an echo":                func(m *Model) { m.NoEcho = true },
		"an answer with a write in flight":         func(m *Model) { m.NoDrain = true },
		"an answer before every loop has seen":     func(m *Model) { m.OneLoop = true },
		"a closed timestamp that passes the gate":  func(m *Model) { m.ClosesPastGate = true },
		"a gate that opens by itself":              func(m *Model) { m.ReopensByTimer = true },
		"a request before the marker":              func(m *Model) { m.MarkerComesLater = true },
		"no round with the timekeepers":            func(m *Model) { m.NoRound = true },
		"a commit that is not conditional":         func(m *Model) { m.BlindCommit = true },
		"a gate that only the coordinator can end": func(m *Model) { m.OnlyCoordinatorAborts = true },
	} {
		t.Run(name, func(t *testing.T) {
			m := quick
			plant(&m)
			search.Fails(t, m)
		})
	}
}
