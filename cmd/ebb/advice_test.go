//go:build integration

package main

import (
	"fmt"
	"strings"
	"testing"
)

// saying returns an error if the command's output has this text.
func (r result) saying(wrong string) error {
	if strings.Contains(r.stdout+r.stderr, wrong) {
		return fmt.Errorf("%s says %s", r.line, wrong)
	}
	return nil
}

func (r result) lacks(wrong string) result {
	r.t.Helper()
	if err := r.saying(wrong); err != nil {
		r.t.Errorf("%v:\n%s%s", err, r.stdout, r.stderr)
	}
	return r
}

// advised runs the rewind that a refusal offers in order to include more keys.
func (s *shell) advised(refused result) result {
	s.t.Helper()
	_, advice, _ := strings.Cut(refused.stdout+refused.stderr, "Include the other keys")
	_, advice, found := strings.Cut(advice, "ebb rewind")
	if !found {
		s.t.Fatalf("no command is advised: %s%s", refused.stdout, refused.stderr)
	}
	advice, _, _ = strings.Cut(advice, "\n")
	return s.run("ebb rewind%s", advice)
}

func TestAdviceCoversASpanDeleteAcrossPrefixes(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.run("ebb split m; ebb put order/1 x; ebb txn --tag bad put acct/1 2 del-range inv/..pay0")
	s.advised(s.exits(2, "ebb rewind --prefix acct/ --only-tag bad --yes")).lacks("outside the spans")
}

func TestPreviewDescribesASpanDeleteThatFoundNoKey(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.run("ebb txn --tag bad del-prefix none/ put z/1 1")
	s.run("ebb rewind --prefix z/ --only-tag bad --leave none/ --dry-run").lacks("nothing to leave")
	s.run("ebb rewind --prefix z/ --prefix none/ --only-tag bad --leave typo/ --dry-run").says("nothing to leave").lacks("there was no key")
	s.run("ebb rewind --prefix z/ --only-tag bad --dependents cut --transactions --dry-run").says("\tcut\tbad\tput z/1 1\tit also reached outside the spans")
}

func TestQuotedReadsNamesAsListingsPrintThem(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	for _, c := range [][2]string{{"pin", "release"}, {"freeze", "release"}, {"feeds", "remove"}} {
		s.run("ebb %s add 'a b ' --prefix a/; ebb %[1]s", c[0]).says(`"a b "`)
		s.run(`ebb %s %s --quoted '"a b "'`, c[0], c[1])
		s.run(`ebb %s add --quoted '"c d "' --prefix a/ && ebb %[1]s %s 'c d '`, c[0], c[1])
	}
}

func TestErasedKeysAreNotCalledAbsentOrOutside(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.run("ebb txn put a 1 put t/ada/due 5; ebb txn --tag bad put a 2 put t/ada/due 6")
	s.run("ebb erase --prefix t/ --reason r --yes --timeout 1m")
	s.run("ebb rewind --prefix a --prefix t/ --only-tag bad --no-counters --dry-run").says("Erased, and so left out").lacks("there was no key")
	s.run("ebb rewind --prefix a --leave t/ --only-tag bad --no-counters --dry-run").lacks("nothing to leave")
	s.run("ebb transactions --all --only-tag bad").says("1 key that cannot be listed: erased keys")
	s.run("ebb rewind --all --only-tag bad --no-counters --dry-run --taken-back").says("1 key that cannot be listed: erased keys")
	s.advised(s.exits(2, "ebb rewind --prefix a --only-tag bad --no-counters --yes").lacks("t/ada")).lacks("outside the spans")
}
