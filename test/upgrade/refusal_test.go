//go:build integration

package upgrade

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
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
		s.awaitLog(0, "cannot report to the meta range") // for another reason, so far
		check(t, s.Restart(2))
		s.awaitLog(0, otherBuild)
		s.awaitLog(2, otherBuild)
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
		s.wantFolderRefused(0)
	})
}

func (s *site) wantFolderRefused(node int) {
	s.t.Helper()
	s.old.wantFailure("has disk format", "node", "--stop-with-stdin", "--data", s.DataDir(node), "--listen", s.Endpoints()[node])
}

func TestOlderCommandsAreRefused(t *testing.T) {
	eachRelease(t, func(t *testing.T, r release) {
		s := startRelease(t, r, 1)
		s.next.wantFailure("stop all its nodes", "get", "k")
		s.upgrade()
		s.old.wantFailure(otherBuild, "users", "remove", "eve")
	})
}

// A node that was left off has kept the last upgrade from ending, and still has release 0.4.0.
func TestClusterBelowVersion5DoesNotRollButServesAfterAFullStop(t *testing.T) {
	s := startRelease(t, release4, nodes)
	s.old.run("put", "k", "before")
	current := s.next
	s.next.path = release5.path(t, "ebb")
	s.upgrade(2)
	put := func(p program, value string) func() error {
		return func() error { return p.command("put", "k", value, "--timeout", "1s").Run() }
	}
	s.trustUntil(put(s.next, "between"))

	s.old, s.next = s.next, current
	s.restartWith(s.next, 0)
	s.awaitLog(0, "too old for a rolling upgrade")
	s.awaitLog(1, otherBuild)
	s.upgrade(2)
	s.trustUntil(put(s.next, "after"))
	s.old.repairAnIncident("old", "--no-counters")
	s.next.repairAnIncident("new", "--no-counters")
	if status := s.next.run("status", "--json"); !strings.Contains(status, `"cluster_version":4`) {
		t.Fatalf("the version has moved without the last node: %s", status)
	}

	check(t, s.Restart(2))
	s.next.awaitHealth(newest)
	s.next.wantLines(3, "history", "k")
}

func TestNodeCanGoBackUntilTheVersionRises(t *testing.T) {
	t.Parallel()
	for version, r := range map[uint32]release{pb.Version5: release5, pb.Version6: release6} {
		t.Run(r.name, func(t *testing.T) { goBack(t, r, version) })
	}
}

func goBack(t *testing.T, r release, version uint32) {
	s := startRelease(t, r, nodes)
	for _, build := range []program{s.next, s.old} {
		for node := range nodes - 1 {
			s.restartWith(build, node)
			s.next.awaitHealth(version)
		}
		build.repairAnIncident(build.name, "--no-counters")
	}
	s.old.want("105", "get", "account/new")
	s.upgrade()
	s.next.awaitHealth(newest)
	s.next.run("users", "add", "eve") // every node has now heard of the version
	s.Terminate(0)
	s.wantFolderRefused(0)
}

// The nodes of 0.5.0 would refuse either request for its unknown fields.
func TestNewCommandsBeforeTheVersionRises(t *testing.T) {
	s := startRelease(t, release5, 1)
	s.next.run("put", "k", `{"n":1}`, "--force", "--tag", "bad") // no counter can have been declared
	fix := []string{"fix", "--key", "k", "--only-tag", "bad", "--revert", "--no-counters", "--yes"}
	s.next.wantFailure("needs cluster version 6", fix...)
	s.next.wantFailure("needs cluster version 6", append(fix, "--no-preview")...)
	s.old.want(`{"n":1}`, "get", "k")
}

func (s *site) awaitLog(node int, words string) {
	s.t.Helper()
	eventually(s.t, func() error {
		if log, err := os.ReadFile(s.LogFile(node)); err != nil || strings.Contains(string(log), words) {
			return err
		}
		return fmt.Errorf("the log of node %d does not say %q", node, words)
	})
}
