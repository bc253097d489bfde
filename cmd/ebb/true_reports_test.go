//go:build integration

package main

import (
	"regexp"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

func TestKeysThatEndAsTheyWereAreNotCountedAsRestored(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	for p, filter := range map[string]string{"a/": "", "b/": "--only-tag bad"} {
		s.run("ebb txn put %[1]ssame text put %[1]ssum 5 put %[1]stotal right", p)
		to := s.now()
		s.run("ebb txn --tag bad put %[1]sjob x put %[1]ssame text add %[1]ssum 3 put %[1]stotal wrong; ebb txn --tag bad del %[1]sjob add %[1]ssum -3", p)
		s.run("ebb rewind --prefix %s --to %s %s --dry-run --json", p, to, filter).has("restored", "1").has("unchanged", "3").says(`"samples":[{"key":"` + p + `total"`)
		done := s.run("ebb rewind --prefix %s --to %s %s --yes --json", p, to, filter).has("restored", "1").has("unchanged", "3").has("discarded", "6")
		s.run("ebb rewinds %s --changes --json | grep -c '\"change\":\"unchanged\".*\"discarded\"'", done.field("id")).prints("3\n")
	}
}

func TestChangesHaveTheRewindsTimestamp(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.run("ebb txn put a right add n 100; ebb now >to; ebb txn --tag bad put a wrong put b new add n -7")
	for _, rewind := range []string{"rewind --all --only-tag bad", "undo 1", "rewind --all --to $(cat to)"} {
		done := s.run("ebb %s --yes --json", rewind)
		s.run(`ebb rewinds %s --changes --json | grep -c '"after":{[^}]*"at":"%s","tag":"rewind:%[1]s"}'`, done.field("id"), done.field("at")).prints("3\n")
	}
}

func TestAYoungClusterAdvisesOnlyReadableTimes(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.run("ebb put a 1; ebb pin add all")
	advised := regexp.MustCompile(`\((\d{16})[,)]`)
	for _, r := range []result{s.exits(4, "ebb rewind --all --to -2d --dry-run 2>&1"), s.exits(4, "ebb pin add old --at -2d 2>&1"), s.run("ebb status | grep Pins")} {
		times := advised.FindAllStringSubmatch(r.stdout, -1)
		if len(times) == 0 || strings.Contains(r.stdout, "from expiring") {
			t.Fatalf("it names no time, or advises a pin:\n%s", r.stdout)
		}
		s.run("ebb export --all --as-of %s", times[len(times)-1][1])
	}
}

func TestAFollowUpTakesBackOnlyWhatStayed(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.run("ebb put q/1 bad --tag billing; ebb put q/2 bad --tag billing; ebb put q/1 edited --tag web")
	offer := s.run("ebb rewind --prefix q/ --only-tag billing --yes | grep -e '--dependents undo' | sed s/--dry-run/--yes/").suggested("ebb rewind")
	s.run("ebb put q/2 good --tag billing; ebb put q/3 good --tag billing; ebb put q/3 edited --tag web")
	s.run("ebb rewinds 1").says(strings.TrimSuffix(offer, " --yes"))
	s.run("%s --json", offer).has("max_discards", "2")
	s.run("ebb scan --all").prints("q/2\tgood\nq/3\tedited\n")
	s.run("! ebb rewinds 1 | grep 'those that stay'")
	s.run("ebb undo 2 --yes && ebb rewinds 1 | grep 'those that stay'")
}

func TestAFreezeWarnsOfAWriterThatNeverWrote(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.run("ebb put a 1 --tag deploy-4711")
	s.run("ebb freeze add typo --all --only-tag deploy-4711 --only-tag depoly-4711").says("no writes tagged depoly-4711:")
	s.run("! ebb freeze add right --all --tag-prefix deploy- 2>&1 | grep WARNING")
}

func TestWholeTransactionsThatAnUndoTakesForCutAreUnchecked(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	before := s.now()
	s.run("ebb pin add held --prefix a/; for i in 1 2; do ebb txn put a/$i paid put b/$i paid; done; ebb put c/1 slip")
	s.run("ebb rewind --prefix a/ --to %s --yes; ebb rewind --prefix c/ --to %[1]s --yes", before)
	after := s.now()
	s.run("ebb retention 3s --yes")
	s.awaitExpiry(after)
	s.eventually("(ebb undo 1 --dry-run 2>&1 || true) | grep 'later rewind may have'")
	// A replica that still has the history counts both as whole.
	cut := s.run("ebb undo 1 --dependents cut --yes --json").field("transactions_cut")
	t.Logf("%s of 2 whole transactions are taken for cut", cut)
	s.run("ebb rewinds 3 --json").has("transactions_unchecked", cut)
	s.run("! ebb rewinds 3 | grep 'It cut'")
	s.run("ebb scan --all --keys-only").prints("a/1\na/2\nb/1\nb/2\n")
}

func TestTakingBackAnImportAsksAboutCounters(t *testing.T) {
	t.Parallel()
	s, _ := startWith(t, devcluster.Options{Nodes: 1, Undeclared: true})
	s.write("rows.csv", "key,value\nnumber,12\n")
	takeBack := s.run("ebb put number 10 >&2; ebb import rows.csv --json").field("rewind")
	s.exits(2, "ebb add number 3; %s --yes", takeBack).says("has not declared its counters")
}
