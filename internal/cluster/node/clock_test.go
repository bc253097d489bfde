package node

import "testing"

func TestASlowAnswerIsDatedByTheOwnWallClock(t *testing.T) {
	const reading, waited = 9_000_000, 200_000
	for name, c := range map[string]struct{ own, want int64 }{
		"behind":         {reading - 1, reading},
		"within":         {reading + 150_000, reading + 150_000},
		"a little ahead": {reading + waited + 25_000, reading + waited},
		"far ahead":      {reading + 3_600_000_000, reading},
	} {
		if got := onArrival(reading, waited, c.own); got != c.want {
			t.Errorf("%s: got %d, want %d", name, got, c.want)
		}
	}
}
