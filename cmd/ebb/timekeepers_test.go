//go:build integration

package main

import (
	"slices"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

func TestOperatorReplacesThreeTimekeepers(t *testing.T) {
	t.Parallel()
	s, cluster := startWith(t, devcluster.Options{Nodes: 7})
	s.eventually("ebb status --check")
	s.run("ebb status").says("Timekeepers", "in epoch")
	s.run("ebb timekeepers replace").says("nothing was changed")
	before := s.run("ebb put k old; ebb now").stdout

	// Three keepers, of which at most one holds the key and at most two the meta range. That is on the first five nodes.
	// Amid a move, a learner is about to vote or still does.
	ranges := s.run("ebb ranges --json")
	holders := ranges.field("voters") + ranges.field("learners")
	var victims []string
	tookHolder := false
	for _, line := range slices.Backward(strings.Split(strings.TrimSpace(s.run("ebb timekeepers").stdout), "\n")[2:]) {
		row := strings.Fields(line)
		if holds := strings.Contains(holders, row[0]); len(victims) < 3 && (!holds || !tookHolder) {
			victims, tookHolder = append(victims, row[1]), tookHolder || holds
		}
	}
	for _, address := range victims {
		cluster.Kill(slices.Index(cluster.Endpoints(), address))
	}
	s.eventually("ebb status | grep '3 of 6 timekeepers are up and 4 are needed'")
	s.eventually("ebb get k | grep old")
	s.run("ebb put k refused --timeout 3s 2>&1 || true").says("timekeepers")
	s.exits(2, "ebb timekeepers replace").says("have stopped", "add --yes")
	s.eventually("ebb timekeepers replace --yes")
	s.run("ebb get k").says("old")
	if after := s.run("ebb put k new; ebb now").stdout; after <= before {
		t.Errorf("the time has gone from %s to %s", before, after)
	}
	s.run("ebb timekeepers --json").has("dated", "true")
}
