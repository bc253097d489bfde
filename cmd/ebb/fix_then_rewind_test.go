//go:build integration

package main

import "testing"

func TestRewindDoesNotReverseAnAddThatAFixHasReversed(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t, "invoice/")
	s.run(`ebb txn put balance 100 put invoice/1 '{"total": 0}'; ebb txn --tag fees-v2 put invoice/1 '{"total": 5}' add balance 5`)
	s.run("ebb add balance 30 --tag other; ebb fix --all --only-tag fees-v2 --revert --yes")
	for _, part := range []string{"--only-tag fees-v2 --dependents cut", "--tag-prefix fees- --dependents cut", "--only-tag fees-v2 --leave invoice/"} {
		s.run("ebb rewind --all %s --dry-run --transactions", part).says("kept", "balance was written at", "fix:1")
		s.run("ebb rewind --all %s --no-preview --yes >/dev/null; ebb get balance", part).prints("130\n")
	}

	s.run("ebb rewind --all --only-tag other --dependents cut --yes")
	s.run("ebb rewind --all --only-tag fees-v2 --yes")
	s.run("ebb get balance").prints("100\n")
	s.run("ebb rewind --all --only-tag fees-v2 --only-tag fix:1 --dependents cut --yes")
	s.run("ebb get balance; ebb get invoice/1").prints("100\n{\"total\": 0}\n")
}
