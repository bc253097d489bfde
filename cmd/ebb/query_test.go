//go:build integration

package main

import (
	"strings"
	"testing"
)

func TestFiltersAndTotals(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t, "invoice/3")
	s.run(`ebb txn put invoice/1 '{"tenant":"a","currency":"EUR","total":0.1}' put invoice/2 '{"tenant":"b\tc","currency":"EUR","total":7}' \
		put invoice/3 '{"tenant":"a","currency":"EUR","total":0.2}' put invoice/4 '{"tenant":"a","currency":"USD","total":5}'`)
	then := s.now()
	s.run(`ebb txn put invoice/3 '{"tenant":"a","currency":"EUR","total":20}' put invoice/5 lost`)

	euros := `ebb scan --prefix invoice/ --where 'value.currency == "EUR"' --sum value.total`
	s.run("%s --as-of %s --group-by value.tenant --json", euros, then).has("group", "a b\tc").has("count", "2 1").has("sum", "0.3 7")
	s.run("%s --as-of %s --group-by value.tenant", euros, then).prints("a\t2\t0.3\n\"b\\tc\"\t1\t7\n")
	s.exits(2, "%s", euros).says("1 row could not be judged", "invoice/5", "not JSON", "--skip-unjudged").prints("")
	s.run("%s --skip-unjudged", euros).says("1 row could not be judged").prints("27.1\n")
	s.run("ebb scan --all --where 'value.total > 5' --skip-unjudged --count --json").has("count", "2").has("unjudged", "1")
	s.run("ebb scan --all --where 'value.total > 5' --skip-unjudged --keys-only").says("WARNING: 1 row").prints("invoice/2\ninvoice/3\n")
	s.run("ebb export --all --as-of %s --where 'value.total < 1' --skip-unjudged -o small.csv --json && ebb import small.csv >&2", then).has("count", "2")

	s.run(`ebb put invoice/4 '{"total":5.5}'`)
	s.run("ebb diff --all --from %s --where 'before == null' --json", then).has("key", "invoice/5")
	s.run("ebb diff --all --from %s --count", then).prints("2\n")
	s.run("ebb diff --all --from %s --where 'before != null' --max 'after.total - before.total'", then).prints("0.5\n")
	s.exits(2, "ebb diff --all --from %s --sum before.total", then).says("before is null")

	s.exits(2, "ebb scan --all --where 'total == 0'").says("column 1", "the variables are key, value")
	s.exits(2, "ebb scan --all --where ''").says("--where is empty")
	s.exits(2, "ebb scan --all --sum value.total --limit 1")
	s.exits(2, "ebb export --all --where 'value.' -o bad.csv; code=$?; test -e bad.csv || exit $code")
}

// issueInvoices has an untagged service issue four, of which the two in euros are wrong.
func issueInvoices(s *shell) {
	s.run("ebb txn put account/ada 5 put counter/invoice 0; ebb add account/ada -5")
	for i, currency := range []string{"EUR", "USD", "EUR", "USD"} {
		s.run(`ebb txn put invoice/%d '{"currency":"%s"}' add account/ada %d add counter/invoice 1`, i+1, currency, 10<<i)
	}
}

const (
	wrongInvoices  = `'key.startsWith("invoice/") && after.currency == "EUR"'`
	mendedInvoices = `account/ada=100 counter/invoice=4 invoice/2={"currency":"USD"} invoice/4={"currency":"USD"} `
)

