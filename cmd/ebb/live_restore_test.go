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
	s.exits(2, "ebb restore $ROOT/b --prefix k/").says("say which moment")
	s.exits(2, "ebb restore /elsewhere --prefix k/ --at latest").says("--backup-root")
	s.exits(3, "ebb restore $ROOT/none --prefix k/ --at latest").says("there is no backup")
	s.exits(3, "ebb restore $ROOT/b --prefix typo/ --at latest").says("neither the cluster nor the backup")
	s.exits(1, "ebb restore $ROOT/b --prefix k/ --yes --at %s", before).says("holds the moment")
	s.exits(1, "ebb restore $ROOT/b --prefix k/ --yes --at -30m")
	s.exits(2, "%s", restore).says("changes 5 keys", "add --yes")
	s.run("%s --dry-run", restore).says("2 restored, 2 revived and 1 deleted, with 1 already", "Left as they are: prefix k/next/", "bad -> good")
	s.run("ebb freeze add stop --key k/x")
	s.exits(1, "%s --yes", restore).says(`the freeze "stop"`)
	s.run("ebb freeze release stop")
	s.run("ebb scan --all").prints(damaged)

	done := s.run("%s --yes --reason INC-91", restore)
	tag := "restore:" + strings.Fields(done.stdout)[1]
	s.run("ebb scan --all --json").has("key", "k/a k/empty k/next/id k/same k/sum k/x other").has("value", "good  2 good 7 good later")
	s.run("ebb scan --all --as-of %s", before).prints(damaged)
	s.run("ebb audit --action restore").says("restore started", "restore finished", "INC-91", tag, "2 changed, 2 revived, 1 deleted")
	s.run("ebb feed --all --from %s --until now --json | grep -c %s", before, tag).prints("1\n")
	s.run("%s --yes", restore).says("changed 0 keys")
	s.run("%s --yes", done.suggested("ebb rewind"))
	s.run("ebb scan --all").prints(damaged)
}

func TestLiveRestoreLeavesErasedKeys(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	s, _ := startWithRoot(t, root, devcluster.Options{Nodes: 1})
	s.run("ebb put t/1/name secret; ebb put t/2/name hidden; ebb put t/3/name good; ebb backup run $ROOT/b")
	s.run("ebb erase --prefix t/1/ --reason asked --yes; ebb put t/3/name bad")
	s.exits(8, "ebb restore $ROOT/b --key t/1/name --at latest --yes").says("have been erased")
	s.run("ebb restore $ROOT/b --all --at latest --yes").says("changed 1 key", "Erased, and so not restored: prefix t/1/")

	// Each cluster knows of only its own erasure.
	other, _ := startWithRoot(t, root, devcluster.Options{Nodes: 1})
	other.run("ebb erase --prefix t/2/ --reason asked --yes; ebb put t/1/name own")
	done := other.run("ebb restore $ROOT/b --all --at latest --yes").says("another cluster", "prefix t/1/", "prefix t/2/")
	if said := done.stdout + done.stderr; strings.Contains(said, "secret") || strings.Contains(said, "hidden") {
		t.Errorf("an erased value is shown:\n%s", said)
	}
	other.run("ebb scan --all --json").has("value", "own good")
}

func TestLiveRestoreInParts(t *testing.T) {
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
	s.exits(2, restore).says("too much to restore at one timestamp", "--in-parts")

	// Damage to any file stops it before the first part.
	files, _ := filepath.Glob(root + "/b/data/*/*/*")
	for _, file := range files {
		if err := os.Rename(file, file+".gone"); err != nil {
			t.Fatal(err)
		}
		s.exits(1, restore+" --in-parts").says(file, "is missing")
		s.run("mv %s.gone %[1]s; ebb get k/00001", file).prints("bad\n")
	}
	if len(files) < 3 {
		t.Fatalf("the backup has the files %q", files)
	}

	id := s.run(restore+" --in-parts --json").has("parts", "2").has("restored", "1").has("revived", "1").has("deleted", "1").field("id")
	s.run("ebb scan --all").prints(good)
	s.run("ebb put k/00002 later")
	s.run(restore+" --resume %s", id)
	s.run("ebb get k/00002").prints("later\n")
	s.exits(2, restore+" --key more --resume %s", id).says("is of other keys")
	s.exits(3, restore+" --resume r0").says("no record")
	s.run("ebb rewind --all --only-tag restore:%s --no-counters --yes", id)
	s.exits(1, restore+" --resume %s", id).says("rewind 1 has reached", "start a new restore")
	s.run("ebb get k/00001; ebb get k/new").prints("bad\nbad\n")
}

func TestLiveRestoreNeedsAnAdministrator(t *testing.T) {
	t.Parallel()
	s := startSecure(t)
	s.run("ebb users add u >token; ebb users grant u admin --prefix k/")
	s.exits(1, "ebb restore /backups --prefix k/ --at latest --dry-run --token-file token").says("admin")
	s.exits(1, "ebb restore /backups --prefix k/ --resume r0 --yes --token-file token").says("admin")
}
