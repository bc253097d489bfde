package credit

import (
	"testing"
	"time"
)

// A link begins with the kernel's round trip, which behind a proxy is only that to the proxy.
func TestDistanceBehindAProxyIsNoQueue(t *testing.T) {
	for _, oneWay := range []time.Duration{40 * time.Millisecond, 170 * time.Millisecond} {
		for _, kernelsRoundTrip := range []time.Duration{2 * oneWay, step} {
			link, gauge := newPair(oneWay, 20*time.Millisecond), new(Gauge)
			link.ends[0], link.answers = New(link.now, kernelsRoundTrip), true
			gauge.Clients.Store(fewClients + 1)
			link.ends[0].Feed(gauge, "far")
			if link.run(time.Minute); gauge.queue(link.now) > 0 {
				t.Errorf("an idle link of %v each way, whose handshake took %v, shows a queue of %v", oneWay, kernelsRoundTrip, gauge.queue(link.now))
			}
		}
	}
}
