//go:build integration

package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

func (s *shell) awaitJudged(name string) {
	s.t.Helper()
	s.eventually(fmt.Sprintf(`test "$(ebb check show %s --json | grep -o '"checked":"[0-9]*' | tr -dc 0-9)" -ge %s`, name, s.now()))
}

func TestRevertOfBreaksChoosesOnlyWhatItMends(t *testing.T) {
	t.Parallel()
	s, _ := startWith(t, devcluster.Options{Nodes: 1})
	s.run(`for k in 1 2 3 4; do ebb put i/$k '{"a":1,"b":1}'; done; ebb check add same --prefix i/ --require 'value.a == value.b'`)
	s.run(`ebb put i/1 '{"a":2,"b":1}' --tag steps; ebb put i/1 '{"a":2,"b":2}' --tag steps; ebb put i/2 '{"a":2,"b":1}' --tag steps; ebb put i/2 '{"a":2,"b":1,"c":1}'`)
	s.run(`ebb put i/3 '{"a":2,"b":1}' --tag twice; ebb put i/3 '{"a":2,"b":0}' --tag twice; ebb put i/4 '{"a":2,"b":1}' --tag maker; ebb put i/5 '{"a":2,"b":1}' --tag maker`)
	s.awaitJudged("same")
	s.exits(1, "ebb fix --revert --all --only-tag twice --breaks-of same --yes").says("i/3 has changed again", "ebb check breaks same")
	s.exits(1, "ebb fix --revert --all --only-tag maker --breaks-of same --yes").says("would delete them")
	s.run("ebb fix --revert --all --only-tag steps --breaks-of same --yes")
	s.run("ebb scan --prefix i/ --where 'value.a == value.b' --json").has("value", `{"a":2,"b":2} {"a":1,"b":1,"c":1}`)
}

func TestRevertOfBreaksBreaksNoOtherRow(t *testing.T) {
	t.Parallel()
	s, _ := startWith(t, devcluster.Options{Nodes: 1})
	s.run(`for k in 1 2 3 4 5 6 7 8 9; do ebb put i/$k '{"a":4,"b":5}'; done; ebb put i/2 '{"a":9,"b":5}'; ebb put i/4 text`)
	s.run("ebb check add order --prefix i/ --require 'value.a <= value.b'")
	const broken = `'{"a":6,"b":5}'`
	s.run(`ebb txn --tag mends put i/1 %s put i/2 '{"a":9,"b":9}'; ebb txn --tag deletes put i/3 %[1]s del i/4`, broken)
	s.run(`ebb txn --tag bears put i/5 %s put i/6 '{"a":0,"b":5}'; ebb put i/6 '{"a":0,"b":2}'`, broken)
	s.run(`ebb txn --tag harmless put i/7 %s put i/8 '{"a":1,"b":5}' del i/9`, broken)
	s.awaitJudged("order")
	for tag, row := range map[string]string{"mends": "i/2", "deletes": "i/4", "bears": "i/6"} {
		s.exits(1, "ebb fix --revert --all --only-tag %s --breaks-of order --yes", tag).says(row, "would break that row")
	}
	s.exits(1, "ebb rewind --all --only-tag mends --breaks-of order --yes").says("would break that row")
	if shown := s.run("ebb check show order || true").stdout; strings.Contains(shown, "--only-tag mends --revert") {
		t.Errorf("the revert is offered:\n%s", shown)
	}
	s.run("ebb fix --revert --all --only-tag harmless --breaks-of order --yes")
	s.run(`ebb scan --prefix i/ --where 'value.a == 4' --json`).has("key", "i/7 i/8 i/9")
}

// Each transaction also wrote elsewhere, so only a repair that cuts it would take it back. A revert that cuts leaves adds.
func TestCutOfBreaksBreaksNoOtherRow(t *testing.T) {
	t.Parallel()
	s, _ := startWith(t, devcluster.Options{Nodes: 1})
	s.run("ebb txn put i/1 1 put i/2 -1 put i/3 1 put i/4 -1; ebb check add funded --prefix i/ --require 'value >= 0'")
	s.run("ebb txn --tag puts put i/1 -1 put i/2 1 put other 1; ebb txn --tag adds add i/3 -2 add i/4 2 put other 2")
	s.awaitJudged("funded")
	s.exits(1, "ebb fix --revert --prefix i/ --only-tag puts --breaks-of funded --dependents cut --yes").says("i/2", "would break that row")
	s.exits(1, "ebb rewind --prefix i/ --only-tag adds --breaks-of funded --dependents cut --yes").says("i/4", "would break that row")
}

func TestRewindOfBreaksKeepsWhatIsMended(t *testing.T) {
	t.Parallel()
	s, _ := startWith(t, devcluster.Options{Nodes: 1})
	s.run("ebb put a/1 5; ebb check add books --zero-by 'key.substring(2)' --term a/=value --term b/=-value")
	s.run("ebb put b/1 5 --tag v2; ebb put a/2 5 --tag v2; ebb put b/2 5; ebb put a/3 5 --tag v2; ebb put a/4 5 --tag v3; ebb put b/4 3")
	s.awaitJudged("books")
	s.exits(1, "ebb rewind --all --only-tag v3 --breaks-of books --yes").says("partly mended")
	s.run("ebb rewind --all --only-tag v2 --breaks-of books --yes")
	s.run("ebb scan --all --json").has("key", "a/1 a/2 a/4 b/1 b/2 b/4")
}

func TestCheckOfSumsSparesWhoeverMendsUnjudgedRows(t *testing.T) {
	t.Parallel()
	s, _ := startWith(t, devcluster.Options{Nodes: 1})
	s.run("ebb check add books --term a/=value --term b/=-value --freeze-after 1; ebb txn put a/1 x put b/1 x; ebb put a/1 7 --tag mender")
	s.awaitJudged("books")
	s.run("ebb put a/2 1 --tag bad; %s", awaitCheck("books", "check/books/bad"))
	s.run("ebb put b/1 7 --tag mender")
}

func TestPrintedRestoreBringsBackDeletionsThatOverlap(t *testing.T) {
	t.Parallel()
	s, _ := startWithRoot(t, t.TempDir(), devcluster.Options{Nodes: 1})
	s.run("ebb txn put w/1 x put w/2 x; ebb backup start $ROOT/b --every 1s; ebb backup run $ROOT/b")
	s.run("ebb txn --tag script del-prefix w/; ebb put w/9 new; ebb txn --tag script del-prefix w/; ebb backup run $ROOT/b")
	s.forgetAll()
	_, advice, _ := strings.Cut(s.run("ebb backup run $ROOT/b; ebb activity --prefix w/ --backup $ROOT/b").stdout, "If the damage is")
	s.follow(result{t: t, stdout: advice}, "restore")
	s.run("ebb scan --all --json").has("key", "w/1 w/2")
}

func TestScriptOfSingleDeletesGetsOneRestore(t *testing.T) {
	t.Parallel()
	s, _ := startWithRoot(t, t.TempDir(), devcluster.Options{Nodes: 1})
	s.run("ebb txn put w/1 x put w/2 x; ebb backup start $ROOT/b --every 1s; ebb backup run $ROOT/b")
	s.run("ebb del w/1 --tag script; ebb del w/2 --tag script; ebb backup run $ROOT/b")
	s.forgetAll()
	_, advice, _ := strings.Cut(s.run("ebb history w/1 --backup $ROOT/b 2>&1").stdout, "all of those together")
	s.follow(result{t: t, stdout: advice}, "restore")
	s.run("ebb scan --all --json").has("key", "w/1 w/2")
}
