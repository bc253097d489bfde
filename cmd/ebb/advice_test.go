//go:build integration

package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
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

func TestAdviceCountsWhatALargeRewindWouldDiscard(t *testing.T) {
	t.Parallel()
	s, _ := startWith(t, devcluster.Options{Nodes: 1})
	s.run(`seq 12000 | sed 's/.*/{"key":"k\/&","value":"bad"}/' > rows; ebb import rows --tag v2; sed s/bad/paid/ rows | ebb import --tag pay`)
	s.run("ebb rewind --prefix k/ --only-tag v2 --dry-run").says("DISCARDS 12,000 good transactions, by pay (12,000 writes)")
	s.run("ebb put k/new bad --tag v2; ebb rewind --prefix k/ --only-tag v2 --yes").says("what each way would lose").lacks("--dependents undo")
}

func TestAdviceKeepsRowsThatWereWrongFromTheStart(t *testing.T) {
	t.Parallel()
	s, _ := startWith(t, devcluster.Options{Nodes: 1})
	s.run(`ebb check add tax --prefix invoice/ --require 'value.tax == 1'; ebb txn --tag v2 put index/1 1 put invoice/1 '{"tax": 9}'`)
	s.eventually("ebb status | grep -q 'ebb check show tax'")
	s.run("ebb status --check").says("BROKEN CHECKS", "1 break, the first by v2").lacks("Healthy")
	s.run("ebb check show tax").says("wrong from the start", "--prefix invoice/ --only-tag v2", "--set").lacks("--revert")
	for _, repair := range []string{"rewind", "fix --revert"} {
		s.run("ebb %s --all --only-tag v2 --dry-run", repair).says("It DELETES 2 keys", "--set", "with a draft").lacks("revert only those fields")
	}
}

func TestActivityLeadsToTheFixOfInvoicesThatWereWrongFromTheStart(t *testing.T) {
	t.Parallel()
	s, _ := startWith(t, devcluster.Options{Nodes: 1})
	from := s.now()
	s.run(`sleep 1; ebb txn --tag v2 put index/1 1 put invoice/1 '{"tax": 9}'`) // a tag in the chart's first column is not new
	rewind := s.run("ebb activity --prefix invoice/ --bucket 1s --from %s", from).suggested("ebb rewind")
	s.exits(2, "%s", rewind).says("It DELETES 1 key", "ebb fix --prefix invoice/ --only-tag v2", "--set", "with a draft")
}
