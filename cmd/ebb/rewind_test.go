//go:build integration

package main

import (
	"strings"
	"testing"
)

// damage runs a small incident, and returns the time before it. The bad deploy overwrites 1042 and 1043,
// deletes 1044, creates 1046 and debits the account. Then customers pay 1043 and 1045.
func damage(s *shell) (before string) {
	s.run("ebb txn --tag web put invoice/1042 42 put invoice/1043 43 put invoice/1044 44 put invoice/1045 45 put account/1 100; sleep 0.1")
	before = s.now()
	s.run("ebb txn --tag deploy-4711 put invoice/1042 0 put account/1 0")
	s.run("ebb txn --tag deploy-4711 put invoice/1043 0 del invoice/1044 put invoice/1046 0")
	s.run("ebb txn --tag web put invoice/1043 0-paid put invoice/1045 45-paid")
	return before
}

const (
	everything = "ebb scan --all | tr '\t\n' '= '"
	original   = "account/1=100 invoice/1042=42 invoice/1043=43 invoice/1044=44 invoice/1045=45 "
	damaged    = "account/1=0 invoice/1042=0 invoice/1043=0-paid invoice/1045=45-paid invoice/1046=0 "
)

func TestFindingDamage(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t, "invoice/", "invoice/1044")
	before := damage(s)
	onset := s.run("ebb get account/1 --json").field("at")
	s.run("ebb activity --from %s --json", before).has("tags.0.tag", "deploy-4711").has("tags.0.total", "5").has("tags.0.first_write", onset)
	s.run("ebb activity").says(onset, "█", "The tag that appeared last is deploy-4711.")
	s.run("ebb diff --prefix invoice/ --from %s --limit 3", before).prints(
		"invoice/1042\tchanged\t42\t->\t0\tdeploy-4711\ninvoice/1043\tchanged\t43\t->\t0-paid\tweb\ninvoice/1044\tdeleted\t44\t->\t(absent)\tdeploy-4711\n")
	s.run("ebb diff --all --from %s --to %s --json", before, onset).has("key", "account/1 invoice/1042").has("before.value", "100 42")
	s.run("ebb diff --all --from %s --summary --json", before).has("changed", "4").has("created", "1").has("deleted", "1")
	s.exits(2, "ebb diff --all --from %s --to %s", onset, before).says("after --to")

	s.run("ebb rewind --prefix invoice/ --to %s --dry-run --json", before).
		has("restored", "3").has("deleted", "1").has("revived", "1").says("discards_other_tags", "cuts_transactions")
	s.run("ebb rewind --all --to %s --only-tag deploy-4711 --dry-run --conflicts --json", before).has("key", "invoice/1043 invoice/1044 invoice/1046")
	s.run("ebb rewind --all --to %s --only-tag deploy-4711 --dependents cut --dry-run --conflicts --json", before).has("key", "invoice/1043")
	for _, flags := range []string{"--dry-run", "--yes", "--yes --json", "--yes --no-preview"} {
		s.exits(3, "ebb rewind --all --to %s --only-tag deploy-471 %s", before, flags).says("deploy-471", "No rewind was started").prints("")
	}
	s.run(everything).prints(damaged)
	s.run("ebb rewinds --json; ebb pin --json").prints("")
}

func TestRewindAndUndo(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t, "invoice/", "invoice/1044")
	before := damage(s)
	for _, refusal := range []string{"n\n", "\n", "\x03", "\x04"} {
		s.onTerminal("ebb rewind --all --to %s", before).answer("Rewind 6 keys? [y/N]", refusal).exits(1).says("WARNING", "nothing was changed")
	}
	s.run("ebb rewinds --json; ebb pin --json").prints("")

	s.write("spans", "\ufeffprefix account/\r\nrange invoice/..invoice/1046\r\n\r\nkey invoice/1046\r\n")
	done := s.run("ebb rewind --spans-from spans --to %s --yes --json --reason why", before).has("id", "1").has("to", before).has("discarded", "7")
	s.run(everything).prints(original)
	s.run("ebb get invoice/1042 --json").has("at", done.field("at")).has("tag", "rewind:1")
	s.run("ebb rewinds 1 --changes | ebb scan --keys-from - --count").prints("5\n")
	s.run("ebb rewinds 1 --changes --json").has("key", "account/1 invoice/1042 invoice/1043 invoice/1044 invoice/1045 invoice/1046").
		has("change", "restored restored restored revived restored deleted").has("discarded.0.value", "0 0 0-paid <nil> 45-paid 0")
	s.exits(3, "ebb rewind --all --to %s --only-tag rewind:1 --yes", before).says("ebb undo 1")
	s.exits(2, "ebb rewinds 1 --transactions").says("--changes")
	s.exits(1, "ebb rewinds cancel 1")
	s.exits(3, "ebb undo 9 --yes")

	s.run("ebb put invoice/1042 newer")
	undone := s.run("%s --yes --dependents cut", done.field("undo")).says("left conflicts in 1 key")
	s.run(everything).prints(strings.Replace(damaged, "1042=0", "1042=newer", 1))
	s.run("%s > conflicts.txt; cut -f1,2 conflicts.txt", undone.suggested("ebb rewinds 2 --conflicts")).prints("invoice/1042\tconflict\n")
	s.run("ebb rewind --keys-from conflicts.txt --to $((%s - 1)) --yes", done.field("at"))
	s.run(everything).prints(damaged)
	s.run("ebb undo 2 --yes --no-preview --dependents cut")
	s.run(everything).prints(strings.Replace(original, "1042=42", "1042=0", 1))
	s.run("ebb rewinds --json").has("id", "4 3 2 1").has("undoes", "2 <nil> 1 <nil>").has("reason", "   why")
	s.run("ebb rewinds 1").says("Rewind 2 has since undone rewind 1.\nRewind 4 has since undone rewind 2.")
}
