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

// damageLedger runs the recovery guide's incident, and returns the time before it. The bad deploy issues 1042 to 1044.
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

func TestRecoveryGuide(t *testing.T) {
	t.Parallel()
	s, _ := startWith(t, devcluster.Options{Undeclared: true, SplitKeys: [][]byte{[]byte("counter/"), []byte("invoice/"), []byte("invoice/1044")}})
	before, _ := strconv.ParseInt(damageLedger(s), 10, 64)
	clock := time.UnixMicro(before).UTC().Format("15:04:05.000000")
	steps := []struct {
		says []string
		data string
	}{
		{[]string{"Pinned all keys", "appeared last has 2 tags", "--only-tag deploy-4711/issue --to", fmt.Sprintf("%-26s2000", "deploy-4711/issue")}, damagedLedger},
		{[]string{"Froze all keys"}, damagedLedger},
		{[]string{"9\nRead as of", "invoice/1042"}, damagedLedger},
		{[]string{"Counters"}, damagedLedger},
		{[]string{"Nothing was changed"}, damagedLedger},
		{[]string{"Rewind 1 committed, all but 1 transaction", "took back 2 of 3", "1 key below zero: account/ada", "To undo it: ebb undo 1"}, keptLedger},
		{[]string{"\tkept\tdeploy-4711/issue\t"}, keptLedger},
		{[]string{"and discard 1 other transaction?", "Rewind 2 committed"}, cleanLedger},
		{[]string{"account/ada\trestored\t5994\t->\t-6"}, cleanLedger},
		{[]string{"Rewind 3 committed", "put back all 2 transactions"}, keptLedger},
		{[]string{"Released INC-88"}, keptLedger},
	}
	guide, shown := blocks(t, "recovery.md", "sh"), blocks(t, "recovery.md", "")
	if len(guide) != len(steps) || len(shown) != len(steps) {
		t.Fatalf("the guide has %d blocks of commands and %d of output, and this test knows %d", len(guide), len(shown), len(steps))
	}
	for i, block := range guide {
		all := result{t: t, line: block}
		for line := range strings.Lines(strings.ReplaceAll(block, "14:01", clock)) {
			term := s.onTerminal("%s", line)
			if strings.Contains(line, "--reason") || strings.HasPrefix(line, "ebb undo") {
				term.answer("[y/N]", "y\n")
			}
			all.stdout += term.exits(0).stdout
		}
		all.says(steps[i].says...)
		showsLines(t, all.stdout, shown[i])
		s.run(everything).prints(steps[i].data)
	}
	s.run("cat discarded.jsonl").has("fate", "discarded").has("tag", "deploy-4711/pay").
		has("writes.0.op", "add").has("writes.0.amount", "-3000").has("writes.1.value", "paid").has("writes.1.cause.tag", "deploy-4711/issue")
	s.run("cat changes.jsonl").has("key", "account/ada invoice/1042 invoice/1044").
		has("change", "restored deleted deleted").has("discarded.0.amount", "4000 <nil> <nil>")
}

// The user of the security guide has rights over two prefixes, and none over the counter. The window passes once the pin is there.
func TestSupportFollowsTheRecoveryGuide(t *testing.T) {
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
	for i, block := range blocks(t, "recovery.md", "sh") {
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
