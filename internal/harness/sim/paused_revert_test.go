package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

// Every clock in reach has lost the same time, and the hypervisor says nothing.
func TestRevertBesideAPausedMachineGoesUnnoticed(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		var verdict error
		if c.servesAfter(func(holder, other *machine) {
			c.during(c.onAll([]*machine{holder, other}, c.freezeMachine), 10*time.Second)
		}) {
			verdict = errors.New("the range serves, though one of its two nodes may have been reverted")
		}
		knownbug.Shows(t, "may have been reverted", verdict)
	})
}
