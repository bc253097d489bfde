//go:build integration

package main

import (
	"errors"
	"strings"
	"testing"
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

func TestUndoHeedsALaterRewindOfASpanDeleteThatFoundNoKey(t *testing.T) {
	if err := halvesAnErasure(t, false); err != nil {
		t.Error(err)
	}
}

func TestRepairIsRefusedForASpanDeleteOutsideItsSpans(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.run("ebb split d; ebb txn --tag bad put erased/cart yes del-prefix cart/")
	s.exits(2, "ebb rewind --prefix erased/ --only-tag bad --yes").says("also wrote outside the spans", "--prefix cart/")
	s.run("ebb rewind --prefix erased/ --only-tag bad --leave cart/ --dry-run")
	s.run("ebb rewind --prefix erased/ --prefix cart/ --only-tag bad --yes; ebb scan --prefix erased/").says("the one chosen transaction", "0 keys")
}

func TestPlainPreviewCountsTheCutOfASpanDeleteThatFoundNoKey(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.run("ebb split cart/5; ebb put cart/1 secret")
	before := s.now()
	s.run("ebb del cart/1; ebb txn put erased/cart yes del-prefix cart/")
	for spans, outside := range map[string]string{
		"--prefix cart/":                   "erased/",
		"--prefix erased/":                 "cart/",
		"--prefix erased/ --prefix cart/1": "cart/",
		"--prefix erased/ --prefix cart/":  "",
		"--prefix erased/ --leave cart/":   "",
	} {
		r := s.run("ebb rewind %s --to %s --dry-run", spans, before)
		if outside != "" {
			r.says("1 transaction after that time also wrote outside the spans", "only in part", outside)
		} else if strings.Contains(r.stdout+r.stderr, "only in part") {
			t.Errorf("the preview of %s names a cut: %s%s", spans, r.stdout, r.stderr)
		}
	}
}
