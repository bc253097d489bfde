package node

import (
	"fmt"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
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
// It is unsure until every address in --join has been accounted for.
func (m *member) others() (others []uint32, unsure bool) {
	nodes, stranger := m.known.Load().Nodes, m.stranger.Load()
	for _, n := range nodes {
		if n.Id != m.id && !n.Gone() {
			others = append(others, n.Id)
		}
	}
	if stranger != 0 && meta.FindNode(nodes, stranger) == nil {
		others = append(others, stranger)
	}
	return others, !m.joinAccounted.Load()
}

// accountForJoinList returns once each address in --join is that of a node in the registry, or has answered as no member.
// A member at any other joined after this copy of the folder was made. Once every replica has had a leader, none needs to know.
func (m *member) accountForJoinList() {
	for addresses := m.node.others(m.node.cfg.Join); m.ctx.Err() == nil; sched.Sleep(m.ctx, m.rt, reportEvery) {
		addresses = slices.DeleteFunc(addresses, func(address string) bool {
			return slices.ContainsFunc(m.known.Load().Nodes, func(n *pb.Node) bool { return n.Address == address })
		})
		var left []string
		for i, h := range m.node.greetAll(m.ctx, addresses, greetingWidth) {
			if h == nil || h.Cluster == m.cluster && meta.FindNode(m.known.Load().Nodes, h.Node.GetId()) == nil {
				left = append(left, addresses[i])
			}
		}
		if addresses = left; len(left) == 0 || m.rejoined.Load() {
			m.joinAccounted.Store(true)
			return
		}
	}
}
