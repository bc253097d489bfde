//go:build integration

package main

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

func TestErasedValuesLeaveTheBackups(t *testing.T) {
	inFolderAndBucket(t, func(t *testing.T, root string, files backupFiles) {
		const erased, kept = "q7Zk2xVw9RbT", "Hn4cLs8yJf3M"
		url, _, _ := strings.Cut(root, "?")
		s, old := startWithRoot(t, root, devcluster.Options{SplitKeys: [][]byte{[]byte("m")}, Wrap: withCredentials})
		first := s.run("ebb txn put e/1 %s put k %s put x 1 --json", erased, kept).field("at")
		s.run("ebb backup run %s/b; ebb txn put e/2 %s put x 2; ebb backup run %[1]s/b; ebb backup run %[1]s/b --full", url, erased)
		holding := func(value string) []string {
			return slices.DeleteFunc(files.Names(), func(name string) bool { return !bytes.Contains(files.Get(name), []byte(value)) })
		}
		before := holding(erased)
		if len(before) != 3 {
			t.Fatalf("the value is in %q", before)
		} else if url == root { // as a node leaves it that crashes
			files.Swap(before[0]+".ABC.tmp", []byte(erased))
		}
		s.run("ebb settings --retention 2s --yes; ebb erase --prefix e/ --reason asked --yes --timeout 2m")
		s.eventually("ebb erasures --json | grep -q backups_purged")
		if with := holding(erased); len(with) > 0 || len(holding(kept)) != 2 {
			t.Errorf("the erased value is in %q, and the other in %q", with, holding(kept))
		}
		s.run("ebb backup verify %s/b", url)
		s.run("ebb put k later >&2; ebb restore %s/b --key k --at %s --yes >&2 && ebb get k", url, first).prints(kept + "\n")
		old.Stop()

		s, _ = startWithRoot(t, root, devcluster.Options{Unformed: true, Wrap: withCredentials})
		s.run("ebb init --restore %s/b --at %s >&2; ebb scan --all --json", url, first).has("value", kept+" 1")
	})
}
