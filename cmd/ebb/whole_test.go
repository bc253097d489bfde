package main

import (
	"errors"
	"fmt"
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

func TestExpiredLeaveLetsARepairHalveATransaction(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.run("ebb txn put account/1 100 put ledger/1 0; ebb pin add damage --prefix account/")
	to := s.now()
	s.run("ebb txn --tag bad add account/1 -30 add ledger/1 30")
	after := s.now()
	s.run("ebb retention 3s --yes")
	s.awaitExpiry(after)
	// It is refused until the range has given up the history of the left keys.
	s.eventually("ebb rewind --prefix account/ --leave counter/ --only-tag bad --yes --to " + to)
	var verdict error
	if s.run("ebb get account/1; ebb get ledger/1").stdout == "100\n30\n" {
		verdict = errors.New("half of the payment is taken back")
	}
	knownbug.Shows(t, "^half of the payment", verdict)
}

// Without cut, the same undo is refused, since it cannot see what the second rewind switched.
func TestUndoThatCutsCallsAHalfWhole(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	before := s.now()
	s.run("ebb pin add held --prefix a/; ebb txn put a/1 paid put b/1 paid")
	s.run("ebb rewind --prefix a/ --to %s --yes; ebb rewind --prefix b/ --to %[1]s --yes", before)
	after := s.now()
	s.run("ebb retention 3s --yes")
	s.awaitExpiry(after)
	s.eventually("(ebb undo 1 --dry-run 2>&1 || true) | grep 'later rewind may have'")
	var verdict error
	if cut := s.run("ebb undo 1 --dependents cut --yes --json").field("transactions_cut"); cut != "1" {
		verdict = fmt.Errorf("%s transactions are said to be cut", cut)
	}
	s.run("ebb scan --all").prints("a/1\tpaid\n")
	knownbug.Shows(t, "^0 transactions", verdict)
}
