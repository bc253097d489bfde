//go:build long

package reads

import (
	"testing"

	"github.com/ebbkv/ebb/test/models/search"
)

func TestEchoOverLongerRuns(t *testing.T) {
	search.Holds(t, Model{Ticks: 3, Calls: 2, Pauses: true})
	search.Holds(t, Model{Ticks: 5, Calls: 1, Pauses: true})
}

func TestRoundsOverLongerRuns(t *testing.T) {
	search.Holds(t, Rounds{Horizon: 5, Lease: 3, Epochs: true})
	search.Holds(t, Rounds{Horizon: 3, Lease: 3, Revert: LeaderLosesTime})
	search.Holds(t, Rounds{Horizon: 2, Lease: 3, Revert: LeaderLosesTime, Epochs: true})
}
