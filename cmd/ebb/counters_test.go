//go:build integration

package main

import (
	"fmt"
	"testing"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

func TestEveryRepairAsksUntilCountersAreDeclared(t *testing.T) {
	t.Parallel()
	s, _ := startWithRoot(t, t.TempDir(), devcluster.Options{Nodes: 1, Undeclared: true})
	s.run("ebb txn add next 1 put invoice/1 good; ebb backup run $ROOT/b; ebb settings --always-leave outbox/").says("not declared")
	repairs := []string{"ebb rewind --all --only-tag bad", "ebb rewind --all --to " + s.now(), "ebb restore $ROOT/b --all --at latest"}
	draws := 1
	repair := func(line string) {
		t.Helper()
		draws++
		s.run("ebb txn --tag bad add next 1 put invoice/1 bad; %s --yes", line)
		s.run("ebb get next; ebb get invoice/1").prints(fmt.Sprint(draws, "\ngood\n"))
	}
	for _, line := range repairs {
		s.run("ebb put invoice/1 bad --tag bad")
		s.exits(2, "%s --yes", line).says("ebb settings --counters PREFIX").lacks("--dry-run")
		repair(line + " --leave next --no-counters")
	}
	s.run("ebb settings --counters next --json").has("counters_declared", "true")
	for _, line := range repairs {
		repair(line)
		repair(line + " --ignore-always-leave --no-counters")
	}
	s.run("ebb audit --action settings").says("counters", "next")
}

func TestOnlyAnAdministratorLowersACounter(t *testing.T) {
	t.Parallel()
	s := startSecure(t)
	s.run("ebb users add app >token; ebb users grant app read,write --all; ebb settings --counters counter/; ebb add counter/a 5")
	s.write("rows.jsonl", `{"key":"counter/a","value":"2"}`+"\n")
	for _, write := range []string{"put counter/a 1", "add counter/a -1", "del counter/a", "txn del-prefix counter/", "txn put x y del counter/a", "import rows.jsonl"} {
		s.run("ebb %s 2>&1 || true", write).says("is a counter")
		s.run("ebb %s --force --token-file token 2>&1 || true", write).says("admin")
		s.run("ebb get counter/a").prints("5\n")
		s.run("ebb %s --force; ebb put counter/a 5 --force", write)
	}
	s.exits(2, "ebb put note text; ebb settings --counters no").says("holds no whole number", "--always-leave")
}

func TestALeftNumberThatTheDamageDeletedIsRaisedFirst(t *testing.T) {
	t.Parallel()
	s, _ := startWithRoot(t, t.TempDir(), devcluster.Options{Nodes: 1})
	s.run("ebb settings --always-leave counter/; ebb txn add counter/t7 3 put invoice/t7/1 100; ebb backup run $ROOT/b")
	const damage = "ebb txn --tag oops del-prefix invoice/t7/ del counter/t7"
	s.run(damage)
	s.run("%s", s.exits(2, "ebb rewind --all --only-tag oops --yes").says(`"counter/t7" from 3 to 0`).suggested("ebb add"))
	s.run("ebb rewind --all --only-tag oops --yes")
	s.run("ebb scan --all").prints("counter/t7\t3\ninvoice/t7/1\t100\n")

	s.run(damage)
	const restore = "ebb restore $ROOT/b --all --at latest"
	s.exits(2, "%s --yes", restore).says(`"counter/t7" from 3 to 0`, "--raise-counters")
	s.run("%s --raise-counters --dry-run", restore).says("first raises", `"counter/t7" from 3 to 0`)
	s.run("ebb scan --all").prints("")
	s.run("%s --raise-counters --yes", restore)
	s.run("ebb scan --all").prints("counter/t7\t3\ninvoice/t7/1\t100\n")

	s.run(damage) // as if it were an outbox of numbers
	s.run("ebb rewind --all --only-tag oops --ignore-always-leave --leave counter/ --yes")
	s.run("ebb scan --all").prints("invoice/t7/1\t100\n")
}

func TestARestoreIsRefusedForANumberOutsideItsSpans(t *testing.T) {
	t.Parallel()
	s, _ := startWithRoot(t, t.TempDir(), devcluster.Options{Nodes: 1})
	s.run("ebb settings --always-leave counter/; ebb txn add counter/t7 3 put invoice/t7/1 100 add counter/t8 5; ebb backup run $ROOT/b")
	s.run("ebb txn del-prefix invoice/t7/ del counter/t7; ebb erase --key counter/t8 --reason asked --yes")
	const restore = "ebb restore $ROOT/b --prefix invoice/t7/ --at latest --yes"
	s.exits(2, restore).says(`"counter/t7" from 3 to 0`, "--raise-counters").lacks("counter/t8")
	s.run("%s --raise-counters", restore)
	s.run("ebb scan --all").prints("counter/t7\t3\ninvoice/t7/1\t100\n")
}

func TestARefusalDoesNotNameAnotherTenantsNumber(t *testing.T) {
	t.Parallel()
	s := startSecure(t)
	s.run("ebb users add u >token; ebb users grant u read,history,rewind --prefix own/; ebb settings --counters foreign/; ebb add foreign/next 3")
	s.run("ebb txn --tag bad --force put own/invoice wrong del foreign/next")
	s.exits(2, "ebb rewind --prefix own/ --only-tag bad --yes --token-file token").says("deleted or lowered a number", "You may not read").lacks("foreign").lacks("--dependents")
	s.run("ebb add foreign/next 3; ebb rewind --prefix own/ --only-tag bad --yes --token-file token").lacks("foreign")
}

func TestAForcedWriteIsInTheAuditLog(t *testing.T) {
	t.Parallel()
	s, _ := startWith(t, devcluster.Options{Nodes: 1})
	s.run("ebb settings --counters n/; ebb add n/a 3; ebb put n/a 1 --force")
	s.run("for i in $(seq 300); do ebb audit --action forced | grep forced && break; sleep 0.2; done").says("forced write", "1 request")
}

func TestAFixIsRefusedIfAnotherWriterLoweredTheCounter(t *testing.T) {
	t.Parallel()
	s, _ := startWith(t, devcluster.Options{Nodes: 1})
	s.run("ebb settings --counters n/; ebb txn add n/a 3 put invoice/3 100; ebb put n/a 0 --force; ebb del invoice/3 --tag bad")
	const fix = "ebb fix --revert --prefix invoice/ --only-tag bad --yes"
	s.exits(2, fix).says("deleted or lowered a number")
	s.run("! %s --no-preview && ! ebb get invoice/3", fix).says("deleted or lowered a number")
	s.run("ebb add n/a 3; %s", fix)
	s.run("ebb get invoice/3").prints("100\n")
}

func TestADeclarationHoldsThoughANodeIsDown(t *testing.T) {
	t.Parallel()
	s, c := startWith(t, devcluster.Options{Nodes: 3})
	c.Kill(2)
	s.run("ebb settings --counters n/ --timeout 1m; ebb add n/a 10 --timeout 1m")
	if err := c.Restart(2); err != nil {
		t.Fatal(err)
	}
	s.exits(2, "ebb put n/a 1 --timeout 1m").says("is a counter")
}

func TestCountersAreMovedAhead(t *testing.T) {
	t.Parallel()
	s, _ := startWith(t, devcluster.Options{Nodes: 1})
	s.exits(3, "ebb counters --advance 5").says("--counters")
	s.run("ebb settings --counters n/; ebb put other 1; for i in $(seq 100 199); do printf 'n/%%d\\t7\\n' $i; done > rows.tsv; ebb import rows.tsv --columns key,value")
	s.run("ebb counters --advance 1000").says("100 counters")
	s.run("ebb counters | cut -f2 | uniq; ebb get other").prints("1007\n1\n")
}

func TestADeletedCounterIsMovedAheadByWhoeverMayDrawIt(t *testing.T) {
	t.Parallel()
	s := startSecure(t)
	s.run("ebb settings --counters n/; ebb split n/m; ebb txn add n/a 5 add n/z 7; ebb txn --force del-prefix n/")
	s.run("ebb users add app >token; ebb users grant app read --prefix n/")
	s.exits(1, "ebb --token-file token counters --advance 100").says("write right").lacks("n/a")
	s.run("ebb users grant app write --prefix n/")
	s.eventually("ebb --token-file token counters --advance 100")
	s.run("ebb counters").prints("n/a\t105\nn/z\t107\n")
}

func TestCountersAreMovedAheadAllOrNone(t *testing.T) {
	t.Parallel()
	s := startSecure(t)
	s.run("ebb settings --counters n/ --counters secret/; ebb txn add n/a 5 add secret/a 7")
	s.run("ebb users add app >token; ebb users grant app read,write --prefix n/")
	s.eventually("ebb --token-file token get n/a")
	s.exits(1, "ebb --token-file token counters --advance 100").says("none was moved").lacks("secret")
	s.run("ebb --token-file token counters").says("n/a", "other counters").lacks("secret")
	s.run("ebb counters").prints("n/a\t5\nsecret/a\t7\n")
}

func TestAPlainRewindLeavesWhatTheSettingsDoOutsideItsSpansToo(t *testing.T) {
	t.Parallel()
	s, _ := startWith(t, devcluster.Options{Nodes: 1})
	s.run("ebb settings --always-leave outbox/ --counters counter/")
	rewind := "ebb rewind --prefix invoice/ --to " + s.now()
	s.run("ebb txn add counter/n 1 put invoice/1 5 put outbox/1 mail")
	s.run("%s --dry-run", rewind).lacks("only in part")
	s.run("%s --dry-run --taken-back --json", rewind).has("fate", "undone")
	s.run("ebb rewind --yes --apply %s", s.run("%s --dry-run --json", rewind).field("preview"))
	s.run("ebb rewinds 1 --taken-back --json").has("fate", "undone")
}

func TestAPlainPreviewIsNotAppliedOnceItsLeftKeysHaveChanged(t *testing.T) {
	t.Parallel()
	s, _ := startWith(t, devcluster.Options{Nodes: 1})
	s.run("ebb settings --always-leave t/list/")
	rewind := "ebb rewind --prefix t/ --to " + s.now()
	preview := s.run("ebb txn put t/list/1 bad put t/a bad >&2; %s --dry-run --json", rewind).field("preview")
	s.run("ebb settings --stop-leaving t/list/")
	s.run("ebb rewind --apply %s --yes 2>&1 || true", preview).says("preview it again")
	s.run("ebb get t/a").prints("bad\n")
}

func TestAWholeRestoreAndARecoveryOfferToMoveCountersAhead(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	s, cluster := startWithRoot(t, root, devcluster.Options{})
	s.run("ebb settings --counters n/; ebb txn add n/a 5 add n/gone 7 add n/t/1 9 put n/zero 0")
	s.run("ebb txn --force del n/gone del-prefix n/t/ del n/zero; ebb backup run $ROOT/b")
	follow := func(s *shell, offer result) {
		t.Helper()
		offer.says("would be issued again", "counters --advance N")
		s.exits(2, "ebb del n/a").says("is a counter")
		s.run("ebb add n/a 1 2>&1 || true").says("refuses draws", "counters --advance N")
		s.run("ebb status; ebb settings").says(`the counters under "n/" refuse draws`, "n/ refuses draws")
		s.run("ebb counters --advance 100 >&2; ebb counters").prints("n/a\t105\nn/gone\t107\nn/t/1\t109\n")
		s.run("ebb add n/lost 1; ebb ranges confirm counters >&2; ebb add n/new 1").prints("101\n1\n")
	}
	restored, _ := startWithRoot(t, root, devcluster.Options{Nodes: 1, Unformed: true})
	follow(restored, restored.run("ebb init --restore $ROOT/b"))

	s.eventually("ebb status --check")
	_, lost := destroy(s, cluster, 1, 2)
	s.eventually("(ebb status; true) | grep -F 'ebb ranges recover'")
	s.eventually("ebb ranges recover --yes --lost " + lost + " 2>notes")
	follow(s, s.run("cat notes"))
}
