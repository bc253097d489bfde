//go:build integration

package main

import (
	"testing"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

// awaitCheck is a shell command that waits until a check's JSON matches a pattern.
func awaitCheck(name, pattern string) string {
	return `for i in $(seq 600); do ebb check show ` + name + ` --json | grep -q '` + pattern + `' && break; sleep 0.1; done`
}

func TestCheckLeadsFromABadDeployToItsRepair(t *testing.T) {
	t.Parallel()
	s := startSecure(t)
	s.run(`ebb settings --no-counters; ebb put invoice/1 '{"net":10,"tax":2,"paid":false}'`)
	s.exits(2, `ebb check add tax --prefix invoice/ --require 'value.tax =='`).says("not valid")
	s.exits(7, `ebb check add typo --prefix invoice/ --require 'value.taxx > 0' --freeze-after 1`).says("1 row failed", "--accept-existing")
	s.run(`ebb check add tax --prefix invoice/ --require 'value.tax == value.net / 5' --freeze-after 1`).says("watching")
	s.exits(1, `ebb check add tax --prefix invoice/ --require true`).says("another rule")

	s.run(`ebb put invoice/1 '{"net":10,"tax":20,"paid":false}' --tag v2; %s`, awaitCheck("tax", "frozen_at"))
	s.exits(1, `ebb put invoice/2 '{"net":10,"tax":2}' --tag v2`).says("check/tax/v2")
	s.run(`ebb put invoice/1 '{"net":10,"tax":20,"paid":true}' --tag payments`)
	s.run("ebb check").says("broken", "v2", "ebb check show tax")
	s.run("ebb audit").says("check add", `by the check "tax"`).lacks("value.tax")
	s.run("%s/metrics", asUser("certs/root.token")).says(`ebb_cluster_check_breaks{check="tax",tag="v2"} 1`, `ebb_cluster_check_impaired{check="typo"} 1`)
	s.run("%s/v1/breaks?name=tax", asUser("certs/root.token")).says(`"key":"invoice/1"`, `"tag":"v2"`, `"complete":true`)
	s.run("%s/console/checks?name=tax", asUser("certs/root.token")).says("invoice/1 fails", "Preview a repair")
	s.run("%s/console/", asUser("certs/root.token")).says("Checks broken in this time")
	s.run(`ebb check breaks tax --quoted --only-tag '"v2"'`).says("invoice/1 fails")
	s.run("ebb check breaks tax --only-tag payments").says("no such breaks")
	for _, format := range []string{"", "--json"} {
		s.run("ebb check breaks tax %s >breaks; ebb fix --all --transactions-from breaks --revert --dry-run", format).says("1 chosen transaction")
	}

	s.run(`eval "$(ebb check show tax | grep -e --revert | sed s/--dry-run/--yes/)"`)
	s.run("ebb get invoice/1").prints(`{"net":10,"tax":2,"paid":true}` + "\n")
	s.run("ebb check clear tax").says("ebb freeze release check/tax/v2")
	s.run("ebb check remove typo >removed; ebb check").says("watching").lacks("typo")
}

func TestCheckKeepsToItsOwnersRights(t *testing.T) {
	t.Parallel()
	s := startSecure(t)
	s.run("ebb users add ada >ada; ebb users grant ada history --prefix own/; ebb check add secret --prefix secret/ --require false")
	s.exits(1, "ebb --token-file ada check add mine --all --require true").says("history right")
	s.exits(1, "ebb --token-file ada check add mine --prefix own/ --require true --freeze-after 1").says("rewind right")
	s.run("ebb put secret/1 1 --tag hidden; %s", awaitCheck("secret", "hidden"))
	s.run("ebb --token-file ada check; %s/metrics", asUser("ada")).lacks("secret").lacks("hidden")
	for _, verb := range []string{"show", "breaks", "clear", "remove"} {
		s.exits(1, "ebb --token-file ada check %s secret", verb).lacks("secret/")
	}

	s.run("ebb users grant ada rewind --prefix own/; ebb --token-file ada check add mine --prefix own/ --require 'value > 0' --freeze-after 1")
	s.run("ebb users revoke ada rewind --prefix own/; ebb put own/1 0 --tag v2; %s", awaitCheck("mine", "v2"))
	s.run("ebb --token-file ada check show mine").says("could not freeze")
	s.run("ebb users remove ada; ebb users add ada >ada; ebb users grant ada history,rewind --prefix own/; ebb put own/2 0 --tag v3; %s", awaitCheck("mine", "it waits"))
	s.run("ebb check show mine; ebb check breaks mine; ebb freeze").lacks("v3")
	s.exits(1, "ebb --token-file ada check remove mine").says("another user")

	s.run("ebb check add mine --prefix own/ --require 'value > 0'; %s", awaitCheck("mine", "v3"))
	s.run("ebb erase --key own/1 --reason asked --yes; ebb check breaks mine").says("own/2")
	s.run("ebb check breaks mine --json 2>/dev/null").lacks("own/1")
}

// A bad deploy that is still running writes as soon as the restored cluster serves, which is before any node has taken the check up.
func TestRestoredCheckJudgesTheFirstWrites(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	s, _ := startWithRoot(t, root, devcluster.Options{Nodes: 1})
	s.run("ebb check add positive --prefix n/ --require 'value > 0' --freeze-after 1; ebb put n/1 0 --tag v1; ebb put n/1 1; ebb backup run $ROOT/b")

	s, _ = startWithRoot(t, root, devcluster.Options{Nodes: 1, Unformed: true})
	s.run("ebb init --restore $ROOT/b; ebb put n/2 0 --tag v2; %s", awaitCheck("positive", `frozen_at\|"withheld":true`))
	s.run("ebb check breaks positive").says("n/2").lacks("n/1")
	s.exits(1, "ebb put n/3 1 --tag v2").says("check/positive/v2")
}
