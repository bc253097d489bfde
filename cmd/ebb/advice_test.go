package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

// saying returns an error if the command's output has this text.
func (r result) saying(wrong string) error {
	if strings.Contains(r.stdout+r.stderr, wrong) {
		return fmt.Errorf("%s says %s", r.line, wrong)
	}
	return nil
}

func TestAdviceFallsShortOfASpanDeleteAcrossPrefixes(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.run("ebb txn --tag bad put acct/1 2 del-range inv/..pay0")
	s.run("ebb rewind --prefix acct/ --range inv/..pay0 --only-tag bad --dry-run")
	r := s.exits(2, "ebb rewind --prefix acct/ --only-tag bad --yes")
	_, advice, _ := strings.Cut(r.stdout+r.stderr, "Include the other keys")
	_, advice, found := strings.Cut(advice, "ebb rewind")
	if !found {
		t.Fatalf("no command is advised: %s%s", r.stdout, r.stderr)
	}
	advice, _, _ = strings.Cut(advice, "\n")
	knownbug.Shows(t, "also wrote outside", s.run("ebb rewind%s || true", advice).saying("also wrote outside the spans"))
}

func TestPreviewMisdescribesASpanDeleteThatFoundNoKey(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.run("ebb txn --tag bad del-prefix none/ put z/1 1")
	knownbug.Shows(t, "nothing to leave", s.run("ebb rewind --prefix z/ --only-tag bad --leave none/ --dry-run").saying("nothing to leave"))
	listing := s.run("ebb rewind --prefix z/ --only-tag bad --dependents cut --transactions --dry-run")
	knownbug.Shows(t, "put z/1 1", listing.saying("\tcut\tbad\tput z/1 1\t\t")) // the reason belongs between the last two tabs
}

func TestReleaseIgnoresQuoted(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.run("ebb pin add 'a b ' --prefix a/; ebb pin list").says(`"a b "`)
	knownbug.Shows(t, "no pin", s.exits(3, `ebb pin release --quoted '"a b "'`).saying("there is no pin"))
	s.run("ebb pin release 'a b '")
}

func TestPreviewMisdescribesErasedKeys(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.run("ebb txn put a 1 put t/1/due 5; ebb txn --tag bad put a 2 put t/1/due 6")
	s.run("ebb erase --prefix t/1/ --reason r --yes --timeout 1m")
	preview := s.run("ebb rewind --prefix a --prefix t/1/ --only-tag bad --no-counters --dry-run || true")
	knownbug.Shows(t, "there was no key", preview.saying("there was no key"))
}
