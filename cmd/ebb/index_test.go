//go:build integration

package main

import (
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

const someInvoices = `ebb put invoice/t1/1 '{"status":"open","due":30}'; ebb put invoice/t1/2 '{"status":"paid","due":10}'
	ebb put invoice/t2/1 '{"status":"open","due":20}'; ebb put invoice/t2/2 '{"status":"open","due":2.5}'
	ebb split invoice/t2/; ebb index add by_due --prefix invoice/ --on '[value.status, value.due]'`

func TestLookupFollowsDamageAndItsRepair(t *testing.T) {
	t.Parallel()
	s := startSecure(t)
	s.run("ebb settings --no-counters; " + someInvoices).says("by_due is ready")
	s.run("ebb index").says("ready", "prefix invoice/", "[value.status, value.due]")
	s.exits(2, "ebb index add x --all --on 'timestamp(value.due)'").says("int(t)")
	s.exits(1, "ebb index add by_due --prefix invoice/ --on value.due").says("another expression")
	s.exits(2, "ebb lookup by_due open --prefix payment/").says("is not over")
	s.exits(2, `ebb lookup by_due '["open", 1, 2]'`).says("3 values")

	const open = "invoice/t2/2\ninvoice/t2/1\ninvoice/t1/1\n"
	s.run("ebb lookup by_due open --keys-only").prints(open)
	s.run(`ebb lookup by_due '["open"]' --above 2.50 --at-most 30 --reverse --keys-only`).prints("invoice/t1/1\ninvoice/t2/1\n")
	s.run(`ebb lookup by_due open --keys-only --limit 2 2>note; ebb lookup by_due open --keys-only $(sed -n 's/For the next page add://p' note)`).prints(open)
	s.run(`%s/v1/lookup'?index=by_due&equal=%%5B%%22open%%22%%5D&below=25&limit=1'`, asUser("certs/root.token")).says("invoice/t2/2", `"complete":false`)
	s.run(`%s/v1/lookup'?index=by_due&at_least=open'`, asUser("certs/root.token")).says("double quotes")
	s.run(`%s/console/lookup'?index=by_due&equal=open&below=25'`, asUser("certs/root.token")).says("invoice/t2/2", "invoice/t2/1").lacks("invoice/t1/")
	s.run(`%s/console/lookup`, asUser("certs/root.token")).says("by_due", "ready", "Add an index")

	s.run(`ebb now >before; ebb put invoice/t2/1 '{"status":"void","due":20}' --tag v2; ebb put invoice/t1/1 '{"due":30}' --tag v2`)
	s.exits(2, "ebb lookup by_due open --keys-only").says("invoice/t2/2", "1 row could not be judged", "invoice/t1/1")
	s.run(`ebb lookup by_due open --keys-only --as-of "$(cat before)"`).prints(open)
	s.run(`ebb rewind --prefix invoice/ --to "$(cat before)" --dry-run 2>&1 | grep -o 'p[0-9a-f]\{12\}' | head -1 >preview
		ebb lookup by_due open --keys-only --after-rewind "$(cat preview)"`).prints(open)
	s.run(`ebb rewind --prefix invoice/ --to "$(cat before)" --yes >repaired; ebb lookup by_due open --keys-only`).prints(open)
	s.run("ebb erase --key invoice/t2/1 --reason asked --yes >erased; ebb lookup by_due open --keys-only").says("invoice/t2/2\ninvoice/t1/1\n", "left out")

	const form = `curl -sk --noproxy '*' -H "Authorization: Bearer $(cat certs/root.token)" https://$EBB_ENDPOINTS/console/indexes`
	s.run("%s -d name=by_status -d over=invoice/ -d on=value.status; ebb lookup by_status paid --keys-only", form).says("invoice/t1/2")
	s.run("%s/drop -d name=by_status -d confirm=by_due >refused; ebb index", form).says("by_status")
	s.run("%s/drop -d name=by_status -d confirm=by_status; ebb index", form).lacks("by_status")
	s.run("ebb index drop by_due; ebb audit").says("index add", "index drop").lacks("value.due")
	s.exits(3, "ebb lookup by_due open").says("no index by_due")
}

func TestGuideToIndexes(t *testing.T) {
	t.Parallel()
	example := startSecure(t).run("%s", strings.Join(blocks(t, "indexes.md", "sh"), ""))
	showsLines(t, example.stdout, blocks(t, "indexes.md", "")[0])
}

func TestIndexKeepsToItsCallersRights(t *testing.T) {
	t.Parallel()
	s := startSecure(t)
	s.run(someInvoices + "; ebb now >before; ebb index add hidden --prefix secret/ --on value.salary; ebb users add ada >ada; ebb users grant ada read,write --prefix invoice/t1/")
	s.run("ebb --token-file ada lookup by_due open --prefix invoice/t1/ --keys-only").prints("invoice/t1/1\n")
	s.exits(1, "ebb --token-file ada lookup by_due open").says("read right").lacks("t2")
	s.exits(1, `ebb --token-file ada lookup by_due open --prefix invoice/t1/ --as-of "$(cat before)"`).says("history right")
	s.run("ebb --token-file ada index; ebb --token-file ada settings --json").says("by_due").lacks("hidden").lacks("salary")
	s.exits(1, "ebb --token-file ada index add mine --prefix invoice/t1/ --on key").says("admin right")
	s.exits(1, "ebb --token-file ada index drop by_due").says("admin right")
	s.exits(3, "ebb --token-file ada index drop hidden").says("no index")
}

func TestLookupPrintsNextPageFlagsThatItsUserMayPass(t *testing.T) {
	t.Parallel()
	s := startSecure(t)
	s.run(someInvoices + "; ebb users add ada >ada; ebb users grant ada read --all; ebb users add bob >bob; ebb users grant bob read --all; ebb users grant bob history --prefix invoice/")
	const pages = `lookup="ebb --token-file %s lookup by_due open --keys-only %s"; $lookup --limit 1 2>note; $lookup $(sed -n 's/For the next page add://p' note)`
	for _, spans := range []string{"", "--prefix invoice/"} {
		const open = "invoice/t2/2\ninvoice/t2/1\ninvoice/t1/1\n"
		s.run(pages, "ada", spans).prints(open)
		s.run(pages, "bob", spans).prints(open)
		s.run("cat note").says("add: --as-of")
	}
}

func TestRestoredClusterBuildsItsIndexes(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	s, _ := startWithRoot(t, root, devcluster.Options{Nodes: 1})
	s.run(someInvoices + "; ebb backup run $ROOT/b")

	s, _ = startWithRoot(t, root, devcluster.Options{Nodes: 1, Unformed: true})
	s.run("ebb init --restore $ROOT/b >restored; ebb lookup by_due paid --keys-only").prints("invoice/t1/2\n")
	s.run("ebb index add by_due --prefix invoice/ --on '[value.status, value.due]'").says("ready")
}
