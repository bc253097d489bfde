//go:build integration

package main

import (
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

// follow commits every repair that a command has printed, in order.
func (s *shell) follow(advice result, verb string) {
	s.t.Helper()
	advice.says("\n  ebb " + verb)
	for line := range strings.Lines(advice.stdout) {
		if strings.HasPrefix(line, "  ebb "+verb) {
			s.run("%s", committing(line))
		}
	}
}

func TestPrintedRestoreBringsBackAllOfAScriptAndNothingElse(t *testing.T) {
	t.Parallel()
	s, _ := startWithRoot(t, t.TempDir(), devcluster.Options{Nodes: 1})
	s.run(`seq 1000 1299 | sed 's/.*/{"key":"i\/&","value":"open"}/' | ebb import; ebb txn put i/0 tenant put i/1150x open; ebb backup start $ROOT/b --every 1s; ebb backup run $ROOT/b`)
	s.run("ebb del i/0 --tag oops; for n in $(seq 1000 2 1299); do ebb txn --tag oops del i/$n del i/$((n+1)); if [ $n = 1100 ]; then ebb put i/1150x paid; fi; done")
	s.run("ebb put i/note kept --tag oops; ebb backup run $ROOT/b")
	rewind := s.run("ebb activity --prefix i/ --backup $ROOT/b").suggested("ebb rewind")
	s.run("%s", rewind).says("all 151 chosen transactions")
	s.forgetAll()

	_, advice, _ := strings.Cut(s.run("ebb backup run $ROOT/b; ebb activity --prefix i/ --backup $ROOT/b").stdout, "If the damage is")
	s.follow(result{t: t, stdout: advice}.says("150 other deletions").lacks("LOSE").lacks("WARNING"), "restore")
	s.run("ebb scan --all --count --json").has("count", "303")
	s.run("ebb get i/1150x").prints("paid\n")
}
