package node

import (
	"fmt"

	"github.com/ebbkv/ebb/internal/cluster/meta"
)

// A folder that was copied while its node was the whole cluster names no other node. Only the
// others' packets, which come from strangers, can tell it that the cluster has grown since.

// noteStranger is told the sender of a packet that was dropped for being from no active node.
func (m *member) noteStranger(id uint32) {
	if meta.FindNode(m.known.Load().Nodes, id) == nil && m.stranger.Swap(id) == 0 && len(m.activeNodes()) == 1 {
		m.store.Reverted(fmt.Sprintf("its folder knows no other node, and node %d has called", id))
	}
}

// others returns the active nodes but this one, and the last stranger unless it has left the cluster.
func (m *member) others() (known []uint32, stranger uint32) {
	nodes := m.known.Load().Nodes
	for _, n := range nodes {
		if n.Id != m.id && !n.Gone() {
			known = append(known, n.Id)
		}
	}
	if n := meta.FindNode(nodes, m.stranger.Load()); n != nil && n.Gone() {
		return known, 0
	}
	return known, m.stranger.Load()
}
