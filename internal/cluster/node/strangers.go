package node

import (
	"fmt"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/cluster/meta"
	"github.com/ebbkv/ebb/internal/replication/lease"
)

// A folder that was copied while its node was the whole cluster names no other node. Its seal may show that it is a copy, but
// only the others' packets and calls, which come from strangers, can tell it that the cluster has grown since.

const (
	// firstNode is the only one that can have been a whole cluster.
	firstNode = 1
	// callFirstEvery leaves room for several calls while a sole voter listens.
	callFirstEvery = lease.Quiet / 4
)

// keepCallingFirst has the meta range's members send their news to the first node's address. Once it shares no range,
// or has left the cluster, a copy of its folder that is started there would hear from nobody else in time.
func (m *member) keepCallingFirst() {
	for m.id != firstNode && sched.Sleep(m.ctx, m.rt, callFirstEvery) {
		own, _ := m.store.MetaRoute()
		if first := meta.FindNode(m.known.Load().Nodes, firstNode); own != nil && first != nil && !slices.Contains(own.Range.Voters(), firstNode) {
			ctx, cancel := m.rt.WithTimeout(m.ctx, callTimeout)
			_, _ = m.router.Address(ctx, first.Address, controlRequest(m.meetRequest())) // it is most likely off, or knows already
			cancel()
		}
	}
}

// noteGrowth is given news that has named a node for the first time. A sole voter that has begun to serve must then stop and ask again.
func (m *member) noteGrowth(meet *pb.Control_Meet) {
	if own, _ := m.store.MetaRoute(); m.votesAlone(own.GetRange()) && len(meet.GetMeta().GetRange().Voters()) > 1 {
		m.store.Reverted("its folder has it as the meta range's only voter, and that range has others")
	}
}

// noteStranger is told the sender of a packet that was dropped for being from no active node.
func (m *member) noteStranger(id uint32) {
	if meta.FindNode(m.known.Load().Nodes, id) == nil && m.stranger.Swap(id) == 0 && len(m.activeNodes()) == 1 {
		m.store.Reverted(fmt.Sprintf("its folder knows no other node, and node %d has called", id))
	}
}

// others returns the active nodes but this one, and the last stranger unless it has left the cluster.
// It is unsure until accountForOthers has dealt with all that it knows of, and while a copy knows of nobody.
func (m *member) others() (others []uint32, unsure bool) {
	nodes, stranger := m.known.Load().Nodes, m.stranger.Load()
	if unsure = int(m.accounted.Load()) != len(nodes); unsure {
		m.soleAsks.Notify()
	}
	for _, n := range nodes {
		if n.Id != m.id && !n.Gone() {
			others = append(others, n.Id)
		}
	}
	if stranger != 0 && meta.FindNode(nodes, stranger) == nil {
		others = append(others, stranger)
	}
	return others, unsure || len(others) == 0 && m.copied.Load()
}

// accountForOthers works whenever a sole voter asks. It has every known node give its news, which names any that joined after
// this copy of the folder was made, and sees that --join leads to no more. Once every replica has had a leader, --join does not matter.
func (m *member) accountForOthers() {
	addresses, met := m.node.others(m.node.cfg.Join), map[uint32]bool{m.id: true}
	for m.soleAsks.Wait(m.ctx, sched.Forever) {
		if m.rejoined.Load() {
			addresses = nil
		}
		m.meetRest(met)
		addresses = m.unaccounted(addresses)
		nodes := m.known.Load().Nodes
		unmet := slices.ContainsFunc(nodes, func(n *pb.Node) bool { return !n.Gone() && !met[n.Id] })
		if len(addresses) == 0 && !unmet {
			m.accounted.Store(int64(len(nodes)))
		} else {
			sched.Sleep(m.ctx, m.rt, idlePoll)
		}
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
