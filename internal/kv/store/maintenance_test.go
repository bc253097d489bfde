package store

import (
	"testing"
	"time"
)

func TestLargeNodesHaveLongerToMaintain(t *testing.T) {
	for _, c := range []struct {
		settling, lacksIndex bool
		bytes                uint64
		round, want          time.Duration
	}{
		{bytes: 1 << 30, round: 6 * time.Hour, want: time.Minute},
		{bytes: 60 << 30, round: 6 * time.Hour, want: 32 * time.Minute},
		{bytes: 450e9, round: 6 * time.Hour, want: 3*time.Hour + time.Second},
		{bytes: 450e9, round: 10 * time.Second, want: 6 * time.Second},
		{lacksIndex: true, bytes: 450e9, round: 6 * time.Hour, want: time.Minute},
		{settling: true, lacksIndex: true, bytes: 60 << 30, round: 6 * time.Hour, want: 32 * time.Minute},
		{settling: true, bytes: 450e9, round: 10 * time.Second, want: 5 * time.Minute},
	} {
		if got := timeToMaintain(c.settling, c.lacksIndex, c.bytes, c.round); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
