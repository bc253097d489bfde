package credit

import (
	"fmt"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

// A link begins with the kernel's round trip, which behind a proxy is only that to the proxy.
func TestDistanceBehindAProxyPassesForAQueue(t *testing.T) {
	const oneWay = 40 * time.Millisecond
	judge := func(kernelsRoundTrip time.Duration) error {
		link, gauge := newPair(oneWay, 20*time.Millisecond), new(Gauge)
		link.ends[0], link.answers = New(link.now, kernelsRoundTrip), true
		gauge.Clients.Store(fewClients + 1)
		link.ends[0].Feed(gauge, "far")
		if link.run(time.Minute); gauge.queue(link.now) > 0 {
			return fmt.Errorf("after a minute, an idle link shows a queue of %v", gauge.queue(link.now))
		}
		return nil
	}
	if err := judge(2 * oneWay); err != nil {
		t.Fatal(err)
	}
	knownbug.Shows(t, "shows a queue", judge(step))
}
