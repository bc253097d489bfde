//go:build long

package gates

import (
	"testing"

	"github.com/ebbkv/ebb/test/models/search"
)

func TestAGatedRewindIsWholeThroughSeveralFaults(t *testing.T) {
	search.Holds(t, Model{Calls: 2, Faults: 3})
}
