//go:build integration

package main

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

// crashBesideADeadNode kills the third process and then crashes the machine of the second, and returns their ids.
func crashBesideADeadNode(t *testing.T) (s *shell, cluster *devcluster.Cluster, restarted, dead string) {
	s, cluster = startCluster(t)
	s.run("ebb put k v")
	id := func(i int) string {
		return strings.TrimSpace(s.run("ebb nodes | awk '$2 == \"%s\" { print $1 }'", cluster.Endpoints()[i]).stdout)
	}
	restarted, dead = id(1), id(2)
	s.run("ebb nodes trust %s", restarted).says("nothing was done")
	cluster.Kill(2)
	cluster.Kill(1)
	if err := errors.Join(devcluster.Reboot(cluster.DataDir(1)), cluster.Restart(1)); err != nil {
		t.Fatal(err)
	}
	s.eventually(fmt.Sprintf("ebb status | grep 'cannot reach node %s,.*ebb nodes trust %s'", dead, restarted))
	return s, cluster, restarted, dead
}

// The meta range is among those that wait.
func TestTrustAfterACrashBesideADeadNode(t *testing.T) {
	t.Parallel()
	s, cluster, restarted, dead := crashBesideADeadNode(t)
	s.timesOutSaying("`ebb nodes trust "+restarted+"`", "ebb get k --timeout 2s")
	s.exits(2, "ebb nodes trust %s", restarted).says("node "+dead+" has stopped", "--yes")
	s.onTerminal("ebb nodes trust %s", restarted).answer("node "+dead+" has stopped", "n\n").exits(1)
	s.exits(5, "ebb get k --timeout 1s")
	s.run("ebb nodes trust %s --yes --json", restarted).has("replicas", "2").has("stopped.0", dead)
	s.run("ebb put k w")

	if err := cluster.Restart(2); err != nil {
		t.Fatal(err)
	}
	s.eventually("ebb status --check")
}

func TestLostAsksForTheSameWord(t *testing.T) {
	t.Parallel()
	s, _, restarted, dead := crashBesideADeadNode(t)
	s.exits(2, "ebb nodes lost %s", dead).says("--yes")
	s.onTerminal("ebb nodes lost %s", dead).answer("Declare it lost?", "y\n").answer("Trust node "+restarted+"?", "n\n").exits(0)
	s.exits(5, "ebb get k --timeout 1s")
	s.run("ebb nodes lost %s --yes", dead).says("`ebb nodes trust " + restarted + "`")
	s.exits(5, "ebb get k --timeout 1s")
	s.onTerminal("ebb nodes lost %s", dead).answer("Declare it lost?", "y\n").answer("the folder of node "+restarted+" has not been restored", "y\n").exits(0)
	s.run("ebb put k w")
}

func TestPinDoesNotFailTheCheck(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.run("ebb pin add hold --prefix a --at %s; ebb retention 1s --yes", s.now())
	s.eventually("ebb status --check | grep 'collection held'")
}
