//go:build integration

package upgrade

import (
	"fmt"
	"slices"
	"testing"

	"github.com/ebbkv/ebb/client"
)

// The cluster version cannot rise until the two are back, and writes must not wait for that.
func TestTimekeepersServeAnUpgradeWithTwoNodesLeftOff(t *testing.T) {
	s, off := startRelease(t, release3, 7), []int{0, 6} // the first has a replica of the meta range
	s.old.run("put", "k", "old")
	s.upgrade(off...)
	c := s.client()
	s.trustUntil(func() error {
		_, err := c.Put(t.Context(), []byte("k"), []byte("new"))
		return err
	})
	status, err := c.Status(t.Context())
	check(t, err)
	down := func(n client.NodeStatus) bool { return !n.Live && slices.Contains(status.Timekeepers.Nodes, n.ID) }
	if status.ClusterVersion != 3 || !status.Timekeepers.Dated || slices.ContainsFunc(status.Nodes, down) {
		t.Fatalf("the timekeepers are %+v at cluster version %d", status.Timekeepers, status.ClusterVersion)
	}
	for _, i := range off {
		check(t, s.Restart(i))
	}
	eventually(t, func() error {
		if status, err = c.Status(t.Context()); err == nil && (status.ClusterVersion == 3 || len(status.Timekeepers.Nodes) != 6) {
			err = fmt.Errorf("the timekeepers are %+v at cluster version %d", status.Timekeepers, status.ClusterVersion)
		}
		return err
	})
}
