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
