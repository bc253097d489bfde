//go:build integration

package main

import (
	"fmt"
	"strings"
	"testing"
)

// blankAddresses has a migration blank three invoices, of which two are then written again. It returns the time before it.
func blankAddresses(s *shell) (before string) {
	invoice := func(n int, address, status string) string {
		return fmt.Sprintf(`put invoice/%d '{"address": "%s", "status": "%s", "net": 1234, "tax": 246}' `, n, address, status)
	}
	s.run("ebb txn %s", invoice(1, "1 Elm St", "open")+invoice(2, "2 Oak St", "open")+invoice(3, "3 Ash St", "open"))
	before = s.now()
	s.run("ebb txn --tag migrate-17 %s", invoice(1, "", "open")+invoice(2, "", "open")+invoice(3, "", "open"))
	s.run("ebb txn --tag pay %s; ebb txn --tag support %s", invoice(1, "", "paid"), invoice(3, "9 New St", "open"))
	return before
}

const addresses = `ebb scan --prefix invoice/ --json %s | grep -o '[0-9] [A-Za-z]* St\|paid' | tr '\n' ,`

func TestGuideToFixes(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t, "fee/", "posting/")
	s.run(`ebb put account/ada '{"owed": 30.00}'; ebb txn --tag fees-v2 put fee/7 '{"amount": 100}' put account/ada '{"owed": 130.00}'`)
	s.run(`ebb put account/ada '{"owed": 142.50}' --tag charges-v5; ebb txn --tag ledger put posting/4 3702 put balance/bob 3702`)
	for _, step := range stepsOf(t, "fix.md") {
		s.write("step.sh", step.commands)
		showsLines(t, s.onTerminal("sh -e step.sh").answer("[y/N]", "y\n").exits(0).stdout, step.shown)
	}
	s.run("ebb get account/ada; ebb get balance/bob; ebb get posting/4").prints("{\"owed\": 42.50}\n1480\n1480\n")
	s.exits(3, "ebb get fee/7")
	s.run("ebb fix --apply tax.jsonl --yes").says("It changes nothing")
	s.run("ebb get balance/bob").prints("1480\n")
}

func TestFixIsAuditedAndThenAppliedByASecondPerson(t *testing.T) {
	t.Parallel()
	s := startSecure(t)
	s.run("ebb users add auditor >auditor; ebb users grant auditor history --all; ebb users add lead >lead; ebb users grant lead history,rewind --prefix invoice/")
	blankAddresses(s)
	const plan = "ebb fix --prefix invoice/ --only-tag migrate-17 --revert --field address --token-file auditor"
	preview := s.run("%s --dry-run --json", plan).has("fixed", "2").has("conflicts.0.key", "invoice/3").has("conflicts.0.by_tag", "support")
	id := preview.field("preview")
	s.run(addresses, "--after-rewind "+id).prints("1 Elm St,paid,2 Oak St,9 New St,")
	s.run(addresses, "").prints("paid,9 New St,")
	s.exits(1, "%s --yes", plan).says("does not have the")
	s.exits(2, "ebb rewind --apply %s --yes", id).says("is of a fix")
	s.exits(2, "ebb fix --apply %s --field tax --yes", id).says("takes no --field")

	s.run(`ebb put invoice/2 '{"address": "", "status": "paid"}'`)
	s.run("ebb fix --apply %s --yes --json --reason INC-89 --token-file lead", id).has("phase", "done").has("user", "lead").has("fix.fixed", "2").has("preview", id)
	s.run(addresses, "").prints("1 Elm St,paid,2 Oak St,paid,9 New St,")
	s.run("ebb rewinds fix:1").says("INC-89", "with the tag fix:1", "It LEFT 1 chosen write")
	s.run("ebb rewinds 1 --changes --json").has("key", "invoice/1 invoice/2 invoice/3").has("written", "true true false")
	s.run("ebb audit").says("INC-89")

	s.run(`ebb put invoice/1 '{"address": "1 Elm St", "status": "void"}'`)
	undone := s.run("ebb undo 1 --yes --token-file lead")
	s.run(addresses, "").prints("1 Elm St,paid,9 New St,")
	s.run("%s --yes", strings.Replace(undone.suggested("ebb fix"), " --dry-run", "", 1))
	s.run(addresses, "").prints("paid,9 New St,")
	s.run("ebb rewinds 1").says("has since undone")
}

func TestOneConflictKeepsItsTransactionUnlessThatIsCut(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t, "invoice/2")
	blankAddresses(s)
	s.run("ebb rewind --all --only-tag migrate-17 --dry-run").says("DISCARDS 2 good transactions", "pay (1 write)", "support (1 write)", "--set 'FIELD=EXPR'")
	whole := s.run("ebb fix --all --only-tag migrate-17 --revert --yes").says("It changes nothing", "LEAVES 1 chosen transaction")
	s.run("ebb rewinds --json").prints("")
	s.run("ebb fix --all --only-tag migrate-17 --revert --dry-run --conflicts --json").has("conflict.reason", "with_transaction with_transaction overwritten")
	s.run("%s --yes", strings.TrimSuffix(whole.suggested("ebb fix"), " --dry-run"))
	s.run(addresses, "").prints("1 Elm St,paid,2 Oak St,9 New St,")
	s.run("ebb fix --all --only-tag migrate-17 --revert --dependents cut --dry-run --conflicts --json").has("conflict.reason", "earlier_fix earlier_fix overwritten")
}

