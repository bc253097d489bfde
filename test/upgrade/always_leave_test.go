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
	s.next.wantFailure("has not declared its counters", append(repair, "--yes")...)
	s.next.run("settings", "--counters", "number")
	s.next.run("put", "invoice", "wrong", "--tag", "bad")
	s.next.commit(repair...)
	s.next.want("3", "get", "number")
}

// That list may name outboxes, so its keys take any write. A repair still will not leave one of its numbers deleted.
func TestTheListOfRelease5CountsAsADeclaration(t *testing.T) {
	s := startRelease(t, release5, nodes)
	s.old.nameCounters()
	s.old.run("txn", "add", "next/t7", "3", "put", "invoice/3", "due")
	s.upgrade()
	s.next.awaitHealth(newest)
	s.next.run("txn", "--tag", "bad", "del", "invoice/3", "del", "next/t7")
	repair := []string{"rewind", "--all", "--only-tag", "bad"}
	for _, p := range []program{s.old, s.next} {
		p.wantFailure("deleted or lowered a number", append(repair, "--yes")...)
	}
	s.next.run("add", "next/t7", "3")
	s.next.commit(repair...)
	s.next.want("due", "get", "invoice/3")
}
