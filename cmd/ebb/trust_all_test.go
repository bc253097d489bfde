//go:build integration

package main

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

// powerCut crashes all of nine nodes, and starts all but the last again.
func powerCut(t *testing.T) *shell {
	options := devcluster.Options{Nodes: 9}
	for i := range 90 {
		options.SplitKeys = append(options.SplitKeys, fmt.Appendf(nil, "k%02d", i))
	}
	s, cluster := startWith(t, options)
	s.run("ebb put k v")
	s.run("ebb nodes trust --all").says("nothing was done")
	for i := range options.Nodes {
		cluster.Pause(i)
	}
	for i := range options.Nodes {
		cluster.Kill(i)
	}
	for i := range options.Nodes - 1 {
		if err := cluster.Restart(i); err != nil {
			t.Fatal(err)
		}
	}
	s.eventually("ebb status | grep 'wait for node 9; .*ebb nodes trust --all'")
	return s
}

// askToTrustAll returns at the question. It repeats the command, as that advises, while one running node cannot reach another.
func (s *shell) askToTrustAll() *terminal {
	s.t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		term := s.onTerminal("ebb nodes trust --all")
		for !strings.Contains(term.shown(), "which is running") {
			if strings.Contains(term.shown(), "[y/N]") || time.Now().After(deadline) {
				return term
			}
			time.Sleep(5 * time.Millisecond)
		}
		term.exits(1)
	}
}

func TestTrustAllAfterAPowerCut(t *testing.T) {
	t.Parallel()
	s := powerCut(t)
	s.exits(2, "ebb nodes trust").says("--all")
	s.exits(2, "ebb nodes trust 1 --all").says("--all")
	// As in askToTrustAll, only one refusal is a reason to repeat it.
	s.exits(2, `for try in $(seq 600); do
		code=0; ebb nodes trust --all 2>said || code=$?
		if test $code = 1 && grep -q 'which is running' said; then sleep 0.1; else break; fi
	done; cat said >&2; exit $code`).says("node 9 has stopped", "--yes")
	s.askToTrustAll().answer("node 9 has stopped", "n\n").exits(1)
	s.exits(5, "ebb scan --prefix k --timeout 1s")

	// A node that has been trusted must leave its line in status to another.
	first := strings.TrimSpace(s.run(`ebb status | sed -n 's/.*from voting.*trust \([0-9]*\).*/\1/p' | sed -n 1p`).stdout)
	s.run("ebb nodes trust %s --yes", first)
	s.eventually(fmt.Sprintf("ebb status > status; ! grep 'from voting.*trust %s' status", first))

	s.askToTrustAll().answer("node 9 has stopped", "y\n").exits(0)
	s.eventually("ebb scan --prefix k | grep v")
}
