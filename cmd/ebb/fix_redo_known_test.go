//go:build integration

package main

import (
	"fmt"
	"testing"

	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

// Jobs 1 and 2 are one repair and its undo, 3 is the other repair, and the last undo brings the first back beside it.
func TestRedoneRepairTakesAnAddBackTwice(t *testing.T) {
	t.Parallel()
	const fix, rewind = "fix --revert", "rewind --leave doc"
	for _, order := range [][2]string{{fix, rewind}, {rewind, fix}} {
		s, _ := startCluster(t)
		s.run(`ebb put balance 100; ebb put doc '{"total":1}'`)
		repair := "ebb %s --all --only-tag v2 --yes --to " + s.now()
		s.run(`ebb txn --tag v2 put doc '{"total":2}' add balance 5`)
		s.run(repair, order[0])
		s.run("ebb undo 1 --yes")
		s.run(repair, order[1])
		s.run("ebb undo 2 --yes || true")
		var verdict error
		if balance := s.run("ebb get balance").stdout; balance != "100\n" {
			verdict = fmt.Errorf("after %q, the balance is %s", order, balance)
		}
		knownbug.Shows(t, "the balance is 95", verdict)
	}
}
