package main

import (
	"strings"
	"testing"
)

func TestConflictsAsTheyStand(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.run("ebb put bob 100; ebb txn --tag bad put i1 due add bob 700; ebb txn put i1 paid add bob -200; ebb add bob 10")
	const want = "bob\t610\t110\ni1\tpaid\t(absent)\n"
	s.run("ebb rewind --all --only-tag bad --dry-run --conflicts | cut -f1,3,5").prints(want)
	s.run("ebb rewind --all --only-tag bad --yes")
	s.run("ebb rewinds 1 --conflicts | cut -f1,3,5").prints(want)
	s.run("ebb rewinds 1 --conflicts --json").has("holds.value", "610 paid").has("repaired.value", "110 <nil>")
	s.run("ebb rewind --all --only-tag bad --dependents undo --yes")
	s.run("ebb rewinds 1 --conflicts").says("2 more that later rewinds have settled").prints("")
}

func TestTakingBackOnlyOne(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.write("rows.csv", "key,value\na,due\nb,due\n")
	s.run("ebb import rows.csv --tag bad; ebb put a paid; ebb put b paid; ebb rewind --all --only-tag bad --yes")
	listed := s.run("ebb rewinds 1 --transactions --json | grep '\"key\":\"a\"'")
	for _, how := range []string{"--yes", "--yes --no-preview"} {
		s.exits(2, "ebb rewind --all --only-tag bad --dependents undo --until %s --to $((%[1]s - 1)) %s", listed.field("at"), how).says("share the timestamp")
	}
	s.exits(2, "ebb rewind --all --only-transaction %s --yes", listed.field("at")).says("not the id of a transaction")
	preview := s.run("ebb rewind --all --only-transaction %s --dry-run", listed.field("id")).says("only the transaction " + listed.field("id"))
	s.run("%s --yes", strings.TrimSuffix(preview.suggested("ebb rewind --all"), "--dry-run"))
	s.run("ebb scan --all | cut -f1,2").prints("b\tpaid\n")
}

func TestPrintedCommandsWork(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	for _, tag := range []string{"v2", "v3"} {
		s.run("%s", s.run("ebb put invoice/%s 0 --tag %[1]s; ebb rewind --all --only-tag %[1]s --dry-run", tag).suggested("ebb freeze add"))
	}
	s.run("ebb put invoice/v2 paid")
	refused := s.exits(2, "ebb rewind --all --only-tag v2 --dependents undo --max-discards 0 --yes --no-preview")
	s.exits(2, "%s", refused.suggested("ebb rewind --all")).says("the limit is 0")
}

func TestUndoingAnUndoSaysWhatGoes(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.run("ebb put i due --tag bad; ebb put i paid; ebb rewind --all --only-tag bad --dependents undo --yes")
	s.run("ebb undo 1 --yes").says("It put back all 2 transactions")
	s.run("ebb undo 2 --yes").says("It takes back again all 2 transactions", "It took back again all 2", "discarded 1 other transaction", "ebb rewinds 1 --transactions")
	s.run("ebb rewinds 3").says("It took back again all 2")
	s.run("ebb undo 3 --yes").says("It put back all 2 transactions")
}

func TestAnUndoBlamesNoWritesThatWereNotMade(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.run("ebb txn --tag bad put request/1 seen put invoice/1 due; ebb put invoice/1 paid; ebb rewind --all --only-tag bad --dependents undo --yes")
	s.run("ebb put request/1 again")
	if out := s.run("ebb undo 1 --yes").says("left 2 transactions", "or is tied to one that has", "invoice/ (1)").stdout; strings.Contains(out, "later writes in") {
		t.Fatalf("nothing has been written in invoice/:\n%s", out)
	}
}

func TestNoAdviceToLeaveBalances(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.run(`for i in 1 2 3; do ebb txn --tag bad put invoice/$i due put account/$i '{"owed":9000}'; ebb put account/$i '{"owed":8990}'; done`)
	if out := s.run("ebb rewind --all --only-tag bad --dry-run").says("later writes in account/").stdout; strings.Contains(out, "--leave") {
		t.Fatalf("it advises leaving the damage:\n%s", out)
	}
}

func TestThePromptBoundsAPlainRewind(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	before := s.now()
	s.run("ebb put s/0 bad")
	asked := s.onTerminal("ebb rewind --prefix s/ --to %s", before).answer("Rewind 1 key?", "")
	s.run("(echo key,value; seq -f 's/%%g,good' 500) > rows.csv; ebb import rows.csv")
	asked.answer("", "y\n").exits(2).says("500 writes made since the preview")
	s.run("ebb scan --prefix s/ --count").prints("501\n")
}