func TestChoosingTransactions(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t, "counter/", "invoice/3")
	issueInvoices(s)
	s.run("ebb transactions --prefix invoice/ --limit 3 --json").has("writes.0.key", "invoice/1 invoice/2 invoice/3").has("elsewhere", "2 2 2")
	s.run("ebb transactions --all --where %s --json | tee wrong.jsonl", wrongInvoices).has("writes.0.amount", "10 40").has("fate", "committed committed")
	s.run(`ebb transactions --all --where 'after.currency == "EUR"' --skip-unjudged >wrong.txt`).says("4 transactions could not be judged")
	ids := s.run("ebb history invoice/1 --json; ebb history invoice/3 --json").field("transaction")
	s.run("cat wrong.jsonl").has("id", ids)
	s.write("ids.txt", "\ufeff"+strings.ReplaceAll(ids, " ", " \r\n\r\n"))
	s.write("ids.csv", "Note;ID\nx;"+strings.ReplaceAll(ids, " ", "\ny;")+"\n")
	for _, file := range []string{"wrong.jsonl", "wrong.txt", "ids.txt", "ids.csv", "- <ids.txt", "ids.txt --transactions-from wrong.txt"} {
		s.run("ebb rewind --all --leave counter/ --no-counters --dry-run --taken-back --json --transactions-from %s", file).has("id", ids)
	}
	for content, complaint := range map[string]string{"": "no transactions", "invoice/1\n": "line 1", ids[:33] + "\n" + ids[34:60]: "line 2", `{"key":"a"}`: "line 1"} {
		s.write("bad", content)
		s.exits(2, "ebb rewind --all --transactions-from bad --yes").says(complaint)
	}
	s.run("ebb rewind --all --leave counter/ --transactions-from wrong.jsonl --yes --json").has("transactions_undone", "2").has("listed_transactions", "2")
	s.run(everything).prints(mendedInvoices)
	s.run("ebb rewinds 1 --taken-back --json").has("id", ids).has("fate", "undone undone")
	s.run("ebb rewinds 1 --changes --json").has("key", "account/ada invoice/1 invoice/3")

	s.run("ebb undo 1 --yes; ebb get invoice/1; ebb rewind --all --leave counter/ --no-counters --where %s --yes", wrongInvoices)
	s.run(everything).prints(mendedInvoices)
	s.exits(3, "ebb rewind --all --where false --yes")
}

func TestWhatIsAlwaysLeft(t *testing.T) {
	t.Parallel()
	s := startSecure(t)
	issueInvoices(s)
	s.run("ebb users add support >token; ebb users grant support history,rewind --prefix invoice/ --prefix account/")
	s.exits(1, "ebb settings --always-leave counter/ --token-file token")
	s.exits(1, "ebb transactions --all --token-file token")
	s.exits(1, "ebb scan --prefix counter/ --sum value --token-file token")
	s.run("ebb settings --always-leave outbox/ --always-leave typo/; ebb settings --always-leave counter/ --stop-leaving typo/").says("counter/, outbox/")
	s.exits(3, "ebb settings --stop-leaving typo/")

	repair := "ebb rewind --prefix invoice/ --prefix account/ --where " + wrongInvoices
	s.run("%s --dry-run", repair).says("leaving", "counter/", "outbox/")
	repair += " --token-file token"
	s.run("%s --dry-run", repair).lacks("counter/").lacks("outbox/")
	s.run("ebb users grant support write --prefix counter/") // still none over its history
	s.run("%s --dry-run", repair).says("leaving", "counter/").lacks("outbox/")
	s.run("%s --dry-run --json", repair).has("always_left.0.start", "counter/").has("leave.0.start", "counter/")
	s.exits(2, "%s --ignore-always-leave --yes", repair).says("outside the spans")
	s.run("%s --yes --no-preview --json", repair).has("always_left.0.start", "counter/")
	s.run(everything).prints(mendedInvoices)
	s.run("ebb rewinds 1 --taken-back --json").has("writes.1.key", "counter/invoice counter/invoice")
	s.run("ebb rewinds 1 --taken-back --json --token-file token").has("writes.1.key", "invoice/1 invoice/3").has("elsewhere", "1 1")

	before := s.now()
	s.run("ebb put counter/invoice 0 --tag bad")
	s.exits(2, "ebb rewind --prefix counter/ --only-tag bad --yes").says("--ignore-always-leave")
	s.run("ebb rewind --prefix counter/ --only-tag bad --yes --ignore-always-leave --no-counters; ebb txn put counter/other 1 put other 1")
	s.run("ebb rewind --all --to %s --dry-run --json", before).has("deleted", "1").has("always_left.0.start", "counter/")
	s.run("ebb rewind --all --to %s --yes --no-preview >&2; ebb scan --prefix counter/o --prefix o", before).prints("counter/other\t1\n")
	s.exits(2, "ebb rewind --prefix counter/ --to %s --yes", before).says("--ignore-always-leave")
	s.run("ebb rewind --all --to %s --yes --ignore-always-leave", before)
	s.run(everything).prints(mendedInvoices)
}
