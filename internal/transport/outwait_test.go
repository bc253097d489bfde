package transport

import (
	"testing"
	"time"
)

func TestOnlyAQueueHoldsANewConnectionOff(t *testing.T) {
	for queue, want := range map[time.Duration]time.Duration{0: 0, 40 * time.Millisecond: 0, 250 * time.Millisecond: 2 * time.Second, time.Minute: longestHoldOff} {
		if got := holdOff(queue); got != want {
			t.Errorf("a queue of %v holds it off for %v", queue, got)
		}
	}
}
