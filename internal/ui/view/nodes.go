package view

import (
	"fmt"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/when"
)

// Gone reports whether a node has left the cluster for good.
func Gone(n client.Node) bool { return n.State == client.Removed || n.State == client.Lost }

// Lag says how far behind a node's closed timestamps are, and why.
func Lag(n client.NodeStatus) string {
	s := when.Rough(n.ClosedLag) + " at worst"
	if n.ClosedLagRange != 0 {
		s += fmt.Sprintf(", in range %d on node %d", n.ClosedLagRange, n.ID)
	}
	if n.ClosedLagCause != "" {
		s += ": " + n.ClosedLagCause
	}
	return s
}

// Totals sums the live ones among some nodes. Its lists have an item for each.
type Totals struct {
	Live, Load, Markers int
	Disk                uint64
	Replicas, Leaders   []int
	Free                []uint64
	// Laggard has the worst closed lag.
	Laggard client.NodeStatus
}

// TotalOf sums nodes.
func TotalOf(nodes []client.NodeStatus) (t Totals) {
	for _, n := range nodes {
		if !n.Live {
			continue
		}
		t.Live, t.Load, t.Markers, t.Disk = t.Live+1, t.Load+n.Load, t.Markers+n.Markers, t.Disk+n.DiskBytes
		t.Replicas, t.Leaders, t.Free = append(t.Replicas, n.Replicas), append(t.Leaders, n.Leaders), append(t.Free, n.DiskFree)
		if n.ClosedLag > t.Laggard.ClosedLag {
			t.Laggard = n
		}
	}
	return t
}
