//go:build integration

package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

// startWithCounters backs up two counters at 3, and returns the command that restores that moment. setting is the flag that names them.
func startWithCounters(t *testing.T, setting string) (s *shell, restore string) {
	t.Helper()
	s, _ = startWithRoot(t, t.TempDir(), devcluster.Options{Nodes: 1})
	s.run("ebb settings --no-counters; ebb settings %s n/; ebb txn add n/a 3 add n/b 3 put t/3 good; ebb backup start $ROOT/b --every 1h", setting)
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
	s, restore := startWithCounters(t, "--always-leave")
	s.run("ebb txn add n/a 4 add n/b 6; ebb txn --force del-prefix t/ del-prefix n/a put n/b 1; ebb add n/a 1")
	s.exits(2, "%s", restore).says(`"n/a" from 7 to 1`, `"n/b" from 9 to 1`)
	s.run("%s --raise-counters", restore)
	s.run("ebb scan --all").prints("n/a\t7\nn/b\t9\nt/3\tgood\n")
}

func TestARestoreRaisesACounterPastDrawsThatOnlyTheBackupsHave(t *testing.T) {
	t.Parallel()
	s, restore := startWithCounters(t, "--always-leave")
	s.run("cp -r $ROOT/b $ROOT/old")
	s.run("ebb txn add n/a 4 add n/b 1; ebb txn --force del-prefix t/ del n/a; ebb backup run $ROOT/b --full; ebb add n/a 1")
	s.forgetDraws("ebb backup run $ROOT/b; " + strings.Replace(restore, "$ROOT/b", "$ROOT/old", 1)) // each backup moves the job's pin on
	s.run("ebb add n/b 5; ebb del n/b --force; %s --raise-counters", restore)
	s.run("ebb scan --all").prints("n/a\t7\nn/b\t9\nt/3\tgood\n")
}

func TestARestoreDoesNotRaiseACounterWhoseDrawsAreForgotten(t *testing.T) {
	t.Parallel()
	s, restore := startWithCounters(t, "--always-leave")
	s.run("ebb backup stop $ROOT/b; ebb add n/a 4; ebb txn --force del-prefix t/ del n/a")
	s.forgetDraws(restore)
	for _, flags := range []string{"", "--raise-counters", "--raise-counters --no-preview"} {
		s.exits(2, "%s %s", restore, flags).says(`"n/a" from at least 3 to 0`, "ebb add")
	}
	s.run("ebb scan --all").prints("n/b\t3\n")
	s.run("ebb add n/a 100; %s", restore)
	s.run("ebb scan --all").prints("n/a\t100\nn/b\t3\nt/3\tgood\n")
}

func TestARestoreIsRefusedForADeclaredCounterThatWasForcedLowerBeforeTheWindow(t *testing.T) {
	t.Parallel()
	s, restore := startWithCounters(t, "--counters")
	s.run("ebb backup stop $ROOT/b; ebb add n/a 4; ebb txn --force del-prefix t/ put n/a 1")
	s.forgetDraws(restore)
	for _, flags := range []string{"", "--raise-counters", "--raise-counters --no-preview", "--ignore-always-leave"} {
		s.exits(2, "%s %s", restore, flags).says(`"n/a" from at least 3 to 1`, "ebb add")
	}
	s.run("ebb scan --all").prints("n/a\t1\nn/b\t3\n")
	s.run("ebb add n/a 100; %s", restore)
	s.run("ebb scan --all").prints("n/a\t101\nn/b\t3\nt/3\tgood\n")
}

func TestARestoreRaisesACounterThatFellButIsNotBelowTheBackups(t *testing.T) {
	t.Parallel()
	for _, setting := range []string{"--counters", "--always-leave"} {
		for _, past := range []bool{false, true} {
			t.Run(fmt.Sprint(setting, " past the window: ", past), func(t *testing.T) {
				t.Parallel()
				s, restore := startWithCounters(t, setting)
				s.run("ebb txn add n/a 4 add n/b 4 add n/new 7; ebb txn --force del-prefix t/ put n/a 5 put n/b 1 put n/new 2; ebb add n/b 4")
				if setting == "--always-leave" {
					s.run("ebb put n/sent 17; ebb del n/sent") // as in an outbox
				}
				if past {
					s.run("ebb settings --retention 3s --yes")
					s.eventually(fmt.Sprintf("ebb backup run $ROOT/b; ! ebb get n/a --as-of %s", s.now()))
					s.run("sleep 3; ebb backup run $ROOT/b") // the ranges keep history a little longer than they serve it
				}
				s.exits(2, "%s", restore).says(`"n/a" from 7 to 5`, `"n/b" from 7 to 5`, `"n/new" from 7 to 2`)
				s.exits(2, "%s --no-preview", restore).says("--raise-counters")
				s.run("%s --raise-counters", restore)
				s.run("ebb scan --all").prints("n/a\t7\nn/b\t7\nn/new\t7\nt/3\tgood\n")
			})
		}
	}
}

func TestADeletedCounterKeepsItsNumberPastTheWindow(t *testing.T) {
	t.Parallel()
	s, restore := startWithCounters(t, "--counters")
	s.run("ebb backup stop $ROOT/b; ebb txn add n/a 4 add n/b 4 add n/new 7 put t/gone x; ebb txn --force del-prefix t/ del-prefix n/")
	deleted := s.now()
	s.run("ebb settings --retention 3s --yes")
	s.eventually(fmt.Sprintf("! ebb get n/a --as-of %s", deleted))
	s.run("ebb add n/b 1").prints("8\n")
	s.exits(2, "%s", restore).says(`"n/a", deleted at 7`).lacks("n/b").lacks("n/new")
	s.run("%s --raise-counters", restore)
	s.run("ebb scan --all").prints("n/a\t7\nn/b\t8\nt/3\tgood\n")
	s.run("ebb backup run $ROOT/whole >&2; ebb add n/new 1").prints("8\n")

	restored, _ := startWithRoot(t, strings.TrimSpace(s.run("echo $ROOT").stdout), devcluster.Options{Nodes: 1, Unformed: true})
	restored.run("ebb init --restore $ROOT/whole; ebb ranges confirm counters")
	restored.run("ebb add n/new 1").prints("8\n")
}

func TestARestoreFindsACounterThatOnlyTheBackupKnowsAsDeleted(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	s, _ := startWithRoot(t, root, devcluster.Options{Nodes: 1})
	s.run("ebb settings --counters n/; ebb txn add n/a 9 add n/b 9 add n/c 9 put t/9 good; ebb txn --force del-prefix n/; ebb backup run $ROOT/b")
	const restore = "ebb restore $ROOT/b --prefix t/ --at latest --yes"
	s.run(restore).lacks("n/a") // this cluster still has the numbers

	other, _ := startWithRoot(t, root, devcluster.Options{Nodes: 1})
	other.run("ebb settings --counters n/; ebb txn add n/b 2 add n/c 20")
	other.exits(2, restore).says(`"n/a" from at least 9 to 0`)
	other.run("ebb add n/a 9")
	other.exits(2, restore).says(`"n/b" from at least 9 to 2`)
	other.run("ebb add n/b 7; %s", restore)
	other.run("ebb scan --all").prints("n/a\t9\nn/b\t9\nn/c\t20\nt/9\tgood\n")
}
