package store

import (
	"testing"
	"time"
)

func TestTidyingStopsRestingInTheEnd(t *testing.T) {
	for _, c := range []struct {
		settling, busy bool
		backlog        time.Duration
		want           int
	}{
		{false, true, 0, restPerWork},
		{false, true, longBacklog, 0},
		{true, false, longBacklog, restPerWork},
		{true, true, longBacklog, busyRestPerWork},
		{true, true, longSettling, 0},
	} {
		if got := restFor(c.settling, c.busy, c.backlog); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}
