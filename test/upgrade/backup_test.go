//go:build integration

package upgrade

import (
	"testing"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
)

func TestRestoreKeepsTheHistoryOfARelease(t *testing.T) {
	eachRelease(t, func(t *testing.T, r release) {
		s, root := startRelease(t, r, nodes), devtest.BackupRoot(t)
		s.old.eraseNothing("old")
		s.old.run("put", "k", "good")
		s.old.run("put", "k", "wrong", "--tag", "wrong")
		repair := s.old.commit("rewind", "--key", "k", "--only-tag", "wrong")
		s.nodeArgs = []string{"--backup-root", root}
		s.upgrade()
		s.next.awaitHealth(newest)
		s.next.run("settings", "--no-counters")
		s.next.run("backup", "run", root+"/first")

		heir := devtest.Start(t, devcluster.Options{Unformed: true, NodeArgs: func(int) []string { return s.nodeArgs }})
		ebb := program{t, "restored", s.next.path, heir.Endpoints()}
		ebb.run("init", "--restore", root+"/first")
		for _, key := range []string{"k", "cart/old", "record/old"} {
			ebb.want(s.next.run("history", key, "--json"), "history", key, "--json")
		}
		undo := []string{"undo", repair}
		if r.name == release2.name {
			ebb.wantRefusal("rewind", "--prefix", "cart/", "--only-tag", "bad")
			undo = append(undo, accept)
		} else {
			ebb.run("rewind", "--prefix", "cart/", "--only-tag", "bad", "--yes", "--no-preview")
			ebb.wantFailure("", "get", "cart/old")
		}
		ebb.commit(undo...)
		ebb.want("wrong", "get", "k")
		ebb.run("backup", "run", root+"/second")
	})
}
