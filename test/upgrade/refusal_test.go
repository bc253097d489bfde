//go:build integration

package upgrade

import (
	"fmt"
	"os"
	"strings"
	"testing"
)

const otherBuild = "the two builds of Ebb cannot work together"

// One node has kept its old build through the full stop. To the others it is as if it were off.
func TestOlderNodeTakesNoPart(t *testing.T) {
	eachRelease(t, func(t *testing.T, r release) {
		s := startRelease(t, r, nodes)
		s.old.run("put", "k", "before")
		s.old.run("users", "add", "eve")
		s.upgrade(2)
		s.install(s.old)
		logs := func(node int, words string) {
			eventually(t, func() error {
				if log, err := os.ReadFile(s.LogFile(node)); err != nil || strings.Contains(string(log), words) {
					return err
				}
				return fmt.Errorf("the log of node %d does not say %q", node, words)
			})
		}
		logs(0, "cannot report to the meta range") // for another reason, so far
		check(t, s.Restart(2))
		logs(0, otherBuild)
		logs(2, otherBuild)
		s.trustUntil(func() error { return s.next.command("put", "k", "after", "--tag", "bad", "--timeout", "1s").Run() })

		// The old node can neither coordinate a repair nor change the cluster.
		old := s.old
		old.endpoints = old.endpoints[2:]
		old.wantFailure("", "rewind", "--key", "k", "--only-tag", "bad", "--yes", "--timeout", "1s")
		old.wantFailure("", "users", "remove", "eve", "--timeout", "1s")

		s.Terminate(2)
		s.install(s.next)
		check(t, s.Restart(2))
		s.next.awaitHealth(newest)
		s.next.want("after", "get", "k")
		s.next.run("users", "remove", "eve")
	})
}

// Only one node has started, so the cluster version has not moved.
func TestOlderBuildRefusesAFolderThatThisOneHasOpened(t *testing.T) {
	eachRelease(t, func(t *testing.T, r release) {
		s := startRelease(t, r, nodes)
		s.upgrade(1, 2)
		s.Kill(0)
		s.old.wantFailure("disk format 3", "node", "--stop-with-stdin", "--data", s.DataDir(0), "--listen", s.Endpoints()[0])
	})
}

// Its commands would skip the checks that the client makes since release 0.3.0.
func TestCommandOfRelease2IsRefused(t *testing.T) {
	s := startRelease(t, release2, nodes)
	s.upgrade()
	s.old.wantFailure(otherBuild, "users", "remove", "eve")
}
