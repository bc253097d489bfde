//go:build integration

package upgrade

import (
	"testing"
)

// Whoever made the list was never told that its prefixes must cover every counter.
func TestCountersAreGuardedThroughTheUpgradeFromRelease4(t *testing.T) {
	s := startRelease(t, release4, nodes)
	s.old.run("settings", "--always-leave", "outbox/")
	s.upgrade()
	s.next.awaitHealth(newest)
	for _, tag := range []string{"good", "bad", "good"} {
		s.next.run("add", "number", "1", "--tag", tag)
	}
	repair := []string{"rewind", "--all", "--only-tag", "bad"}
	s.next.wantFailure("may be counters", append(repair, "--yes")...)
	s.next.run("settings", "--always-leave", "outbox/")
	s.next.commit(repair...)
}
