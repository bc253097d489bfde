//go:build integration

package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

func TestLiveRestore(t *testing.T) {
	t.Parallel()
	s, _ := startWithRoot(t, t.TempDir(), devcluster.Options{SplitKeys: [][]byte{[]byte("k/m")}})
	s.run("for k in k/a k/b k/same k/x other; do ebb put $k good; done; ebb add k/sum 5; ebb add k/next/id 1; ebb backup run $ROOT/b")
	s.run("ebb del k/b; ebb add k/sum 2; ebb put k/empty ''")
	good := s.now()
	s.run("ebb put k/a bad; ebb put k/b bad; ebb del k/x; ebb del k/empty; ebb add k/sum 100; ebb add k/next/id 1; ebb put other later; ebb backup run $ROOT/b")
	s.run("ebb settings --always-leave k/next/")
	damaged, before := s.run("ebb scan --all").stdout, s.now()

	restore := "ebb restore $ROOT/b --prefix k/ --at " + good
	s.exits(2, "ebb restore $ROOT/b --prefix k/ --yes").says("say which moment")
	s.exits(2, "ebb restore /elsewhere --prefix k/ --at latest --dry-run").says("--backup-root")
	s.exits(3, "ebb restore $ROOT/none --prefix k/ --at latest --dry-run").says("there is no backup")
	s.exits(3, "ebb restore $ROOT/b --prefix typo/ --at latest --dry-run").says("neither the cluster nor the backup")
	s.exits(1, "ebb restore $ROOT/b --prefix k/ --yes --at %s", before).says("holds the moment")
	s.exits(1, "ebb restore $ROOT/b --prefix k/ --yes --at -30m")
	s.exits(2, "%s", restore).says("add --yes")
	s.exits(2, "%s --until -1h --yes", restore).says("before the moment")
	s.run("%s --dry-run", restore).says("restores 5 keys, with 4 puts, 1 delete", "1 key is as in the backup", "leaving prefix k/next/", "bad -> good")
	s.run("%s --dry-run --changes --json", restore).has("key", "k/a k/b k/empty k/sum k/x")
	s.run("ebb scan --all").prints(damaged)

	s.run("ebb freeze add stop --key k/x")
	done := s.run("%s --yes --reason INC-91", restore)
	s.run("ebb scan --all --json").has("key", "k/a k/empty k/next/id k/same k/sum k/x other").has("value", "good  2 good 7 good later")
	s.run("ebb scan --all --as-of %s", before).prints(damaged)
	s.run("ebb audit --action fix").says("fix started", "restore from", "fix committed", "INC-91", "5 fixed")
	s.run("ebb feed --all --from %s --until now --json | grep -c fix:1", before).prints("1\n")
	s.run("ebb rewinds 1").says("restoring them as of")
	s.run("%s --yes", restore).says("changes nothing")
	s.run("ebb undo 2 --yes; %s --yes", done.suggested("ebb undo"))
	s.run("ebb scan --all").prints(damaged)
}

func TestLiveRestoreLeavesErasedKeys(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	s, _ := startWithRoot(t, root, devcluster.Options{Nodes: 1})
	s.run("ebb put t/1/name secret; ebb put t/2/name hidden; ebb put t/3/name good; ebb backup run $ROOT/b")
	s.run("ebb erase --prefix t/1/ --reason asked --yes; ebb put t/3/name bad")
	s.exits(8, "ebb restore $ROOT/b --key t/1/name --at latest --yes").says("have been erased")
	s.run("ebb restore $ROOT/b --all --at latest --yes").says("restored 1 key", "have been erased, and are not restored", "t/1/")

	// Each cluster knows of only its own erasure.
	other, _ := startWithRoot(t, root, devcluster.Options{Nodes: 1})
	other.run("ebb erase --prefix t/2/ --reason asked --yes; ebb put t/1/name own")
	done := other.run("ebb restore $ROOT/b --all --at latest --yes").says("another cluster", "t/1/", "t/2/")
	if said := done.stdout + done.stderr; strings.Contains(said, "secret") || strings.Contains(said, "hidden") {
		t.Errorf("an erased value is shown:\n%s", said)
	}
	other.run("ebb scan --all --json").has("value", "own good")
}

func TestLargeLiveRestore(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	s, _ := startWithRoot(t, root, devcluster.Options{Nodes: 1, SplitKeys: [][]byte{[]byte("k/11000")}})
	var rows strings.Builder
	for i := range 12_000 {
		fmt.Fprintf(&rows, `{"key":"k/%05d","value":"%[1]d"}`+"\n", i)
	}
	s.write("rows.jsonl", rows.String())
	s.run("ebb import rows.jsonl; ebb backup run $ROOT/b")
	good := s.run("ebb scan --all").stdout
	s.run("ebb put k/00001 bad; ebb del k/11999; ebb put k/new bad")
	const restore = "ebb restore $ROOT/b --prefix k/ --at latest --yes --timeout 2m"

	// Damage to any file stops it.
	files, _ := filepath.Glob(root + "/b/data/*/*/*")
	for _, file := range files {
		if err := os.Rename(file, file+".gone"); err != nil {
			t.Fatal(err)
		}
		s.exits(1, restore).says(file, "is missing")
		s.run("! %s --no-preview", restore).says(file, "is missing")
		s.run("mv %s.gone %[1]s; ebb get k/00001", file).prints("bad\n")
	}
	if len(files) < 3 {
		t.Fatalf("the backup has the files %q", files)
	}

	s.run(restore).says("restored 3 keys")
	s.run("ebb scan --all").prints(good)
}

func TestDeletedTenantIsRestoredAfterTheWindow(t *testing.T) {
	t.Parallel()
	s, _ := startWithRoot(t, t.TempDir(), devcluster.Options{Nodes: 1})
	s.run("ebb settings --counters n/; for k in a b c d; do ebb put t/$k good; done; ebb add n/t 4; ebb backup start $ROOT/b --every 1s")
	good := s.now()
	s.run("ebb txn del-prefix t/; ebb del n/t --force")
	ended := s.now()
	s.run("ebb put t/a later; ebb put t/b later; ebb del t/b; ebb put t/new later; ebb backup run $ROOT/b; ebb settings --retention 3s --yes")
	s.run("while ebb get t/a --as-of %s; do sleep 0.2; done 2>/dev/null", s.now())

	s.write("keys", "t/c\nt/d, e\nt/f, g\n")
	s.run("ebb restore $ROOT/b --keys-from keys --at %s --raise-counters --dry-run", good).says("restores 1 key", "Only the backup can have")

	restore := fmt.Sprintf("ebb restore $ROOT/b --prefix t/ --at %s --until %s --yes", good, ended)
	s.exits(2, "%s", restore).says("--raise-counters", "n/t")
	s.exits(2, "%s --no-preview", restore).says("--raise-counters")
	s.run("%s --raise-counters --dry-run --conflicts --json", restore).has("key", "t/a t/b t/new")
	s.run("%s --raise-counters", restore).says("first raises", "restored 2 keys", "LEFT 3 keys")
	s.run("ebb scan --all --json").has("key", "n/t t/a t/c t/d t/new").has("value", "4 later good good later")
}

func TestLiveRestoreNeedsAnAdministrator(t *testing.T) {
	t.Parallel()
	s := startSecure(t)
	s.run("ebb users add u >token; ebb users grant u admin --prefix k/")
	s.exits(1, "ebb restore /backups --prefix k/ --at latest --dry-run --token-file token").says("admin")
	s.exits(1, "ebb restore /backups --prefix k/ --at latest --no-preview --yes --token-file token").says("admin")
}
