package upgrade

import (
	"strings"
	"testing"
	"time"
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
