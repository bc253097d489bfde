package store

import (
	"testing"
	"time"
)

func TestLagFollowsTheQueuesAndNotAStall(t *testing.T) {
	var l lag
	now := time.Hour
	turn := func(after time.Duration, served, left int) time.Duration {
		now += after
		l.ready.note(served, left)
		return l.endTurn(now, 0)
	}
	turn(0, 256, 1000)
	if figure := turn(8*time.Second, 1000, 0); figure > longestTurn {
		t.Fatalf("after a pause the lag is %v", figure)
	}
	for range 100 {
		turn(50*time.Millisecond, 100, 4000)
	}
	if l.figure < 1500*time.Millisecond || l.figure > 2*time.Second {
		t.Fatalf("work waits for 2 s, and the lag is %v", l.figure)
	}
	turn(50*time.Millisecond, 4000, 0)
	if figure := turn(caughtUpAfter, 0, 0); figure != 0 {
		t.Fatalf("nothing waits any more, and the lag is %v", figure)
	}
}