func TestRewindThatKeepsDamageOffersTheRevert(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.run(`ebb put a '{"to":"x"}'; ebb put a '{"to":""}' --tag v2; ebb put a '{"to":"","paid":true}' --tag pay; ebb put b '{}'; ebb put b '{"to":""}' --tag v2`)
	offered := s.run("ebb rewind --all --only-tag v2 --yes").says("revert only those fields").suggested("ebb fix --all")
	s.run("%s --yes >/dev/null; ebb get a; ebb get b", strings.TrimSuffix(offered, " --dry-run")).prints(`{"to":"x","paid":true}` + "\n{}\n")
}

func TestConflictInABalanceOffersToSubtract(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.run(`ebb put balance 100; ebb txn --tag v2 put posting '{"amount":5}' put balance 105; ebb put balance 95 --tag pay`)
	offered := s.run("ebb fix --all --only-tag v2 --revert --dry-run").suggested("--additive")
	s.run("ebb fix --all --only-tag v2 --revert %s --yes", strings.TrimSuffix(offered, " --dry-run")).says("CHECK these writers", "pay  1 write")
	s.run("ebb scan --all").prints("balance\t90\n")
}

func TestRewindThatCutsDoesNotReverseAnAddAgain(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.run(`ebb txn put d '{"a":1}' put balance 100; ebb txn --tag v2/bad put d '{"a":2}' add balance 5; ebb add balance 30 --tag other`)
	s.run("ebb fix --all --only-tag v2/bad --revert --yes")
	const cut = "ebb rewind --all --dependents cut --yes"
	s.run("%s --tag-prefix v2/ >/dev/null; ebb get balance", cut).prints("130\n")
	s.run("%s --only-tag other >/dev/null; ebb get balance", cut).prints("100\n")
	s.run("ebb undo 1 --yes >/dev/null; %s --only-tag v2/bad >/dev/null; ebb get balance", cut).prints("100\n")
}

func TestSetLeavesWhatItCannotCompute(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	before := blankAddresses(s)
	s.run(`ebb put invoice/5 '{"net":1000,"tax":1, "id":123456789012345678901234567890}'; ebb put invoice/6 'not JSON'`)
	const unrounded = "ebb fix --prefix invoice/ --set 'tax=value.net / 5' --yes"
	s.exits(2, unrounded).says("tax would be 246.8", "not a JSON object", "no result for 4 rows")
	s.run("%s --skip-unjudged --json", unrounded).has("fix.fixed", "1").has("fix.kept", "4")
	s.run("ebb get invoice/5").prints(`{"net":1000,"tax":200, "id":123456789012345678901234567890}` + "\n")
	s.run(`ebb fix --range invoice/1..invoice/4 --where 'value.address == ""' --set address=old.address --old %s --yes`, before)
	s.run(addresses, "").prints("1 Elm St,paid,2 Oak St,9 New St,")
}

func TestMistakenFixesChangeNothing(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	blankAddresses(s)
	s.write("cut.jsonl", `{"read_at":"1","writes":[{"put":"a","value":"1"}]}`+"\n"+`{"read_at":"1","wri`)
	s.write("object.jsonl", `{"read_at":"1","writes":[{"put":"a","value":{"tax":1}}]}`)
	s.write("undated.jsonl", `{"writes":[{"delete":"a"}]}`)
	s.write("empty.jsonl", "\n")
	for args, c := range map[string]struct {
		code int
		says string
	}{
		"--all":                                                  {2, "say how to fix"},
		"--all --revert":                                         {2, "say which writes"},
		"--all --untagged --revert":                              {2, "say when the damage began"},
		"--all --only-tag x --field a":                           {2, "goes with --revert"},
		"--all --revert --set a=1":                               {2, "either reverts or sets"},
		"--all --set a=1 --to -1s":                               {2, "use --old"},
		"--all --set a=old.a":                                    {2, "old"},
		"--all --set a=1 --where ''":                             {2, "empty"},
		"--all --set 'a=old.?a' --old -1000d":                    {4, "before this cluster existed"},
		"--all --set a==1":                                       {2, "FIELD=EXPRESSION"},
		"--all --set a=1 --where false":                          {3, "no row matches"},
		"--all --only-tag migrat --revert":                       {3, "ebb activity"},
		"--all --only-tag migrate-17 --revert --field street":    {3, `a field named "street"`},
		"--all --only-tag migrate-17 --revert --field ''":        {2, "empty"},
		"--all --only-tag migrate-17 --revert --dependents undo": {2, "keep"},
		"--apply missing.jsonl":                                  {2, "neither a file nor"},
		"--apply cut.jsonl":                                      {2, "transaction 2: the file ends"},
		"--apply object.jsonl":                                   {2, "are strings"},
		"--apply undated.jsonl":                                  {2, "needs the timestamp"},
		"--apply empty.jsonl":                                    {3, "no transaction"},
	} {
		s.exits(c.code, "ebb fix %s --yes", args).says(c.says)
	}
	s.run("ebb rewinds --json").prints("")
	if short, all := s.run("ebb fix --help").stdout, s.run("ebb fix --help-all").stdout; strings.Contains(short, "--leave-range") || !strings.Contains(all, "--leave-range") {
		t.Errorf("the short help is\n%s\nand the whole is\n%s", short, all)
	}
}

func TestDrillRepairsTheBillingIncidentsUnderTraffic(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	report := s.run(`ebb drill --fixes --endpoints "$EBB_ENDPOINTS" --invoices 3000 --corrupt 300 --timeout 1m --json`)
	report.has("blank_address.fixes", "1").has("wrong_tax.before.wrong_tax", "300").has("wrong_tax.fixed", "300").has("wrong_tax.conflicts", "0")
	for _, fault := range []string{"blank_address.before.wrong_addresses", "wrong_tax.before.wrong_postings", "wrong_tax.before.wrong_balances"} {
		if report.field(fault) == "0" {
			t.Errorf("%s is 0, so the drill shows nothing", fault)
		}
	}
}
