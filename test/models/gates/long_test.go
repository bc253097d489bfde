//go:build long

package gates

import (
	"testing"

	"github.com/ebbkv/ebb/test/models/search"
)

// This has 509 million states, and takes 8 GiB and half an hour of CPU.
func TestAGatedRewindIsWholeThroughSeveralFaults(t *testing.T) {
	search.Holds(t, Model{Calls: 2, Faults: 3})
}
