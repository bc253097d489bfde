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
