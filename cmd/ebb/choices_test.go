//go:build integration

package main

import (
	"strings"
	"testing"
)

func TestChoosingTheDamage(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t, "c")
	s.run("ebb txn put a 9 put b 9 put c 9 put d 9 put e 9")
	before := s.now()
	s.run("ebb put a 1 --tag v1/x; ebb put b 1 --tag v1/y; ebb put c 1 --tag v2/x; ebb put d 1")
	fixed := s.now()
	s.run("ebb put e 1 --tag v1/x")
	for filter, keys := range map[string]string{
		"--only-tag v1/y --only-tag v2/x":                     "b c",
		"--tag-prefix v1/":                                    "a b e",
		"--tag-prefix v1/ --until " + fixed:                   "a b",
		"--untagged --only-tag v2/x --to " + before:           "c d",
		"--tag-prefix v1/ --leave a --leave-range c..":        "b",
		"--to " + before + " --until " + fixed + " --leave b": "a c d",
	} {
		s.run("ebb rewind --all %s --dry-run --changes --json", filter).has("key", keys)
	}
	s.run("ebb rewind --all --only-tag v1/y --only-tag v2/x --yes --json").
		has("only_tag", "").has("only_tags", "[v1/y v2/x]").has("transactions_undone", "2").has("transactions_kept", "0").has("transactions_cut", "0")
	s.run(everything).prints("a=1 b=9 c=9 d=1 e=1 ")
	s.run("ebb rewinds; ebb rewinds 1").says("the writes tagged v1/y or v2/x", "took back all 2 chosen transactions")

	late := s.run("ebb rewind --all --only-tag v1/x --to %s --dry-run", fixed).says("WARNING", "1 write")
	s.run("%s --json --changes", late.suggested("ebb rewind")).has("key", "a e")
	s.run("ebb activity --from %s", fixed).says("1, and 1 earlier")
	s.run("ebb activity --from %s --json --key a --key e", fixed).has("tags.0.earlier", "1")

	for _, how := range []string{"--dry-run", "--yes", "--yes --no-preview"} {
		s.exits(3, "ebb rewind --prefix typo/ --to %s %s", before, how).prints("")
	}
	s.run("ebb rewind --prefix a --prefix typo/ --to %s --dry-run", before).says("WARNING", "typo/")
	s.run("ebb rewinds --json").has("id", "1")
}

func TestSlipsBesideWhatMatchesAreNamed(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t, "c")
	s.run("ebb put a 1 --tag bad")
	late := s.now()
	s.run("ebb txn --tag bad put b 1 put count/n 1")
	for _, how := range []string{"--dry-run", "--yes --no-preview"} {
		s.run("ebb rewind --range a..d --prefix typo/ --only-tag bad --only-tag bda --leave cuont/ --to %s %s --json", late, how).
			says("earlier_writes", `no write tagged \"bda\"`, `nothing to leave in the prefix \"cuont/\"`, `in the prefix \"typo/\"`)
	}
	s.exits(2, `ebb rewind --all --to "$(date -d '+30 seconds' +%%T)" --yes`).says("ahead by the cluster's clock")
	s.run(everything).prints("a=1 ")
}

func TestBalancesAreNotOfferedForLeaving(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t, "counter/", "invoice/")
	s.run("for i in 1 2 3 4 5 6; do ebb txn --tag bad put invoice/$i bad put balance/$((i %% 3)) ${i}000; done")
	s.run("for i in 0 1 2; do ebb put balance/$i 1$i; done")
	for _, r := range []result{
		s.run("ebb rewind --all --only-tag bad --dry-run").says("later writes in balance/", "--dependents undo"),
		s.exits(2, "ebb rewind --prefix invoice/ --only-tag bad --dependents undo --dry-run").says("--prefix balance/"),
		s.run("ebb rewind --all --only-tag bad --yes --no-preview").says("later writes in balance/"),
	} {
		if strings.Contains(r.stdout, "--leave") {
			t.Errorf("%s advises leaving the wrong balances:\n%s", r.line, r.stdout)
		}
	}
}

func TestDependents(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t, "counter/", "invoice/")
	damageLedger(s)
	const bad = "ebb rewind --only-tag deploy-4711/issue --leave counter/ --no-counters"

	narrow := s.exits(2, "%s --prefix invoice/ --yes", bad).says("account/")
	s.exits(2, "%s --prefix invoice/ --dry-run --json", bad).has("transactions_outside", "2")
	s.run("%s --json", narrow.suggested("ebb rewind --prefix invoice/ --prefix account/")).has("transactions_undone", "2")
	s.exits(2, "%s --all --dependents undo --max-discards 0 --yes", bad)
	s.run("ebb rewinds --json").prints("")
	s.exits(2, "%s --all --dependents undo --max-discards 0 --yes --no-preview --json", bad).has("phase", "failed").says("--dry-run")
	s.run(everything).prints(damagedLedger)

	// What builds on the damage while the prompt waits is bounded by what the preview showed.
	asked := s.onTerminal("%s --all --dependents undo", bad).answer("discard 1 other transaction? [y/N]", "")
	s.run("for i in $(seq 110); do ebb put invoice/1044 $i --tag web; done")
	asked.answer("", "y\n").exits(2).says("refused")

	cut := s.run("%s --all --dependents cut --yes --json", bad).has("transactions_undone", "1").has("transactions_cut", "2").says("cut 2 transactions")
	s.run("ebb rewinds %s --transactions | cut -f2,5", cut.field("id")).says("cut\t", "invoice/1043 stays")
	s.run("ebb history account/bob --limit 2").says("rewind:", "50 (add +50)")
	s.run("ebb history account/bob --limit 2 --json").has("amount", "<nil> 50").has("value", "-2950 50")
}

func TestUndoKeepsTransactionsWhole(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t, "u/b")
	s.run("ebb txn put u/a 100 put u/b 0; T=$(ebb now); ebb txn put u/a 50 put u/b 50; ebb rewind --prefix u/ --to $T --yes; ebb txn put u/a 90 put u/c 10")
	s.run("ebb undo 1 --yes --json").has("transactions_kept", "1").has("transactions_undone", "0")
	s.run(everything).prints("u/a=90 u/b=0 u/c=10 ")
	s.run("ebb rewinds 2 --transactions | cut -f2,4").prints("kept\tput u/a 50 put u/b 50\n")
	s.exits(2, "ebb undo 1 --yes --dependents undo").says("keep, cut")
	s.run("ebb undo 1 --yes --dependents cut --json").has("transactions_cut", "1")
	s.run(everything).prints("u/a=90 u/b=50 u/c=10 ")
}

func TestNewestTagIsFoundAmongAll(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	for i := range 13 {
		s.run("ebb txn --tag busy-%d put a 1 put b 1", i)
	}
	s.run("sleep 0.3; ebb put a 2 --tag quiet")
	s.run("ebb activity").says("appeared last is quiet", "Not shown: 1 tag, of repairs or with fewer writes. Add --tags 14.")
}
