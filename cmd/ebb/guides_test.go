//go:build integration

package main

import (
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

// blocks returns a page's fenced blocks in one language.
func blocks(t *testing.T, page, language string) (all []string) {
	t.Helper()
	content, err := os.ReadFile("../../docs/" + page)
	if err != nil {
		t.Fatal(err)
	}
	for _, block := range regexp.MustCompile("(?s)```(\\w*)\n(.*?)```").FindAllStringSubmatch(string(content), -1) {
		if block[1] == language {
			all = append(all, block[2])
		}
	}
	return all
}

// step is a block of a page's commands, and the excerpt of their output that follows it.
type step struct{ commands, shown string }

func stepsOf(t *testing.T, page string) (steps []step) {
	t.Helper()
	commands, shown := blocks(t, page, "sh"), blocks(t, page, "")
	if len(commands) != len(shown) || len(commands) == 0 {
		t.Fatalf("%s has %d blocks of commands and %d of output", page, len(commands), len(shown))
	}
	for i := range commands {
		steps = append(steps, step{commands[i], shown[i]})
	}
	return steps
}

// showsLines requires each line of a page's excerpt to be a whole line of the output, in the same order. "…" stands for any text.
func showsLines(t *testing.T, printed, excerpt string) {
	t.Helper()
	rest := strings.NewReplacer("\r", "\n", "\x1b[K", "").Replace(printed) // a line may follow a report of progress
	for line := range strings.SplitSeq(excerpt, "\n") {
		if line == "" {
			continue
		}
		found := regexp.MustCompile("(?m)^" + strings.ReplaceAll(regexp.QuoteMeta(line), "…", ".*") + "$").FindStringIndex(rest)
		if found == nil {
			t.Fatalf("the page shows %q, which is missing or out of order in\n%s", line, printed)
		}
		rest = rest[found[1]:]
	}
}

// damageLedger runs a ledger's incident, and returns the time before it. The bad deploy issues 1042 to 1044.
// Bob pays his wrong invoice, and Ada pays more than she will owe once hers are gone.
func damageLedger(s *shell) (before string) {
	issue := func(tag string, n int, customer string, total int) {
		s.run("ebb txn --tag %s/issue put counter/invoice %d put invoice/%[2]d %[4]d add account/%[3]s %[4]d", tag, n, customer, total)
	}
	issue("deploy-4710", 1041, "ada", 10)
	s.run("ebb add --tag deploy-4711/pay account/ada -1; sleep 0.1")
	before = s.now()
	issue("deploy-4711", 1042, "ada", 2000)
	issue("deploy-4711", 1043, "bob", 3000)
	issue("deploy-4711", 1044, "ada", 4000)
	s.run("ebb txn --tag deploy-4711/pay put invoice/1043 paid add account/bob -3000; ebb add --tag deploy-4711/pay account/ada -15")
	issue("deploy-4710", 1045, "bob", 50)
	return before
}

const (
	damagedLedger = "account/ada=5994 account/bob=50 counter/invoice=1045 invoice/1041=10 invoice/1042=2000 invoice/1043=paid invoice/1044=4000 invoice/1045=50 "
	keptLedger    = "account/ada=-6 account/bob=50 counter/invoice=1045 invoice/1041=10 invoice/1043=paid invoice/1045=50 "
	cleanLedger   = "account/ada=-6 account/bob=50 counter/invoice=1045 invoice/1041=10 invoice/1045=50 "
)

// ledgerRepair rewinds that incident, discards a payment, and undoes that.
var ledgerRepair = []string{
	"ebb pin add INC-88\nebb history invoice/1042\nebb activity",
	"ebb freeze add INC-88 --all --only-tag deploy-4711/issue",
	"ebb get account/ada --as-of 14:01\nebb diff --all --from 14:01 --summary",
	"ebb settings --counters counter/",
	"ebb rewind --all --only-tag deploy-4711/issue --dry-run",
	"ebb rewind --all --only-tag deploy-4711/issue --reason totals",
	"ebb rewinds 1 --transactions",
	"ebb rewind --all --only-tag deploy-4711/issue --dependents undo --reason paid\nebb rewinds 2 --transactions --json > discarded.jsonl",
	"ebb rewinds 1 --doubtful\nebb rewinds 1 --changes --json > changes.jsonl",
	"ebb undo 2",
	"ebb freeze release INC-88\nebb pin release INC-88",
}

func TestLedgerIsRewoundStepByStep(t *testing.T) {
	t.Parallel()
	s, _ := startWith(t, devcluster.Options{Undeclared: true, SplitKeys: [][]byte{[]byte("counter/"), []byte("invoice/"), []byte("invoice/1044")}})
	before, _ := strconv.ParseInt(damageLedger(s), 10, 64)
	clock := time.UnixMicro(before).UTC().Format("15:04:05.000000")
	steps := []struct {
		says []string
		data string
	}{
		{[]string{"Pinned all keys", "appeared last has 2 tags", "--only-tag deploy-4711/issue --to", fmt.Sprintf("%-26s2000", "deploy-4711/issue")}, damagedLedger},
		{[]string{"Froze all keys", "against the writes tagged deploy-4711/issue"}, damagedLedger},
		{[]string{"9\nRead as of", "account/ada      changed  9 -> 5994", "counter/invoice  changed  1041 -> 1045", "invoice/1042     created  (absent) -> 2000"}, damagedLedger},
		{[]string{"Counters"}, damagedLedger},
		{[]string{"It takes back 2 of 3", "later writes in invoice/ (1)", "DISCARDS 1 good transaction", "It DELETES 2 keys", "Nothing was changed",
			"It leaves 1 key below zero: account/ada.", "account/ada   restored  5994 -> -6", "account/bob   conflict  stays 50", "invoice/1042  deleted   2000 -> (absent)"}, damagedLedger},
		{[]string{"Rewind 1 committed, all but 1 transaction", "took back 2 of 3", "1 key below zero: account/ada", "To undo it: ebb undo 1"}, keptLedger},
		{[]string{"\tkept\tdeploy-4711/issue\t", "put invoice/1043 3000\tinvoice/1043 was written at", "under deploy-4711/pay"}, keptLedger},
		{[]string{"and discard 1 other transaction?", "Rewind 2 committed", "It also discarded 1 other transaction, which built on the chosen ones in invoice/ (1)."}, cleanLedger},
		{[]string{"0 transactions", "account/ada\trestored\t5994\t->\t-6\tdeploy-4711/pay"}, cleanLedger},
		{[]string{"Rewind 3 committed", "put back all 2 transactions"}, keptLedger},
		{[]string{"Released INC-88"}, keptLedger},
	}
	for i, block := range ledgerRepair {
		all := result{t: t, line: block}
		for line := range strings.Lines(strings.ReplaceAll(block, "14:01", clock)) {
			term := s.onTerminal("%s", line)
			if strings.Contains(line, "--reason") || strings.HasPrefix(line, "ebb undo") {
				term.answer("[y/N]", "y\n")
			}
			all.stdout += term.exits(0).stdout
		}
		all.says(steps[i].says...)
		s.run(everything).prints(steps[i].data)
	}
	s.run("cat discarded.jsonl").has("fate", "discarded").has("tag", "deploy-4711/pay").
		has("writes.0.op", "add").has("writes.0.amount", "-3000").has("writes.1.value", "paid").has("writes.1.cause.tag", "deploy-4711/issue")
	s.run("cat changes.jsonl").has("key", "account/ada invoice/1042 invoice/1044").
		has("change", "restored deleted deleted").has("discarded.0.amount", "4000 <nil> <nil>")
}

func putInvoice(n int, address, status string) string {
	return fmt.Sprintf(`put invoice/t1/%d '{"address": "%s", "status": "%s"}' `, n, address, status)
}

func seedBilling(s *shell) {
	s.run(`ebb txn --tag v41 put customer/t7/ada '{}' put invoice/t7/1 '{"address": "7 Fir St"}' put seq/t7 1 put balance/t1/ada 100 %s`,
		putInvoice(1, "1 Elm St", "open")+putInvoice(2, "2 Oak St", "open")+putInvoice(3, "3 Ash St", "open"))
}

// damageBilling runs the guide's incidents that the window still holds, and returns the time before them.
func damageBilling(s *shell) (before string) {
	before = s.now()
	s.run(`ebb put invoice/t1/4 '{"address": "4 Yew St"}' --tag invoicer-v42; ebb put quote/t1/1 '{"net": 1000, "tax": 2000}' --tag quotes-v9`)
	s.run("ebb txn %s", putInvoice(1, "", "open")+putInvoice(2, "", "open")+putInvoice(3, "", "open"))
	s.run("ebb txn --tag pay %s; ebb txn --tag support %s", putInvoice(2, "", "paid"), putInvoice(3, "9 New St", "open"))
	s.run("ebb txn --tag fees-rerun put fee/1 5 add balance/t1/ada 5; ebb add balance/t1/ada 20 --tag ledger")
	return before
}

// The guide's draft is run by the tests of the Python client.
func TestIncidentGuide(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	s, _ := startWithRoot(t, root, devcluster.Options{Undeclared: true, SplitKeys: [][]byte{[]byte("invoice/"), []byte("invoice/t1/2")}})
	seedBilling(s)
	s.run("ebb backup start $ROOT/billing --every 1s; ebb backup run $ROOT/billing; ebb txn del-prefix customer/t7/ del-prefix invoice/t7/")
	s.forgetAll()
	before := damageBilling(s)
	s.run("ebb backup run $ROOT/billing")

	asHere := strings.NewReplacer("14:01", before, "/mnt/backups", root)
	for _, step := range stepsOf(t, "recovery.md") {
		all := result{t: t, line: step.commands}
		for line := range strings.Lines(asHere.Replace(step.commands)) {
			term := s.onTerminal("%s", line)
			if strings.Contains(line, "--reason") || strings.HasPrefix(line, "ebb undo") {
				term.answer("[y/N]", "y\n")
			}
			all.stdout += term.exits(0).stdout
		}
		if showsLines(t, all.stdout, asHere.Replace(step.shown)); strings.Contains(step.commands, "--backup") {
			s.run("%s", committing(all.suggested("ebb restore")))
			s.run("ebb get balance/t1/ada").prints("120\n")
		}
	}
	s.run(addresses, "").prints("1 Elm St,2 Oak St,paid,9 New St,4 Yew St,7 Fir St,")
	s.run("ebb get quote/t1/1; ebb get customer/t7/ada; ebb get balance/t1/ada").prints("{\"net\": 1000, \"tax\": 200}\n{}\n125\n")
}

// The user has only the rights that the guide names, over some prefixes, and so leaves the backups to an administrator.
func TestSupportFollowsTheIncidentGuide(t *testing.T) {
	t.Parallel()
	s := startSecure(t)
	const prefixes = "--prefix invoice/ --prefix quote/ --prefix fee/ --prefix balance/"
	s.run("ebb users add support >support.token; ebb users grant support history,rewind %s; ebb users grant support write --prefix quote/; ebb settings --counters seq/", prefixes)
	seedBilling(s)
	asTold := strings.NewReplacer("--all", prefixes, "pin add INC-88", "pin add INC-88 "+prefixes, "ebb settings --counters seq/", "ebb settings", "14:01", damageBilling(s))
	for _, step := range stepsOf(t, "recovery.md") {
		for line := range strings.Lines(asTold.Replace(step.commands)) {
			if !strings.Contains(line, "--backup") {
				s.onTerminal("env EBB_TOKEN_FILE=support.token %s", line).answer("", "y\n").exits(0)
			}
		}
	}
	s.run(addresses, "").prints("1 Elm St,2 Oak St,paid,9 New St,4 Yew St,7 Fir St,")
	s.run("ebb get quote/t1/1; ebb get balance/t1/ada").prints("{\"net\": 1000, \"tax\": 200}\n125\n")
}

// The user of the security guide has rights over two prefixes, and none over the counter. The window passes once the pin is there.
func TestSupportRewindsTheLedgerWithRightsOverSomeKeys(t *testing.T) {
	t.Parallel()
	s := startSecure(t)
	security, err := os.ReadFile("../../docs/security.md")
	if err != nil {
		t.Fatal(err)
	}
	s.run("%s", regexp.MustCompile(`ebb users add support.*\n.*ebb users grant support.*`).Find(security))
	s.run("ebb settings --counters counter/")
	before := damageLedger(s)
	const prefixes = "--prefix invoice/ --prefix account/"
	asTold := strings.NewReplacer("--all", prefixes, "pin add INC-88", "pin add INC-88 "+prefixes, "ebb activity", "ebb activity "+prefixes,
		"ebb settings --counters counter/", "ebb settings", "14:01", before)
	data := []string{damagedLedger, damagedLedger, damagedLedger, damagedLedger, damagedLedger,
		keptLedger, keptLedger, cleanLedger, cleanLedger, keptLedger, keptLedger}
	for i, block := range ledgerRepair {
		for line := range strings.Lines(asTold.Replace(block)) {
			s.onTerminal("env EBB_TOKEN_FILE=support.token %s", line).answer("", "y\n").exits(0)
		}
		if s.run(everything).prints(data[i]); i == 0 {
			s.run("ebb add counter/invoice 1; ebb add counter/invoice -1 --force") // no bad write remains as its value
			s.passHorizon(s.now())
			s.run("ebb retention 1h >/dev/null; ebb get counter/invoice --as-of %s", before).prints("1041\n")
		}
	}
}

func TestNarrowUsersPreviewPinsTheKeysThatAreAlwaysLeft(t *testing.T) {
	t.Parallel()
	s := startSecure(t)
	s.run("ebb users add u >token; ebb users grant u history,rewind --prefix invoice/ --prefix account/; ebb settings --always-leave counter/")
	damageLedger(s)
	prompt := s.onTerminal("ebb rewind --prefix invoice/ --prefix account/ --only-tag deploy-4711/issue --token-file token").answer("[y/N]", "")
	s.run("ebb pin list --json").says("preview/", "counter/")
	prompt.answer("", "y\n").exits(0)
}

func TestLedgerPage(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t, "counter/", "invoice/")
	s.run("ebb settings --counters counter/") // as ebb dev does
	example := s.run("%s", strings.Join(blocks(t, "ledger.md", "sh"), "")+"pay v3 r3 ada 30 > /dev/null || test $? = 6")
	if want := blocks(t, "ledger.md", "")[0]; !strings.HasSuffix(example.stdout, want) {
		t.Errorf("the example printed\n%s\nand should end with\n%s", example.stdout, want)
	}
}

// The tutorial's first block starts the cluster. Each of the others is followed by some of its output.
func TestTutorial(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	const between = "=== next block"
	commands, shown := blocks(t, "tutorial.md", "sh")[1:], blocks(t, "tutorial.md", "")
	printed := strings.Split(s.run("%s", strings.Join(commands, "echo "+between+"\n")).stdout, between)
	if len(printed) != len(shown) {
		t.Fatalf("the tutorial has %d blocks of commands, and %d of output", len(printed), len(shown))
	}
	for i, want := range shown {
		if !regexp.MustCompile("(?m)^" + strings.ReplaceAll(regexp.QuoteMeta(want), "…", ".*")).MatchString(printed[i]) {
			t.Errorf("%s\nprinted\n%s\nwithout\n%s", commands[i], printed[i], want)
		}
	}
}

func TestReadme(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	demos := blocks(t, "../README.md", "sh")[2:]
	for i, want := range []string{`{"total":120}`, `{"total":80,"paid":true}`} {
		var last result
		for line := range strings.Lines(demos[i]) {
			term := s.onTerminal("%s", line)
			if strings.Contains(line, "--only-tag") {
				term.answer("[y/N]", "y\n")
			}
			last = term.exits(0)
		}
		last.says(want)
	}
}
