package faults

import (
	"context"
	"slices"

	"github.com/ebbkv/ebb/client"
)

// attend does what an operator who has thrown a disk away would do next: it declares that node lost, and trusts
// the nodes that wait for no other. That is truthful, since a round with an empty disk has no old one. What fails
// here is left for the next call.
func (c *Cluster) attend(ctx context.Context) {
	discarded := c.discarded.Load()
	if discarded == 0 {
		return
	}
	nodes, _ := c.Admin.Nodes(ctx)
	gone := map[uint32]bool{discarded: true}
	for _, n := range nodes {
		gone[n.ID] = gone[n.ID] || n.State == client.Lost || n.State == client.Removed
	}
	for _, n := range nodes {
		if n.ID == discarded && n.State != client.Lost {
			_ = c.Admin.SetNodeState(ctx, n.ID, client.Lost)
		}
		if gone[n.ID] {
			continue
		}
		status, _ := c.Admin.NodeStatus(ctx, n.ID)
		if w := status.Waiting; w != nil && len(w.Unreachable) > 0 && !slices.ContainsFunc(w.Unreachable, func(id uint32) bool { return !gone[id] }) {
			_ = c.Admin.Trust(ctx, *w)
		}
	}
}

// discarding returns a fault that throws its first node's disk away, and tells the operator.
func discarding(fault func(*lane, []int) error) func(*lane, []int) error {
	return func(l *lane, nodes []int) error {
		id, err := l.idOf(nodes[0])
		if err != nil {
			return err
		}
		defer l.cluster.discarded.Store(id)
		return fault(l, nodes)
	}
}
