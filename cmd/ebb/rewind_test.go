package main

import (
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"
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
	repaired   = "account/1=100 invoice/1042=42 invoice/1043=0-paid invoice/1044=44 invoice/1045=45-paid "
)

func TestRecoveryGuide(t *testing.T) {
	t.Parallel()
	guide, err := os.ReadFile("../../docs/recovery.md")
	if err != nil {
		t.Fatal(err)
	}
	s, _ := startCluster(t, "invoice/", "invoice/1044")
	before, _ := strconv.ParseInt(damage(s), 10, 64)
	clock := time.UnixMicro(before).UTC().Format("15:04:05.000000")
	steps := []struct {
		says []string
		data string
	}{
		{[]string{"Pinned all keys"}, damaged},
		{[]string{"The tag that appeared last is deploy-4711", fmt.Sprintf("%-26s0", "deploy-4711")}, damaged},
		{[]string{"42\nRead as of", "0-paid", "Exported 4 rows"}, damaged},
		{[]string{"4 keys (2 restored, 1 deleted, 1 revived)", "leaves 1 key alone"}, damaged},
		{[]string{"Rewind 1 committed", "To undo it: ebb undo 1"}, repaired},
		{[]string{"Rewind 2 committed"}, strings.Replace(repaired, "0-paid", "43", 1)},
		{[]string{"INC-88: wrong totals", "Rewind 3 committed", "Released INC-88"}, repaired},
	}
	blocks := regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(string(guide), -1)
	if len(blocks) != len(steps) {
		t.Fatalf("the guide has %d blocks of commands, and this test knows %d", len(blocks), len(steps))
	}
	for i, block := range blocks {
		all := result{t: t, line: block[1]}
		for line := range strings.Lines(strings.ReplaceAll(block[1], "14:01", clock)) {
			all.stdout += s.onTerminal("%s", line).answer("", "y\n").exits(0).stdout
		}
		all.says(steps[i].says...)
		s.run(everything).prints(steps[i].data)
	}
	s.run("cat changes.jsonl").has("key", "account/1 invoice/1042 invoice/1044 invoice/1046").
		has("change", "restored restored revived deleted").has("discarded.0.value", "0 0 <nil> 0")
}

func TestFindingDamage(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t, "invoice/", "invoice/1044")
	before := damage(s)
	onset := s.run("ebb get account/1 --json").field("at")
	s.run("ebb activity --from %s --json", before).has("tags.0.tag", "deploy-4711").has("tags.0.total", "5").has("tags.0.first_write", onset)
	s.run("ebb activity").says(onset, "█")
	s.run("ebb diff --prefix invoice/ --from %s --limit 3", before).prints(
		"invoice/1042\tchanged\t42\t->\t0\tdeploy-4711\ninvoice/1043\tchanged\t43\t->\t0-paid\tweb\ninvoice/1044\tdeleted\t44\t->\t(absent)\tdeploy-4711\n")
	s.run("ebb diff --all --from %s --to %s --json", before, onset).has("key", "account/1 invoice/1042").has("before.value", "100 42")
	s.run("ebb diff --all --from %s --summary --json", before).has("changed", "4").has("created", "1").has("deleted", "1")
	s.exits(2, "ebb diff --all --from %s --to %s", onset, before).says("after --to")

	s.run("ebb rewind --prefix invoice/ --to %s --dry-run --json", before).
		has("restored", "3").has("deleted", "1").has("revived", "1").says("discards_other_tags", "cuts_transactions")
	s.run("ebb rewind --all --to %s --only-tag deploy-4711 --dry-run --conflicts --json", before).has("key", "invoice/1043")
	s.run("ebb rewind --all --to %s --only-tag deploy-471 --dry-run", before).says("no write with that tag")
	for _, flags := range []string{"--yes", "--yes --json", "--yes --no-preview"} {
		s.exits(3, "ebb rewind --all --to %s --only-tag deploy-471 %s", before, flags).says("nothing matches", "deploy-471 ").prints("")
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
	s.exits(1, "ebb rewinds cancel 1")
	s.exits(3, "ebb undo 9 --yes")

	s.run("ebb put invoice/1042 newer")
	undone := s.run("%s --yes", done.field("undo")).says("left 1 key alone")
	s.run(everything).prints(strings.Replace(damaged, "1042=0", "1042=newer", 1))
	s.run("%s; cut -f1,2 conflicts.txt", undone.suggested("ebb rewinds 2 --conflicts")).prints("invoice/1042\tconflict\n")
	s.run("%s --yes", undone.suggested("ebb rewind --keys-from"))
	s.run(everything).prints(damaged)
	s.run("ebb undo 2 --yes --no-preview")
	s.run(everything).prints(strings.Replace(original, "1042=42", "1042=0", 1))
	s.run("ebb rewinds --json").has("id", "4 3 2 1").has("undoes", "2 <nil> 1 <nil>").has("reason", "   why")
	s.run("ebb rewind --all --to %s --only-tag rewind:4 --yes --no-preview --json", before).has("id", "5")
}
