//go:build integration

package main

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

// startWithCounters backs up two counters at 3, and returns the command that restores that moment.
func startWithCounters(t *testing.T) (s *shell, restore string) {
	t.Helper()
	s, _ = startWithRoot(t, t.TempDir(), devcluster.Options{Nodes: 1})
	s.run("ebb settings --counters n/; ebb txn add n/a 3 add n/b 3 put t/3 good; ebb backup start $ROOT/b --every 1h")
	good := s.now()
	s.run("ebb backup run $ROOT/b")
	return s, fmt.Sprintf("ebb restore $ROOT/b --prefix t/ --at %s --yes", good)
}

// forgetDraws waits until the cluster's history no longer reaches the backups that a restore names.
func (s *shell) forgetDraws(restore string) {
	s.t.Helper()
	s.run("ebb settings --retention 3s --yes")
	s.eventually(restore + " 2>refusal || cat refusal; grep 'cannot know' refusal")
}

func TestARestoreRaisesACounterPastDrawsThatOnlyTheClusterHas(t *testing.T) {
	t.Parallel()
	s, restore := startWithCounters(t)
	s.run("ebb txn add n/a 4 add n/b 6; ebb txn --force del-prefix t/ del-prefix n/a put n/b 1; ebb add n/a 1")
	s.exits(2, "%s", restore).says(`"n/a" from 7 to 1`, `"n/b" from 9 to 1`)
	s.run("%s --raise-counters", restore)
	s.run("ebb scan --all").prints("n/a\t7\nn/b\t9\nt/3\tgood\n")
}

func TestARestoreRaisesACounterPastDrawsThatOnlyTheBackupsHave(t *testing.T) {
	t.Parallel()
	s, restore := startWithCounters(t)
	s.run("cp -r $ROOT/b $ROOT/old")
	s.run("ebb txn add n/a 4 add n/b 1; ebb txn --force del-prefix t/ del n/a; ebb backup run $ROOT/b --full; ebb add n/a 1")
	s.forgetDraws("ebb backup run $ROOT/b; " + strings.Replace(restore, "$ROOT/b", "$ROOT/old", 1)) // each backup moves the job's pin on
	s.run("ebb add n/b 5; ebb del n/b --force; %s --raise-counters", restore)
	s.run("ebb scan --all").prints("n/a\t7\nn/b\t9\nt/3\tgood\n")
}

func TestARestoreDoesNotRaiseACounterWhoseDrawsAreForgotten(t *testing.T) {
	t.Parallel()
	s, restore := startWithCounters(t)
	s.run("ebb backup stop $ROOT/b; ebb add n/a 4; ebb txn --force del-prefix t/ del n/a")
	s.forgetDraws(restore)
	for _, flags := range []string{"", "--raise-counters", "--raise-counters --no-preview"} {
		s.exits(2, "%s %s", restore, flags).says(`"n/a" from at least 3 to 0`, "ebb add")
	}
	s.run("ebb scan --all").prints("n/b\t3\n")
	s.run("ebb add n/a 100; %s", restore)
	s.run("ebb scan --all").prints("n/a\t100\nn/b\t3\nt/3\tgood\n")
}

func TestARestoreMissesACounterThatFellButIsNotBelowTheBackups(t *testing.T) {
	t.Parallel()
	s, restore := startWithCounters(t)
	s.run("ebb add n/a 4; ebb txn --force del-prefix t/ put n/a 5; %s --raise-counters", restore)
	var verdict error
	if next := strings.TrimSpace(s.run("ebb add n/a 1").stdout); next != "8" {
		verdict = fmt.Errorf("the draw after 7 is %s", next)
	}
	knownbug.Shows(t, "the draw after 7 is 6", verdict)
}

func TestARestoreWithUntilChangesNothingAfterItsUndo(t *testing.T) {
	t.Parallel()
	s, restore := startWithCounters(t)
	s.run("ebb put t/3 bad")
	restore += " --until " + s.now()
	s.run("%s --yes", s.run("%s", restore).suggested("ebb undo"))
	again := s.run("%s 2>&1", restore).stdout
	var verdict error
	if s.run("ebb get t/3").stdout != "good\n" {
		verdict = errors.New(again)
	}
	knownbug.Shows(t, "changes nothing", verdict)
	s.run("ebb undo 2 --yes")
	s.run("ebb get t/3").prints("good\n")
}
