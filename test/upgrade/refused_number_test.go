//go:build integration && long

package upgrade

import (
	"errors"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

func TestNumberInARefusalOfRelease6OutlastsItsPurge(t *testing.T) {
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
	var verdict error
	if strings.Contains(s.next.run("rewinds", "--json"), number) {
		verdict = errors.New("a record has the secret")
	}
	knownbug.Shows(t, "has the secret", errors.Join(verdict, findInFiles(s.DataDir(0), []byte(number))))
}
