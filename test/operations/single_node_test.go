//go:build integration

package operations

import (
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

// says runs a command, and checks whether it succeeds and some words that it prints.
func (s *site) says(succeeds bool, words string, args ...string) {
	s.t.Helper()
	if out, err := s.command(args...).CombinedOutput(); (err == nil) != succeeds || !strings.Contains(string(out), words) {
		s.t.Fatalf("ebb %s ends with %v, and should say %q:\n%s", strings.Join(args, " "), err, words, out)
	}
}

func TestClusterOfOneWaitsUntilItIsMarked(t *testing.T) {
	s := newSite(t, devcluster.Options{Nodes: 1, Unformed: true})
	s.says(true, "nodes trust 1", "init")
	s.says(true, "", "put", "k", "kept")
	s.Terminate(0)
	s.must(s.Restart(0))
	s.says(false, "", "get", "k", "--timeout", "3s")
	s.says(false, "nodes trust 1", "status", "--check")
	s.says(true, "is trusted", "nodes", "trust", "1", "--yes")
	s.says(false, "add --yes", "settings", "--single-node")
	s.says(true, "no node can join", "settings", "--single-node", "--yes")
	s.must(s.Restart(0))
	s.says(true, "kept", "get", "k")
}

func TestSingleNodeRestartsByItself(t *testing.T) {
	s := newSite(t, devcluster.Options{Nodes: 1, Unformed: true})
	s.says(true, "a single node for good", "init", "--single-node")
	s.says(true, "", "put", "k", "kept")
	s.says(false, "nothing was changed", "init")
	s.must(s.Restart(0))
	s.says(true, "kept", "get", "k")
}

// This is how `ebb dev` runs.
func TestLocalClusterOfOneResumesAndGrowsUnattended(t *testing.T) {
	dir := t.TempDir()
	for run, nodes := range []int{1, 1, 3, 3} {
		s := newSite(t, devcluster.Options{Dir: dir, Nodes: nodes})
		if sum, _, err := s.client.Add(s.ctx, []byte("runs"), 1); err != nil || int(sum) != run+1 {
			t.Fatalf("run %d counts as %d (%v)", run+1, sum, err)
		}
		s.Stop()
	}
}
