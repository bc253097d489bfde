package fair

import (
	"fmt"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

// The node keeps up with the service, but stalls so often that its requests are piled up for much of the time.
func TestServiceThatOftenPilesUpIsTakenForAFlood(t *testing.T) {
	runModel(t, func(m *model) {
		b := m.serveInTurns()
		main := m.offer("main", 18, 250*time.Microsecond)
		longestWait := func(stalls int) time.Duration {
			*main = tally{}
			for range stalls {
				b.stall = 20 * time.Millisecond
				m.rt.Sleep(200 * time.Millisecond)
			}
			return main.longest
		}
		alone := longestWait(5)
		m.offer("light", 1, 2*time.Millisecond)
		var verdict error
		if beside := longestWait(10); beside > 3*alone {
			verdict = fmt.Errorf("it waits %v alone, and is held for %v beside a light user", alone, beside)
		}
		knownbug.Shows(t, "is held for", verdict)
	})
}
