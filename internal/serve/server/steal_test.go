package server

import (
	"testing"
	"time"
)

func TestStealIsAShareOfTheTimeSinceTheLastLook(t *testing.T) {
	var m stealMeter
	for _, step := range []struct {
		stat string
		want time.Duration
	}{
		{"cpu  100 0 100 100 0 0 0 9000 0 0\ncpu0 1 1 1 1 1 1 1 1 0 0\n", 0},
		{"cpu  150 0 150 190 5 0 5 9200 0 0\n", 500 * time.Millisecond},
		{"cpu  900 0 150 190 5 0 5 9100 0 0\n", 0},
		{"", 0},
		{"cpu  900 0 150 190 5 0 5 9900 0 0\n", 0},
	} {
		if m.take(step.stat); time.Duration(m.perSecond.Load()) != step.want {
			t.Errorf("after %q it is %v, want %v", step.stat, time.Duration(m.perSecond.Load()), step.want)
		}
	}
}
