//go:build integration

package main

import (
	"testing"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

func TestChecksRepairKeepsTheSoundWritesOfTheWriterThatBrokeIt(t *testing.T) {
	t.Parallel()
	s := startSecure(t)
	s.run("ebb settings --no-counters; ebb users add sam >sam; ebb users grant sam history,rewind --prefix i/ --prefix c/")
	s.run(`for k in 1 2 3; do ebb put i/$k '{"n":1,"paid":false}'; done; ebb check add rows --prefix i/ --require 'value.n > 0'`)
	s.run(`ebb txn --tag pay put i/1 '{"n":0,"paid":false}' put c/bad 1; ebb put c/good 1 --tag pay`)
	s.run(`echo '{"key":"i/2","value":{"n":1,"paid":true}}
{"key":"i/3","value":{"paid":false}}' | ebb import --tag pay; %s`, awaitCheck("rows", `"breaks":2`))

	revert := s.run("ebb --token-file sam check show rows | grep -e --revert").suggested("ebb fix")
	s.run("%s", committing(revert)).says("reverted 2 chosen transactions")
	s.run("ebb scan --all --json").has("key", "c/good i/1 i/2 i/3").has("value", `1 {"n":1,"paid":false} {"n":1,"paid":true} {"n":1,"paid":false}`)
}

func TestRepairOfASumKeepsTheBalancedTransactions(t *testing.T) {
	t.Parallel()
	s, _ := startWith(t, devcluster.Options{Nodes: 1})
	s.run("ebb check add books --term a/=value --term b/=-value; ebb txn put a/1 5 add b/1 7; ebb txn put a/2 3 add b/1 3; %s", awaitCheck("books", `"breaks":1`))
	s.run("%s", committing(s.run("ebb check show books").suggested("ebb rewind")))
	s.run("ebb scan --all --json").has("key", "a/2 b/1").has("value", "3 3")
}

func TestUndoOfAWideDraftPrintsACommandThatRuns(t *testing.T) {
	t.Parallel()
	s, _ := startWith(t, devcluster.Options{Nodes: 1})
	s.run(`seq 600 | sed 's/.*/{"key":"t&\/1","value":{"tax":20}}/' | ebb import`)
	s.run(`seq 600 | sed 's/.*/{"read_at":"%s","writes":[{"put":"t&\/1","value":"{\\"tax\\":25}"}]}/' >draft; ebb fix --apply draft --yes`, s.now())
	s.run(`ebb undo 1 --yes; ebb undo 2 --yes; ebb put t1/1 '{"tax":25,"paid":true}'`)
	s.run("%s", committing(s.run("ebb undo 3 --yes").suggested("ebb fix")))
	s.run("ebb get t1/1").prints(`{"tax":20,"paid":true}` + "\n")
}

func TestAdviceNamesAFileOfKeysAgain(t *testing.T) {
	t.Parallel()
	s, _ := startWith(t, devcluster.Options{Nodes: 1})
	s.run(`seq 600 | sed 's/.*/{"key":"k&","value":1}/' | ebb import --tag bad; ebb put k1 2; (echo 'id;n'; seq 600 | sed 's/.*/k&;1/') >'my keys'`)
	listing := s.run("ebb rewind --keys-from 'my keys' --key-column id --delimiter ';' --only-tag bad --dry-run | grep -e '--transactions$'").suggested("ebb rewind")
	s.run("%s", listing).says("k1")
}

func TestClearEndsOnlyTheBreaksThatWereShown(t *testing.T) {
	t.Parallel()
	s, cluster := startWith(t, devcluster.Options{Nodes: 1})
	s.run("ebb check add books --term a/=value; ebb put a/1 5 --tag v5; %s", awaitCheck("books", "v5"))
	stale := s.run("ebb check show books").suggested("ebb check clear")
	form := s.run(`curl -s 'http://%s/console/checks' | grep -o 'name="until" value="[0-9]*' | tr -dc 0-9`, cluster.Endpoints()[0]).stdout
	s.run("ebb put a/2 5 --tag v6; %s", awaitCheck("books", "v6"))
	s.exits(1, "%s", stale).says("found more")
	s.run("curl -s -d name=books -d until=%s 'http://%s/console/checks/clear'", form, cluster.Endpoints()[0]).says("found more")
	s.onTerminal("ebb check clear books").answer("Forget 2 breaks?", "n\n").exits(1).says("v6")

	fresh := s.run("ebb check show books").says("v5", "v6").suggested("ebb check clear")
	s.run("ebb txn --tag repair del a/1 del a/2; %s; %s", awaitCheck("books", "repair"), fresh)
	s.run("ebb check").says("watching")
}
