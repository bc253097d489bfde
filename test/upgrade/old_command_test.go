package upgrade

import (
	"fmt"
	"testing"

	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

// The old command knows only an old node's address. No upgraded node can lead the meta range: the one that there is
// is off for the removal, and too few nodes are up for the loss.
func TestOldCommandSkipsTheNewChecksAtAnOldNode(t *testing.T) {
	cluster, programs := startReleasedNodes(t, 5)
	old, addresses := programs[0], cluster.Endpoints()
	old.endpoints = addresses[:1]
	passes := func(what string, args ...string) error {
		if out, err := old.command(append(args, "--timeout", "30s")...).CombinedOutput(); err != nil {
			t.Logf("%v: %s", err, out)
			return nil
		}
		return fmt.Errorf("%s has succeeded", what)
	}
	programs[1].awaitHealth(false)
	old.run("users", "add", "eve")
	cluster.Terminate(4)
	cluster.Kill(3)
	knownbug.Shows(t, "has succeeded", passes("a removal that an old node has not heard of", "users", "remove", "eve"))

	check(t, cluster.Restart(4))
	cluster.Kill(2)
	cluster.Kill(1)
	knownbug.Shows(t, "has succeeded", passes("a loss while most nodes are down", "nodes", "lost", addresses[3], "--yes"))
}
