package upgrade

import (
	"os"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

func TestARemovalNamesAnOldNodeThatHasNotHeard(t *testing.T) {
	cluster, programs := startReleased(t)
	ebb, leader := programs[1], metaLeader(t, cluster)
	upgraded, silent := (leader+1)%nodes, (leader+2)%nodes
	ebb.run("users", "add", "ann")
	ebb.run("users", "add", "eve")
	cluster.Terminate(upgraded)
	check(t, cluster.Restart(upgraded))
	ebb.awaitHealth(false)
	ebb.endpoints = ebb.endpoints[upgraded : upgraded+1]
	ebb.run("users", "remove", "ann")

	cluster.Kill(silent)
	remove := ebb.command("users", "remove", "eve")
	if out, _ := remove.CombinedOutput(); remove.ProcessState.ExitCode() != 7 || !strings.Contains(string(out), cluster.Endpoints()[silent]) {
		t.Errorf("%v: %s", remove.ProcessState, out)
	}
}

// metaLeader returns the node that last logged that it leads the meta range.
func metaLeader(t *testing.T, cluster *devcluster.Cluster) (leader int) {
	var latest string // a line starts with its time
	for i := range nodes {
		log, err := os.ReadFile(cluster.LogFile(i))
		check(t, err)
		for line := range strings.Lines(string(log)) {
			if strings.Contains(line, "leading the meta range") && line > latest {
				leader, latest = i, line
			}
		}
	}
	return leader
}
