//go:build integration

package upgrade

import (
	"strings"
	"testing"
)

func TestPreviewsOfTheLastReleaseLeaveWhatIsAlwaysLeft(t *testing.T) {
	s := startRelease(t, release3, nodes)
	s.upgrade()
	s.next.awaitHealth(newest)
	// Unless the outbox is left, the good transaction builds on the bad one there, which is then kept.
	damage := func(name string) (repair []string) {
		s.old.run("txn", "--tag", name, "put", "invoice/"+name, "bad", "put", "outbox/"+name, "new")
		s.old.run("put", "outbox/"+name, "sent")
		s.old.run("put", "other/"+name, "bad", "--tag", name)
		return []string{"rewind", "--all", "--only-tag", name}
	}
	s.old.commit(damage("a")...)
	kept := s.old.run("rewinds", "1", "--transactions")
	if !strings.Contains(kept, "invoice/a") {
		t.Fatalf("the first rewind kept %q", kept)
	}

	s.next.run("settings", "--always-leave", "outbox/")
	s.old.want(kept, "rewinds", "1", "--transactions")
	repair := damage("b")
	s.old.want("", append(repair, "--dry-run", "--transactions")...)
	s.old.wantLines(2, append(repair, "--dry-run", "--changes")...)
	s.old.commit(repair...)
	s.old.wantLines(2, "rewinds", "2", "--changes")
	s.old.want("sent", "get", "outbox/b")
}

func TestCountersAreGuardedThroughTheUpgradeFromRelease4(t *testing.T) {
	s := startRelease(t, release4, nodes)
	s.old.run("settings", "--always-leave", "outbox/")
	plain := []string{"rewind", "--all", "--to", s.old.run("now")}
	s.old.run("txn", "put", "invoice/1", "bad", "put", "outbox/1", "mail")
	s.next.commit(plain...) // the old nodes would not leave the outbox by themselves
	s.old.want("mail", "get", "outbox/1")

	s.upgrade()
	s.next.awaitHealth(newest)
	s.old.wantFailure("always leave", append(plain, "--yes")...) // its preview deletes the mail
	for _, tag := range []string{"good", "bad", "good"} {
		s.old.run("add", "number", "1", "--tag", tag)
	}
	repair := []string{"rewind", "--all", "--only-tag", "bad"}
	s.next.wantFailure("may be counters", append(repair, "--yes")...)
	for _, p := range []program{s.old, s.next} {
		p.run("settings", "--always-leave", "outbox/")
		said, err := s.next.command("settings").CombinedOutput()
		if check(t, err); strings.Contains(string(said), "Repairs still ask") != (p.name == s.old.name) {
			t.Errorf("once the %s ebb has named them, the settings say:\n%s", p.name, said)
		}
	}
	s.next.commit(repair...)
}
