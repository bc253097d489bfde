package main

import (
	"errors"
	"testing"

	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

// halvesAnErasure undoes the rewind of an erasure's record, after another rewind has taken back its span delete.
func halvesAnErasure(t *testing.T, findsAKey bool) error {
	t.Parallel()
	s, _ := startCluster(t)
	if s.run("ebb put cart/1 secret"); findsAKey {
		s.run("ebb put cart/2 other")
	}
	before := s.now()
	s.run("ebb del cart/1; ebb txn put erased/cart yes del-prefix cart/")
	s.run("ebb rewind --prefix erased/ --to %s --yes; ebb rewind --prefix cart/ --to %[1]s --yes; ebb undo 1 --yes", before)
	s.run("ebb get cart/1").prints("secret\n")
	if s.run("ebb scan --prefix erased/").stdout != "" {
		return errors.New("the record of the erasure is back without its span delete")
	}
	return nil
}

func TestUndoHeedsALaterRewindOfASpanDelete(t *testing.T) {
	if err := halvesAnErasure(t, true); err != nil {
		t.Error(err)
	}
}

func TestUndoOverlooksASpanDeleteThatFoundNoKey(t *testing.T) {
	knownbug.Shows(t, "is back without its span delete", halvesAnErasure(t, false))
}
