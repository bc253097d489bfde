package store

import (
	"testing"
	"time"
)

func TestLogIsKeptWhileAReceiverGains(t *testing.T) {
	// The log starts 1,000 entries ahead of the receiver, and grows by 100 a second.
	for name, c := range map[string]struct{ fetches, keptFrom, keptUpTo uint64 }{
		"it gains slowly": {120, 45, 50},
		"it gains fast":   {1000, 1, 6},
		"it has stopped":  {0, 28, 32},
	} {
		var receiver chaser
		second := uint64(0)
		for ; second < 100; second++ {
			last := 1000 + 100*second
			if !receiver.needsLog(time.Duration(second)*time.Second, min(c.fetches*second, last), last) {
				break
			}
		}
		if second < c.keptFrom || second > c.keptUpTo {
			t.Errorf("%s: the log was kept for %d s", name, second)
		}
	}
}
