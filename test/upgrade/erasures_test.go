//go:build integration

package upgrade

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// findInFiles returns an error that names a file of a folder which has some bytes.
func findInFiles(folder string, secret []byte) error {
	return filepath.WalkDir(folder, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() || strings.Contains(entry.Name(), "ballast") {
			return err
		}
		data, err := os.ReadFile(path)
		if bytes.Contains(data, secret) {
			return fmt.Errorf("%s has the secret", path)
		}
		return err
	})
}

func TestUpgradeFinishesTheErasuresOfARelease(t *testing.T) {
	const balance = 731_946_285_017_364_529
	secret := binary.AppendVarint(nil, balance)
	s, root := startRelease(t, release4, nodes), t.TempDir()
	next := s.next
	s.next, s.nodeArgs = s.old, []string{"--backup-root", root}
	s.upgrade() // only for the flag
	s.old.awaitHealth(0)
	s.old.run("put", "tenant/42/balance", fmt.Sprint(balance))
	s.old.run("txn", "if-at-least", "tenant/42/balance", fmt.Sprint(balance), "put", "statement/1", "sent")
	s.old.run("backup", "run", root+"/b")
	s.old.run("erase", "--prefix", "tenant/42/", "--reason", "asked", "--yes")
	s.old.run("settings", "--retention", "5s", "--yes")
	eventually(t, func() error {
		if list := s.old.run("erasures"); !strings.Contains(list, " purged ") {
			return errors.New(list)
		}
		return nil
	})
	if findInFiles(s.DataDir(0), secret) == nil {
		t.Fatal("the release left no value behind")
	}

	s.next = next
	s.upgrade()
	s.next.awaitHealth(newest)
	for i := range nodes {
		eventually(t, func() error { return findInFiles(s.DataDir(i), secret) })
	}
	eventually(t, func() error {
		if notes, _ := filepath.Glob(root + "/b/manifests/erasures/*/1/written"); len(notes) == 0 {
			return errors.New("the destination has no note of its list")
		}
		return nil
	})
	check(t, os.RemoveAll(root+"/b/erasures"))
	s.next.wantFailure("is missing", "backup", "verify", root+"/b")
}
