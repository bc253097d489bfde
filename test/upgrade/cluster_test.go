//go:build integration

package upgrade

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
)

const nodes = 3

// site is a cluster whose nodes start with whichever build is installed.
type site struct {
	*devcluster.Cluster
	t         *testing.T
	installed string
	// old has the commands of the build that the cluster began with, and next those of the build that it goes to.
	old, next program
	// nodeArgs are given to each node that starts from now on.
	nodeArgs []string
}

// watchesProcesses begins every test here.
func watchesProcesses(t *testing.T) {
	if testing.Short() {
		t.Skip("it only watches other processes")
	}
	t.Parallel()
}

// startRelease starts a cluster of a release, which is to go to this build. Its ranges meet at "b" and "j".
func startRelease(t *testing.T, r release, nodes int) *site {
	watchesProcesses(t)
	return start(t, r.path(t, "ebb"), devtest.Binary(t), nodes)
}

func start(t *testing.T, old, next string, nodes int) *site {
	s := &site{t: t, installed: filepath.Join(t.TempDir(), "ebb")}
	check(t, os.Symlink(old, s.installed))
	s.Cluster = devtest.Start(t, devcluster.Options{Binary: s.installed, Nodes: nodes, Unformed: true, NodeArgs: func(int) []string { return s.nodeArgs }})
	s.old, s.next = program{t, "old", old, s.Endpoints()}, program{t, "new", next, s.Endpoints()}
	s.old.run("init", "--split", "b", "--split", "j")
	s.old.awaitHealth(0)
	return s
}

func (s *site) install(p program) {
	check(s.t, errors.Join(os.Remove(s.installed), os.Symlink(p.path, s.installed)))
}

// restartWith stops a node, and starts it with a build.
func (s *site) restartWith(p program, node int) {
	s.Terminate(node)
	s.install(p)
	check(s.t, s.Restart(node))
}

// upgrade stops every node, and starts all but some with the next build. It does not wait for them to serve.
func (s *site) upgrade(leftOff ...int) {
	var stopping sync.WaitGroup
	for i := range s.Endpoints() {
		stopping.Go(func() { s.Terminate(i) })
	}
	stopping.Wait()
	s.install(s.next)
	for i := range s.Endpoints() {
		if !slices.Contains(leftOff, i) {
			check(s.t, s.Restart(i))
		}
	}
}

// client returns one of this build.
func (s *site) client() *client.Client {
	c, err := client.Open(client.Options{Endpoints: s.Endpoints()})
	check(s.t, err)
	s.t.Cleanup(func() { c.Close() })
	return c
}

// trustUntil repeats try until it succeeds. Meanwhile it vouches for each node that waits for one that was left off.
func (s *site) trustUntil(try func() error) {
	s.t.Helper()
	c := s.client()
	eventually(s.t, func() error {
		status, err := c.Status(s.t.Context())
		for _, n := range status.Nodes {
			if n.Waiting != nil {
				_ = c.Trust(s.t.Context(), *n.Waiting) // or the next time
			}
		}
		return errors.Join(err, try())
	})
}

// eventually repeats try until it succeeds.
func eventually(t *testing.T, try func() error) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		if err := try(); err == nil || time.Now().After(deadline) {
			check(t, err)
			return
		}
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
