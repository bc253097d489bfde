//go:build integration

package main

import (
	"sync"
	"testing"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

func TestPatchingAZone(t *testing.T) {
	t.Parallel()
	s, cluster := startWith(t, devcluster.Options{Nodes: 6, Zones: 3, SplitKeys: [][]byte{[]byte("g"), []byte("m"), []byte("t")}})
	s.exits(2, "ebb nodes maintain").says("--zone")
	s.exits(2, "ebb nodes maintain 1 --for 2d").says("24 hours")
	s.exits(3, "ebb nodes maintain --zone z9").says("z9")
	s.exits(3, "ebb status --check --zone z9").says("z9")

	s.run("ebb nodes maintain --zone z0 --for 30m").says("nodes 1 and 4")
	s.run("ebb nodes").says("in maintenance")
	s.eventually("ebb status --check --zone z0")
	var stopping sync.WaitGroup
	for _, i := range []int{0, 3} {
		stopping.Go(func() { cluster.Terminate(i) })
	}
	stopping.Wait()
	s.run("ebb put a 1; ebb put z 1")
	s.eventually("ebb status | grep 'down for maintenance'")
	s.eventually("ebb status --check --zone z0")
	s.exits(1, "ebb status --check --zone z1")

	s.run("ebb nodes maintain --zone z0 --end --json").has("nodes.1", "4")
	s.eventually("ebb status | grep 'ebb nodes rebuild --zone z0'")
	s.run("ebb nodes rebuild --zone z0")
	s.run("ebb audit --action node").says("node rebuild")
	s.eventually("ebb status | grep ' 0 under-replicated'")
}
