//go:build integration && long

package upgrade

import (
	"fmt"
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

func TestUpgradeClosesAReleasesOwnBackupsToIt(t *testing.T) {
	s, root := startRelease(t, release5, nodes), devtest.BackupRoot(t)
	s.nodeArgs = []string{"--backup-root", root}
	url := root + "/backups"
	verifyWithTheRelease := func() error {
		heir := start(t, s.old.path, s.old.path, nodes)
		heir.nodeArgs = s.nodeArgs
		for node := range nodes {
			heir.restartWith(heir.old, node)
			heir.old.awaitHealth(pb.Version5)
		}
		if out, err := heir.old.command("backup", "verify", url).CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, out)
		}
		return nil
	}
	for node := range nodes {
		s.restartWith(s.old, node)
		s.old.awaitHealth(pb.Version5)
	}
	s.old.run("put", "k", "good")
	s.old.run("backup", "run", url)
	check(t, verifyWithTheRelease())
	s.upgrade()
	s.next.awaitHealth(newest)
	s.next.run("settings", "--no-counters")
	s.next.run("backup", "run", url)
	knownbug.Shows(t, "unknown field", verifyWithTheRelease())
}
