package sim

import (
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/sched"
)

func TestBusyNodesShareTheirEchoesAndRounds(t *testing.T) {
	t.Parallel()
	inFleet(t, 7, 6, 0, func(f *fleet) {
		f.network.Weather.Latency = 100 * time.Microsecond
		m := f.offerBilling()
		f.driver.Sleep(250 * time.Millisecond) // the rounds take up to 150 ms to fall in with the beat
		// A beat's calls should share one ping to each neighbour and one offer to each keeper, and the answers.
		most := 1.1 * 2 * 6 / (4167 * sched.BeatEvery.Seconds())
		if counts := f.countMessages(m, 50*time.Millisecond); counts["echoes"] > most || counts["rounds"] > most {
			f.fail("scenario", "messages for a call: %v", counts)
		}
		m.stop()
	})
}
