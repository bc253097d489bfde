//go:build integration && long

package upgrade

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
)

func TestUpgradeScrubsANumberThatRelease6LeftInARefusal(t *testing.T) {
	const number = "918273645"
	watchesProcesses(t)
	root := devtest.BackupRoot(t)
	startOld := func() (*site, program) {
		s := start(t, release6.path(t, "ebb"), devtest.Binary(t), nodes)
		s.nodeArgs = []string{"--backup-root", root}
		for node := range nodes {
			s.restartWith(s.old, node)
			s.old.awaitHealth(0)
		}
		s.old.run("settings", "--counters", "t/n/", "--retention", "3s", "--yes")
		return s, s.old
	}
	_, source := startOld()
	source.run("txn", "add", "t/n/inv", number, "put", "t/inv/1", "x")
	source.run("backup", "run", root+"/b")

	s, old := startOld()
	old.run("add", "t/n/inv", "3")
	eventually(t, func() error { // once the cluster's history no longer reaches the backup
		if out, _ := old.command("restore", root+"/b", "--prefix", "t/", "--at", "latest", "--yes", "--no-preview").CombinedOutput(); !strings.Contains(string(out), number) {
			return errors.New(string(out))
		}
		return nil
	})
	old.run("erase", "--prefix", "t/", "--reason", "asked", "--yes")
	purged := func() error {
		if list := old.run("erasures"); !strings.Contains(list, " purged ") {
			return errors.New(list)
		}
		return nil
	}
	eventually(t, purged)
	s.upgrade()
	s.next.awaitHealth(newest)
	if record := s.next.run("rewinds", "--json"); strings.Contains(record, number) {
		t.Errorf("a record has the secret: %s", record)
	}
	time.Sleep(90 * time.Second) // the meta range keeps the old record for a minute
	for node := range nodes {
		eventually(t, func() error { return findInFiles(s.DataDir(node), []byte(number)) })
	}
}
