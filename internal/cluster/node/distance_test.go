package node_test

import (
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
)

func TestACurrentReadAcrossRangesOverLongLinks(t *testing.T) {
	inLab(t, func(l *lab) {
		_, c := l.cluster(3, client.Settings{}, "a", "b", "c")
		l.healthy(c, active(3)...)
		l.network.Sturdy = true
		for latency := 20 * time.Millisecond; latency <= 180*time.Millisecond; latency += 20 * time.Millisecond {
			for _, m := range l.machines {
				l.network.Slow(m.address, latency)
			}
			l.driver.Sleep(3 * time.Second)
			n, _, err := c.Count(ctx, []client.Span{client.All()}, client.Current)
			l.check(err == nil && n == 3, "at %v each way: %d keys, %v", latency, n, err)
		}
	})
}
