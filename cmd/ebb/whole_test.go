//go:build integration

package main

import (
	"errors"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

func TestNamedTransactionOutsideTheSpansIsNotFound(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.write("rows.csv", "key,value\na/1,bad\nb/1,bad\n") // the rows share a timestamp
	s.run("ebb import rows.csv --tag bad; ebb put a/1 later")
	id := s.run("ebb rewind --all --only-tag bad --dry-run --transactions --json | head -1").field("id")
	for _, how := range []string{"", "--no-preview"} {
		s.exits(3, "ebb rewind --prefix b/ --only-transaction %s --dependents undo --yes %s", id, how)
	}
	s.run("ebb rewind --prefix a/ --only-transaction %s --dependents undo --yes --json", id).has("transactions_undone", "1")
}

func TestExpiredLeaveHalvesNoTransaction(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.run("ebb txn put account/1 100 put ledger/1 0; ebb pin add damage --prefix account/")
	to := s.now()
	s.run("ebb txn --tag bad add account/1 -30 add ledger/1 30")
	s.run("ebb txn --tag worse add account/1 -5 add counter/1 1")
	replaced := s.run("ebb add counter/1 1 --json").field("at")
	after := s.now()
	s.run("ebb retention 3s --yes")
	s.awaitExpiry(after)
	s.awaitCollection(replaced)
	repair := "ebb rewind --prefix account/ --leave counter/ --no-counters --to " + to
	s.eventually("(" + repair + " --only-tag worse --dry-run 2>&1 || true) | grep 'is gone'")
	for _, how := range []string{"", "--no-preview", "--dependents undo"} {
		s.exits(2, "%s --only-tag bad --yes %s", repair, how).says("leave every key that is not pinned")
	}
	s.run("ebb get account/1; ebb get ledger/1").prints("65\n30\n")

	// Nothing tells the other transaction, whose write to the counter has been replaced, from that one.
	s.run("(%s --only-tag worse --dry-run || true) | grep -e --leave-range | sed s/--dry-run/--yes/ >advised", repair)
	s.run("sh advised; ebb rewinds --json | head -1 >record")
	s.run("cat record").has("transactions_undone", "1").has("transactions_cut", "0")
	s.run("%s --only-tag bad --dependents cut --yes --json", repair).has("transactions_cut", "1")
	s.run("ebb get account/1; ebb get counter/1").prints("100\n2\n")
}

func TestUndoThatCutsCallsNoHalfWhole(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	before := s.now()
	s.run("ebb pin add held --prefix a/; ebb txn put a/1 paid put b/1 paid; ebb txn put a/2 paid put a/3 paid")
	s.run("ebb rewind --prefix a/ --to %s --yes; ebb rewind --prefix b/ --to %[1]s --yes", before)
	after := s.now()
	s.run("ebb retention 3s --yes")
	s.awaitExpiry(after)
	s.eventually("(ebb undo 1 --dry-run 2>&1 || true) | grep 'later rewind may have'")
	s.awaitCollection(s.run("ebb rewinds 2 --json").field("at"))
	s.run("ebb undo 1 --dependents cut --yes --json").has("transactions_cut", "1").has("transactions_unchecked", "1").has("transactions_undone", "1")
	s.run("ebb rewinds 3 --transactions --json").has("fate", "cut")
	s.run("ebb scan --all").prints("a/1\tpaid\na/2\tpaid\na/3\tpaid\n")
}

func TestPinnedUndoOutlastsOtherTenantsRewinds(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	before := s.now()
	s.run("ebb pin add held --prefix t1/; for t in t1 t2 t3; do ebb txn put $t/invoice 30 add $t/account 30; done")
	s.run("ebb txn put t1/note 1 put t3/note 1")
	s.run("for p in t1/invoice t1/note t2/ t3/; do ebb rewind --prefix $p --to %s --yes; done", before)
	after := s.now()
	s.run("ebb retention 3s --yes")
	s.awaitExpiry(after)
	s.eventually("(ebb undo 2 --dry-run 2>&1 || true) | grep 'later rewind may have'")
	s.awaitCollection(s.run("ebb rewinds 4 --json").field("at"))
	s.run("ebb undo 1 --yes --json").has("transactions_undone", "1")
	s.run("ebb scan --all").prints("t1/account\t30\nt1/invoice\t30\n")
}

// rewindBesideATenant rewinds part of a transaction in a/, whose other key has been written again, and returns its To and its commit.
func (s *shell) rewindBesideATenant() (before, commit string) {
	before = s.now()
	s.run("ebb txn put a/invoice 30 put a/account 30; ebb put a/account 31; ebb put b/x 1")
	return before, s.run("ebb rewind --prefix a/invoice --to %s --yes --json | tail -1", before).field("at")
}

// outliveOtherTenant returns once the ranges have given up the history of b/ at its rewind, which goes back to a time.
func (s *shell) outliveOtherTenant(to string) {
	s.run("ebb put b/x 2; ebb rewind --prefix b/ --to %s --yes", to)
	// The undo of this one is refused once that is so, since the rest of its transaction is not pinned.
	from := s.now()
	s.run("ebb pin add probe --prefix c/; ebb txn put c/x 1 put d/x 1; for p in c/ d/; do ebb rewind --prefix $p --to %s --yes; done; ebb retention 3s --yes", from)
	s.eventually("(ebb undo 3 --dry-run 2>&1 || true) | grep 'later rewind may have'")
	s.awaitCollection(s.run("ebb rewinds 4 --json").field("at"))
}

func TestPinAtACommitKeepsItsUndoBesideOtherTenantsRewinds(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	before, commit := s.rewindBesideATenant()
	s.run("ebb pin add undo --prefix a/ --at %s", commit)
	s.outliveOtherTenant(before)
	s.run("ebb undo 1 --yes; ebb get a/invoice | grep -x 30")
}

// pinTooLate pins a/ once only the commit is left of its history, and the other tenant's rewind to a time has left the window.
func (s *shell) pinTooLate(commit, to string) {
	const bridge = "preview/console-0123456789abcdef" // only a named pin keeps more than it says
	s.run("ebb pin add %s --prefix a/ --at $((%s - 1))", bridge, commit)
	s.outliveOtherTenant(to)
	s.run("ebb pin add late --prefix a/ --at %s; ebb pin release %s", commit, bridge)
}

// A rewind that goes back less far cannot have had any of the transaction.
func TestLatePinKeepsAnUndoBesideRewindsOfLaterWrites(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	_, commit := s.rewindBesideATenant()
	s.pinTooLate(commit, s.now())
	s.run("ebb undo 1 --yes; ebb get a/invoice | grep -x 30")
}

// undoOnceCollected returns the refusal of the first rewind's undo, if any. Until collection has come by, an undo still finds what it needs.
func (s *shell) undoOnceCollected() error {
	s.run("for i in $(seq 150); do ebb undo 1 --dry-run || break; sleep 0.2; done")
	if said := s.run("ebb undo 1 --yes 2>&1 || true").stdout; strings.Contains(said, "history is gone") {
		return errors.New(said)
	}
	s.run("ebb get a/invoice").prints("30\n")
	return nil
}

func TestLatePinLosesAnUndoToAnotherTenantsRewind(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	before, commit := s.rewindBesideATenant()
	s.pinTooLate(commit, before)
	knownbug.Shows(t, "a later rewind may have switched", s.undoOnceCollected())
}

// Each pin starts after the transaction, but comes while that can still be read.
func TestPinKeepsTheTransactionsThatAnUndoNeeds(t *testing.T) {
	t.Parallel()
	for name, scene := range map[string]func(*shell){
		"before the commit": func(s *shell) {
			before, commit := s.rewindBesideATenant()
			s.run("ebb pin add late --prefix a/ --at $((%s - 1))", commit)
			s.outliveOtherTenant(before)
		},
		"added before the rewind": func(s *shell) {
			before := s.now()
			s.run("ebb txn put a/invoice 30 put a/account 30; ebb put a/account 31; ebb put b/x 1")
			s.run("ebb pin add first --prefix a/ --at %s; ebb rewind --prefix a/invoice --to %s --yes", s.now(), before)
			s.outliveOtherTenant(before)
		},
		"one for each key": func(s *shell) {
			before, commit := s.rewindBesideATenant()
			s.run("for k in invoice account; do ebb pin add $k --prefix a/$k --at $((%s - 1)); done", commit)
			s.outliveOtherTenant(before)
		},
		"one for each key, added before the rewind": func(s *shell) {
			before := s.now()
			s.run("ebb txn put a/invoice 30 put a/account 30; ebb put a/account 31; ebb put b/x 1")
			s.run("for k in invoice account; do ebb pin add $k --prefix a/$k --at %s; done; ebb rewind --prefix a/invoice --to %s --yes", s.now(), before)
			s.outliveOtherTenant(before)
		},
		"extended from other keys": func(s *shell) {
			before, commit := s.rewindBesideATenant()
			s.run("ebb pin add grown --prefix z/ --at $((%s - 1)); ebb pin add grown --prefix a/ --at %s", commit, s.now())
			s.outliveOtherTenant(before)
		},
		"with a span that has lost that time": func(s *shell) {
			before, commit := s.rewindBesideATenant()
			s.run("ebb pin add incident --prefix a/ --at %s; ebb pin add other --prefix z/ --at $((%s - 1))", before, commit)
			s.outliveOtherTenant(before)
			s.run("ebb pin add wide --prefix a/ --prefix z/ --at %s; ebb pin release incident", commit)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, _ := startCluster(t)
			scene(s)
			if err := s.undoOnceCollected(); err != nil {
				t.Error(err)
			}
		})
	}
}
