package upgrade

import (
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

func TestARemovalNamesAnOldNodeThatHasNotHeard(t *testing.T) {
	cluster, programs := startReleased(t)
	ebb, leader := programs[1], metaLeader(t, cluster)
	upgraded, silent := (leader+1)%nodes, (leader+2)%nodes
	ebb.addUsers()
	cluster.Terminate(upgraded)
	check(t, cluster.Restart(upgraded))
	ebb.awaitHealth(false)
	ebb.endpoints = ebb.endpoints[upgraded : upgraded+1]
	ebb.run("users", "remove", "ann")

	cluster.Kill(silent)
	ebb.wantRemovalToName(cluster.Endpoints()[silent])
}

// An old node takes the command once the third node has been down for long enough to be passed over.
// It takes a new command or a new meta leader to notice.
func TestARemovalThatAnOldNodeTakesNamesANodeThatHasNotHeard(t *testing.T) {
	for build, name := range []string{"a new meta leader", "a new command"} {
		t.Run(name, func(t *testing.T) {
			cluster, programs := startReleased(t)
			ebb := programs[build]
			if ebb.name == "old" {
				upgraded := metaLeader(t, cluster)
				cluster.Terminate(upgraded)
				check(t, cluster.Restart(upgraded))
				programs[1].awaitHealth(false)
				leadMetaFrom(t, cluster, programs[1], upgraded)
			}
			leader := metaLeader(t, cluster)
			taker, silent := (leader+1)%nodes, (leader+2)%nodes
			ebb.endpoints = ebb.endpoints[taker : taker+1]
			ebb.addUsers()
			ebb.run("users", "remove", "ann")

			cluster.Kill(silent)
			time.Sleep(5 * time.Second)
			programs[1].run("users", "add", "bob") // which takes no right away
			ebb.run("users", "grant", "bob", "read", "--prefix", "k")
			ebb.wantRemovalToName(cluster.Endpoints()[silent])
		})
	}
}

// leavers are the users that wantRemovalToName may remove.
var leavers = []string{"eve", "fay", "gus", "hal", "ivy"}

func (p program) addUsers() {
	p.Helper()
	for _, name := range append([]string{"ann"}, leavers...) {
		p.run("users", "add", name)
	}
}

// wantRemovalToName wants every removal to end with an unknown outcome, and the first that hears from the meta range to name an address.
// A command repeats what its last try was told, and that try may have had only a few milliseconds.
func (p program) wantRemovalToName(address string) {
	p.Helper()
	for _, name := range leavers {
		remove := p.command("users", "remove", name)
		out, _ := remove.CombinedOutput()
		p.Logf("%v: %s", remove.ProcessState, out)
		switch {
		case remove.ProcessState.ExitCode() != 7:
			p.Fatal("want exit code 7")
		case strings.Contains(string(out), address):
			return
		case !regexp.MustCompile("the meta range (did|does) not answer").Match(out):
			p.Fatalf("that does not name %s", address)
		}
	}
	p.Fatal("the meta range never answers")
}

// leadMetaFrom drains the other nodes, and waits until one leads the meta range.
func leadMetaFrom(t *testing.T, cluster *devcluster.Cluster, ebb program, leader int) {
	for i, address := range cluster.Endpoints() {
		if i != leader {
			ebb.run("nodes", "drain", address, "--wait")
		}
	}
	for deadline := time.Now().Add(time.Minute); metaLeader(t, cluster) != leader; time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the meta range's leader has not changed")
		}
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
