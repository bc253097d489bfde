//go:build integration

package main

import (
	"testing"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

func TestUndoDoesNotReverseALaterPlainRewind(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t, "p")
	s.run("ebb put owed 0")
	beforeBoth := s.now()
	s.run("ebb txn put invoice 50 add owed 50")
	between := s.now()
	s.run("ebb txn put payment 50 add owed -50")
	s.run("ebb rewind --all --to %s --yes; ebb rewind --all --to %s --yes", between, beforeBoth)
	s.run("ebb undo 1 --yes; ebb rewinds 3 --transactions").says("kept", "rewind:2")
	s.run("ebb scan --all --json").has("value", "0")

	s.run("ebb undo 2 --yes; ebb undo 1 --yes")
	s.run("ebb scan --all --json").has("key", "invoice owed payment").has("value", "50 0 50")
}

// The second rewind switches nothing, and leaves no version.
func TestUndoDoesNotBringBackWhatALaterRewindChose(t *testing.T) {
	t.Parallel()
	for _, choice := range []string{"--only-tag bad", `--only-tag bad --where 'after.n == 1'`} {
		s, _ := startCluster(t)
		before := s.now()
		s.run(`ebb put a '{"n":1}' --tag bad; ebb put b '{"n":2}' --tag good`)
		s.run("ebb rewind --all --to %s --yes; ebb rewind --all --to %[1]s %s --yes", before, choice)
		s.run("ebb undo 1 --yes >/dev/null; ebb scan --all --json").has("key", "b")
		s.run("ebb undo 2 --yes >/dev/null; ebb undo 1 --yes >/dev/null; ebb scan --all --json").has("key", "a b")
	}
}

func TestUndoDoesNotReverseARestoreThatFoundTheKeysRight(t *testing.T) {
	t.Parallel()
	for _, repair := range []string{"rewind --all --only-tag bad", "fix --all --only-tag bad --revert", "restore $ROOT/b --all --at latest"} {
		s, _ := startWithRoot(t, t.TempDir(), devcluster.Options{Nodes: 1})
		s.run("ebb put a good; ebb put z good; ebb backup run $ROOT/b; ebb put a bad --tag bad; ebb put z bad --tag bad")
		s.run("ebb %s --yes; ebb restore $ROOT/b --key a --at latest --yes", repair).says("ebb undo 2")
		s.run("ebb undo 1 --yes; ebb rewinds 3 --transactions").says("kept", "fix:2")
		s.run("ebb scan --all --json").has("value", "good bad")
		s.run("ebb undo 2 --yes >/dev/null; ebb undo 1 --yes >/dev/null; ebb get a").prints("bad\n")
	}
}

// twiceRewound has rewind 1 take back a payment, and rewind 2 its invoice too. It returns the time that rewind 2 went back to.
func twiceRewound(t *testing.T) (s *shell, beforeBoth string) {
	s, _ = startCluster(t, "p")
	s.run("ebb put owed 0")
	beforeBoth = s.now()
	s.run("ebb txn put invoice 50 add owed 50; ebb put z 1")
	between := s.now()
	s.run("ebb txn put payment 50 add owed -50")
	s.run("ebb rewind --all --to %s --yes; ebb rewind --all --to %s --yes", between, beforeBoth)
	return s, beforeBoth
}

func TestAnUndoThatALaterRewindHeldBackLiftsNoRuling(t *testing.T) {
	t.Parallel()
	for spans, left := range map[string]string{"--all": "owed", "--key invoice --key owed": "owed z"} {
		s, beforeBoth := twiceRewound(t)
		s.run("ebb rewind %s --to %s --yes; ebb undo 2 --yes; ebb undo 3 --yes; ebb undo 1 --yes", spans, beforeBoth)
		s.run("ebb scan --all --json").has("key", left)
		s.run("ebb undo 2 --yes; ebb undo 1 --yes")
		s.run("ebb scan --all --json").has("key", "invoice owed payment z").has("value", "50 0 50 1")
	}
}

func TestAnUndoThatPutBackNothingLiftsNoRuling(t *testing.T) {
	t.Parallel()
	s, _ := twiceRewound(t)
	s.run("ebb txn put invoice void put z 2; ebb undo 2 --yes; ebb undo 1 --yes")
	s.run("ebb scan --all --json").has("value", "void 0 2")
}

func TestAnUndoThatOnlySomeWritesHeldBackLiftsItsRuling(t *testing.T) {
	t.Parallel()
	s, _ := twiceRewound(t)
	s.run("ebb put z 2; ebb undo 2 --yes; ebb undo 1 --yes")
	s.run("ebb scan --all --json").has("value", "50 0 50 2")
}

func TestAPlainRewindPastAnUndoRevivesTheRulingInItsKeys(t *testing.T) {
	t.Parallel()
	for spans, left := range map[string]string{"--all": "owed", "--key z": "invoice owed payment"} {
		s, _ := twiceRewound(t)
		clean := s.now()
		s.run("ebb undo 2 --yes; ebb rewind %s --to %s --yes; ebb undo 1 --yes", spans, clean)
		s.run("ebb scan --all --json").has("key", left)
	}
}

func TestAnUndoWithNothingToChangeLiftsNoRuling(t *testing.T) {
	t.Parallel()
	s, _ := twiceRewound(t)
	s.run("for job in 2 3 3 5 1; do ebb undo $job --yes; done")
	s.run("ebb scan --all --json").has("key", "owed").has("value", "0")
	s.run("ebb undo 2 --yes; ebb undo 1 --yes")
	s.run("ebb scan --all --json").has("value", "50 0 50 1")
}

// The undo of rewind 2 finds the invoice back already, and the undo of rewind 3 takes it off again.
func TestTheUndoOfAPlainRewindRevivesTheRulingsThatItWentBackPast(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t, "p")
	s.run("ebb put owed 0")
	beforeBoth := s.now()
	s.run("ebb txn put invoice 50 add owed 50")
	between := s.now()
	s.run("ebb txn put payment 50 add owed -50")
	s.run("for to in %s %s %[1]s; do ebb rewind --all --to $to --yes; done", between, beforeBoth)
	s.run("for job in 2 3 1; do ebb undo $job --yes; done")
	s.run("ebb scan --all --json").has("key", "owed").has("value", "0")
	s.run("ebb undo 2 --yes; ebb undo 1 --yes")
	s.run("ebb scan --all --json").has("value", "50 0 50")
}
