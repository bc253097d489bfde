//go:build long

package gates

import (
	"testing"

	"github.com/ebbkv/ebb/test/models/search"
)

// These have 34 and 79 million states. Two calls with three faults would have about 500 million, which fill the search's largest table.
func TestAGatedRewindIsWholeThroughSeveralFaults(t *testing.T) {
	search.Holds(t, Model{Calls: 1, Faults: 3})
	search.Holds(t, Model{Calls: 2, Faults: 2})
}
