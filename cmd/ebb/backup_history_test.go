//go:build integration

package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

// forgetAll returns once all that has been written has left the window, which is then long again.
func (s *shell) forgetAll() {
	at := s.now()
	s.eventually("ebb retention 1s --yes; sleep 1; ebb retention 1h; ebb get absent --as-of " + at + " || test $? = 4")
}

func committing(preview string) string { return strings.Replace(preview, "--dry-run", "--yes", 1) }

func TestOneCommandFindsADeletionInTheBackups(t *testing.T) {
	t.Parallel()
	s, _ := startWithRoot(t, t.TempDir(), devcluster.Options{SplitKeys: [][]byte{[]byte("b/"), []byte("b/t7/2")}})
	s.run("ebb txn --tag v1 put a/t7/1 one put a/t8/1 other put b/t7/1 x put b/t7/2 y put c/t7 z; ebb backup run $ROOT/b")
	s.run("ebb put a/t7/1 two --tag v2; ebb backup run $ROOT/b --full")
	good := s.run("ebb scan --all").stdout
	s.run("ebb txn --tag oops del-prefix a/t7/ del-prefix b/t7/ del c/t7; ebb backup run $ROOT/b")
	s.run("ebb history a/t7/1 --backup $ROOT/b").says("a rewind can take it back", "--only-transaction")
	s.run("ebb backup start $ROOT/b --every 1s; ebb backup run $ROOT/b; ebb put a/t7/9 later --tag v2") // the schedule now holds its history
	s.forgetAll()
	s.run("ebb backup run $ROOT/b; ebb backup stop $ROOT/b; ebb put a/t7/9 latest --tag v3")

	s.run("ebb history a/t7/1 --backup $ROOT/b --json").has("tag", "oops v2 v1")
	s.run("ebb history a/t7/9 --backup $ROOT/b --json").has("value", "latest later")
	s.run("ebb history a/t7/1 --backup $ROOT/b --limit 2").says("For older versions").lacks("one  (")
	s.exits(3, "ebb history typo --backup $ROOT/b").says("in the backups either")
	s.exits(3, "ebb history a/t7/1 --backup $ROOT/none").says("there is no backup")
	s.run("ebb activity --backup $ROOT/b --json").lacks("WARNING").has("tags.0.tag", "v1").has("tags.0.total", "5").has("tags.1.total", "4").has("tags.2.total", "2").has("tags.3.tag", "v3").
		has("deletions.0.keys", "4").has("deletions.0.tag", "oops")

	restore := s.run("ebb history b/t7/2 --backup $ROOT/b").says("--prefix a/t7/ --prefix b/t7/ --key c/t7 --at").lacks("WARNING").suggested("ebb restore")
	s.run("ebb activity --prefix b/ --backup $ROOT/b").says(restore)
	s.run("%s; ebb del a/t7/9", committing(restore)).says("restored 4 keys", "LEFT 1 key")
	s.run("ebb scan --all").prints(good)
}

func TestBackupHistorySaysWhatItCannotSee(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	s, _ := startWithRoot(t, root, devcluster.Options{Nodes: 1})
	s.run("ebb put k first; ebb put secret/name ada --tag signup; ebb backup run $ROOT/b; ebb put k lost; ebb del k; ebb erase --prefix secret/ --reason asked --yes")
	s.forgetAll()
	s.run("ebb history k --backup $ROOT/b").says("first", "neither the cluster nor the backups hold")
	s.run("ebb activity --backup $ROOT/b").says("neither the cluster nor the backups hold", "Erased, and so left out: prefix secret/").lacks("signup")
	s.exits(8, "ebb history secret/name --backup $ROOT/b").lacks("ada")
	s.exits(3, "ebb history typo").says("To look into the backups too", "--backup file://"+root)

	other, _ := startWithRoot(t, root, devcluster.Options{Nodes: 1})
	other.run("ebb put k own; ebb history k --backup $ROOT/b").says("first", "another cluster's").lacks("own  (")
	other.exits(8, "ebb history secret/name --backup $ROOT/b").lacks("ada")

	files, _ := filepath.Glob(root + "/b/data/*/*/*")
	for _, file := range files {
		if err := os.Remove(file); err != nil {
			t.Fatal(err)
		}
	}
	other.exits(1, "ebb history k --backup $ROOT/b").says("is missing")
}

func TestBackupHistoryWarnsOfAChainThatCannotBeRead(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	s, _ := startWithRoot(t, root, devcluster.Options{Nodes: 1})
	s.run("ebb put k first; ebb backup run $ROOT/b; ebb put k second")
	oldest, _ := filepath.Glob(root + "/b/manifests/*/*")
	s.forgetAll()
	s.run("ebb backup run $ROOT/b --full; ebb history k --backup $ROOT/b").says("first").lacks("damaged backup")
	for _, file := range oldest {
		if err := os.Truncate(file, 10); err != nil {
			t.Fatal(err)
		}
	}
	s.run("ebb history k --backup $ROOT/b").says("second", "a damaged backup was left out", oldest[0])
	s.run("ebb activity --backup $ROOT/b --json").says("a damaged backup was left out")
}

func TestBackupHistoryNeedsAnAdministrator(t *testing.T) {
	t.Parallel()
	s := startSecure(t)
	s.run("ebb users add u >token; ebb users grant u read,history --all")
	s.exits(1, "ebb history k --backup /backups --token-file token").says("admin")
	s.exits(1, "ebb activity --backup /backups --token-file token").says("admin")
}

func TestAScriptsDeletionsAreRestoredWithoutLosingAWriteBetweenThem(t *testing.T) {
	t.Parallel()
	s, _ := startWithRoot(t, t.TempDir(), devcluster.Options{Nodes: 1})
	s.run("ebb txn --tag v1 put a/1 x put a/2 x put b/1 x put b/2 x; ebb backup start $ROOT/b --every 1s; ebb backup run $ROOT/b")
	s.run("ebb txn del-prefix a/; ebb put b/3 paid --tag v1; ebb txn del-prefix b/")
	s.forgetAll()
	together := s.run("ebb backup run $ROOT/b; ebb history a/1 --backup $ROOT/b 2>&1").says("1 more deletion")
	_, apart, _ := strings.Cut(together.says("would LOSE 1 other write").stdout, "by itself:")
	s.run("%s", strings.ReplaceAll(apart, "--dry-run", "--yes"))
	s.run("ebb scan --all --json").has("value", "x x x x paid")
}
