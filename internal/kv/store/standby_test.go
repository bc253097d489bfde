package store

import (
	"testing"
	"time"
)

func TestStandbyCoversARewindAndEnds(t *testing.T) {
	var b standby
	now := time.Hour
	for range 4 {
		if left := b.extend(now); left != standbyStep {
			t.Fatalf("a step of a rewind holds work back for %v, want %v", left, standbyStep)
		}
		now += standbyStep / 2
	}
	if left := b.left(now + standbyStep/2); left != 0 {
		t.Errorf("%v left, a whole step after the last", left)
	}
}

func TestEndlessRewindsLeaveHalfOfTheTime(t *testing.T) {
	for _, gap := range []int{1, 20, 49, 51, 120} {
		var b standby
		var held, longest, run int
		const total = 10_000
		for ms := range total {
			now := time.Hour + time.Duration(ms)*time.Millisecond
			if ms%gap == 0 {
				b.extend(now)
			}
			if run++; b.left(now) == 0 {
				run = 0
			} else {
				held++
			}
			longest = max(longest, run)
		}
		if limit := int(longestStandby.Milliseconds()); held == 0 || held > (total+limit)/2 || longest > limit {
			t.Errorf("a step every %d ms: work stood by for %d of %d ms, %d at once", gap, held, total, longest)
		}
	}
}
