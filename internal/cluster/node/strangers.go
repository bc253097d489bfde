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
// It is unsure until accountForOthers has returned.
func (m *member) others() (others []uint32, unsure bool) {
	if unsure = !m.accounted.Load(); unsure { // before the nodes are read, which must be as complete as it says
		m.soleAsks.Notify()
	}
	nodes, stranger := m.known.Load().Nodes, m.stranger.Load()
	for _, n := range nodes {
		if n.Id != m.id && !n.Gone() {
			others = append(others, n.Id)
		}
	}
	if stranger != 0 && meta.FindNode(nodes, stranger) == nil {
		others = append(others, stranger)
	}
	return others, unsure
}

// accountForOthers waits until a sole voter asks. It returns once every known node has given its news, which names any that joined
// after this copy of the folder was made, and --join leads to no more. Once every replica has had a leader, none needs to know.
func (m *member) accountForOthers() {
	addresses, met := m.node.others(m.node.cfg.Join), map[uint32]bool{m.id: true}
	for m.soleAsks.Wait(m.ctx, sched.Forever) {
		m.meetRest(met)
		addresses = m.unaccounted(addresses)
		unmet := slices.ContainsFunc(m.activeNodes(), func(n *pb.Node) bool { return !met[n.Id] })
		if len(addresses) == 0 && !unmet || m.rejoined.Load() {
			m.accounted.Store(true)
			return
		}
		sched.Sleep(m.ctx, m.rt, idlePoll)
	}
}

// meetRest swaps news with the active nodes that are not in met, and adds those that answer.
func (m *member) meetRest(met map[uint32]bool) {
	rest := slices.DeleteFunc(m.activeNodes(), func(n *pb.Node) bool { return met[n.Id] })
	for i, answer := range m.control.AskAll(m.ctx, rest, m.meetRequest()) {
		if answer.Error == nil {
			m.hear(answer.GetControl().GetMeet())
			met[rest[i].Id] = true
		}
	}
}

// unaccounted returns the addresses that are not those of nodes in the registry, and have not answered as no member.
func (m *member) unaccounted(addresses []string) (left []string) {
	addresses = slices.DeleteFunc(addresses, func(address string) bool {
		return slices.ContainsFunc(m.known.Load().Nodes, func(n *pb.Node) bool { return n.Address == address })
	})
	for i, h := range m.node.greetAll(m.ctx, addresses, greetingWidth) {
		if h == nil || h.Cluster == m.cluster && meta.FindNode(m.known.Load().Nodes, h.Node.GetId()) == nil {
			left = append(left, addresses[i])
		}
	}
	return left
}
