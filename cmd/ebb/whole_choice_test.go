//go:build integration

package main

import (
	"strings"
	"testing"
)

func TestPrintedFollowUpsChooseTheSameTransactions(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.run(`ebb put invoice/1 '"EUR"' --tag v2; ebb put invoice/2 '"USD"' --tag v2; ebb put invoice/3 '"EUR"' --tag v2; ebb put invoice/1 paid; ebb put invoice/2 paid`)
	const choice = `ebb transactions --all --only-tag v2 | ebb rewind --all --transactions-from - --where 'after == "EUR"' --dry-run`
	previewed := s.run(choice)
	applied := s.run("ebb rewind --apply %s --yes", s.run(choice+" --json").field("preview"))
	for _, printed := range []result{previewed, applied, s.run("ebb rewinds 1").says(`after == "EUR"`)} {
		_, advice, _ := strings.Cut(printed.stdout, "Take back those that stay too")
		_, advice, _ = strings.Cut(advice, "\n")
		advice, _, _ = strings.Cut(advice, "\n")
		s.run("%s --changes --json", advice).has("key", "invoice/1")
	}
}

func TestAnAnswerThatMayBeShortSaysSo(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	before := s.now()
	s.run(`ebb put invoice/1 '{"total":0}' --tag v2; ebb put invoice/2 '{"total":"0.00"}' --tag v2`)
	const values, changes = " --all --where 'value.total == 0'", " --all --where 'after.total == 0'"
	for _, line := range []string{
		"scan" + values, "scan --count" + values, "export" + values, "transactions" + changes,
		"diff --from " + before + changes, "diff --summary --from " + before + changes,
	} {
		s.exits(2, "ebb %s", line).says("could not be judged", "--skip-unjudged")
		s.run("ebb %s --skip-unjudged", line).says("could not be judged")
	}
	s.run("! ebb export -o short.csv%s && test ! -e short.csv", values)
	s.exits(2, "ebb rewind --yes%s", changes).says("No rewind was started")
	id := s.run("ebb rewind --dry-run --json%s", changes).says(`"unjudged_transactions"`).field("preview")
	s.run("ebb rewind --apply %s --yes", id).says("1 transaction could not be judged")
	s.run("ebb rewinds 1 --json").says(`"unjudged_transactions"`)
}

func TestAdviceToIncludeKeysChoosesNoMoreTransactions(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.run("ebb txn --tag v2 put invoice/1 0 put note/1 sent; ebb put note/2 0 --tag v2")
	s.advised(s.exits(2, "ebb rewind --prefix invoice/ --only-tag v2 --where 'after == 0' --yes")).says("the one chosen transaction").lacks("note/2")
}
