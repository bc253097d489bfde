package store

import (
	"testing"
	"time"
)

func TestMaintenanceStopsRestingInTheEnd(t *testing.T) {
	for _, c := range []struct {
		settling, busy, behind bool
		backlog                time.Duration
		want                   int
	}{
		{false, true, true, 0, restPerWork},
		{false, true, true, longBacklog, 0},
		{true, false, true, longBacklog, restPerWork},
		{true, true, false, longBacklog, busyRestPerWork},
		{true, true, true, longBacklog, behindRestPerWork},
		{true, true, true, longSettling, restPerWork},
		{true, true, true, 2 * longSettling, 0},
	} {
		if got := restFor(c.settling, c.busy, c.behind, c.backlog); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}
