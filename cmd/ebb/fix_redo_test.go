//go:build integration

package main

import "testing"

// Jobs 1 and 2 are one repair and its undo, 3 is the other repair, and the last undo would bring the first back beside it.
func TestRedoneRepairTakesNoAddBackTwice(t *testing.T) {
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
		s.run("ebb undo 2 --dry-run").says("leaves 1 transaction")
		s.run("ebb undo 2 --no-preview --yes").says("left 1 transaction")
		s.run("ebb get balance").prints("100\n")
	}
}

func TestFixLeavesAnAddThatAnEarlierOneHasReversed(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.run(`ebb put balance 100; ebb put doc '{"total":1}'; ebb txn --tag v2 put doc '{"total":2}' add balance 5`)
	const fix = "ebb fix --revert --all --only-tag v2 --yes"
	s.run("%s; ebb rewind --key doc --yes --to %s", fix, s.now())
	s.run(fix).says("changes nothing", "fix:1")
	s.run("ebb get balance").prints("100\n")
	s.run("ebb undo 1 --yes; %s", fix)
	s.run("ebb get balance; ebb get doc").prints("100\n{\"total\":1}\n")
}

// The put has wiped the add out, so the opposite add would take it from the new amount.
func TestFixLeavesAnAddBeneathAPutThatMayComeBack(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.run(`ebb put balance 100; ebb put doc '{"total":1}'; ebb txn --tag v2 put doc '{"total":2}' add balance 5; ebb put balance 200 --tag reset`)
	s.run("ebb rewind --all --only-tag reset --yes; ebb fix --revert --all --only-tag v2 --yes || true; ebb undo 1 --yes")
	s.run("ebb get balance").prints("200\n")
}
