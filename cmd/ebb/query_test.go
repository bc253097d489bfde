package main

import "testing"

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
	s.run("ebb scan --all --where 'value.total > 5' --count --json").has("count", "2").has("unjudged", "1")
	s.run("ebb scan --all --where 'value.total > 5' --keys-only").says("WARNING: 1 row").prints("invoice/2\ninvoice/3\n")
	s.run("ebb export --all --as-of %s --where 'value.total < 1' -o small.csv --json && ebb import small.csv >&2", then).has("count", "2")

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
