package hlc

import (
	"testing"
	"time"
)

func TestLagNeedsMostClocksOrAllThatAnswer(t *testing.T) {
	const slow = -time.Hour
	for _, test := range []struct {
		ahead []time.Duration
		want  time.Duration
	}{
		{nil, 0},
		{[]time.Duration{slow, slow, 0}, 0},
		{[]time.Duration{slow, 0, slow, 2 * slow}, time.Hour},
		{[]time.Duration{2 * slow, slow}, time.Hour},
	} {
		if got := (Walls{Ahead: test.ahead, Asked: 5}).Lag(); got != test.want {
			t.Errorf("%v of five clocks lag by %v, want %v", test.ahead, got, test.want)
		}
	}
}
