package upgrade

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

// A node of the last release gives up any node that does not answer. The command knows only such a node's address.
func TestOnlyAnUpgradedNodeJudgesALoss(t *testing.T) {
	cluster, programs := startReleasedNodes(t, 5)
	ebb, addresses := programs[1], cluster.Endpoints()
	ebb.endpoints = addresses[:1]
	refused := func(node int, words string) {
		t.Helper()
		if out, err := ebb.command("nodes", "lost", addresses[node], "--yes").CombinedOutput(); err == nil || !strings.Contains(string(out), words) {
			t.Fatalf("giving up node %d: %v: %s", node, err, out)
		}
	}
	cluster.Kill(4)
	refused(4, "upgrade one node")
	check(t, cluster.Restart(4))
	ebb.awaitHealth(false)

	for i := 1; i <= 3; i++ {
		cluster.Kill(i)
	}
	time.Sleep(3 * time.Second)
	for i := 1; i <= 3; i++ {
		refused(i, "start the nodes that are down")
	}
	for i := 1; i <= 3; i++ {
		check(t, cluster.Restart(i))
	}
	ebb.awaitHealth(false)
	cluster.Kill(1)
	ebb.run("nodes", "lost", addresses[1], "--yes")
}

// The record of abandoned keys needs cluster version 3, and the upgrade waits for the check before each restart.
func TestAbandonedRangesFailTheCheckUntilTheUpgradeEnds(t *testing.T) {
	cluster, programs := startReleasedNodes(t, 5)
	ebb, addresses := programs[1], cluster.Endpoints()
	upgrade := func(i int) {
		cluster.Terminate(i)
		check(t, cluster.Restart(i))
		check(t, cluster.AwaitReady(t.Context(), i))
	}
	ebb.awaitHealth(false)
	upgrade(0)
	ebb.awaitHealth(false)
	var first struct{ Voters []int }
	check(t, json.NewDecoder(strings.NewReader(ebb.run("ranges", "--json"))).Decode(&first))
	var dead, old []int
	for line := range strings.Lines(ebb.run("nodes", "--json")) {
		var node struct {
			ID      int
			Address string
		}
		check(t, json.Unmarshal([]byte(line), &node))
		switch i := slices.Index(addresses, node.Address); {
		case i == 0:
		case len(dead) < 2 && slices.Contains(first.Voters, node.ID):
			dead = append(dead, i)
		default:
			old = append(old, i)
		}
	}
	for _, i := range dead {
		cluster.Kill(i)
	}
	time.Sleep(3 * time.Second)
	for _, i := range dead {
		ebb.run("nodes", "lost", addresses[i], "--yes", "--abandon-ranges")
	}
	knownbug.Shows(t, `range unavailable .* has 1 of 3 replicas up`, ebb.checkWithin(10*time.Second, false))

	for _, i := range old {
		upgrade(i)
	}
	ebb.awaitHealth(true)
}
