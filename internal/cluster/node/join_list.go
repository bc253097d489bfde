package node

import (
	"context"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// sampleJoin returns a few of the other nodes' addresses that --join stands for now. The nodes that a name lists come and go.
func (n *Node) sampleJoin(ctx context.Context) []string {
	rt := n.cfg.Runtime
	ctx, cancel := rt.WithTimeout(ctx, callTimeout)
	defer cancel()
	addresses := n.others(n.strangers.Expand(ctx, sample(rt, n.others(n.cfg.Join))))
	if len(addresses) > fewPeers {
		return sample(rt, addresses)
	}
	return addresses
}

// checkJoinList ends a node whose --join leads to another cluster and not to its own, for it has probably been given the wrong
// folder. A list that has merely aged is no reason: machines that have left may serve any cluster, and so may one among several that are down.
func (m *member) checkJoinList() bool {
	departed := func(address string) bool {
		at := slices.DeleteFunc(slices.Clone(m.known.Load().Nodes), func(n *pb.Node) bool { return n.Address != address })
		return len(at) > 0 && !slices.ContainsFunc(at, func(n *pb.Node) bool { return !n.Gone() })
	}
	addresses := m.node.sampleJoin(m.ctx)
	var foreign []*pb.HelloResult
	for i, h := range m.node.greetAll(m.ctx, addresses, greetingWidth) {
		switch {
		case h.GetNode().GetToken() == m.node.token:
		case h.GetCluster() == m.cluster:
			return true
		case h.GetCluster() != 0 && !departed(addresses[i]) && !departed(h.Node.GetAddress()):
			foreign = append(foreign, h)
		}
	}
	if 2*len(foreign) <= len(addresses) {
		return true
	}
	if m.joinListIsOurs() {
		m.log.Warn("most of --join leads to another cluster; take those addresses out", "address", foreign[0].Node.GetAddress())
		return true
	}
	m.fail("the data folder %s belongs to cluster %016x, but --join leads to another cluster, %016x, at %s; "+
		"use the right folder or addresses, or empty the folder to join that cluster as a new node",
		m.node.cfg.Dir, m.cluster, foreign[0].Cluster, foreign[0].Node.GetAddress())
	return false
}

// joinListIsOurs reports whether --join names a member, and another member than this one answers. The node may have been
// off when the rest of the list left.
func (m *member) joinListIsOurs() bool {
	var members []string
	for _, n := range m.activeNodes() {
		members = append(members, n.Address)
	}
	listed := m.node.strangers.Expand(m.ctx, m.node.cfg.Join)
	if !slices.ContainsFunc(members, func(address string) bool { return slices.Contains(listed, address) }) {
		return false
	}
	return slices.ContainsFunc(m.node.greetAll(m.ctx, m.node.others(members), greetingWidth), func(h *pb.HelloResult) bool {
		return h.GetCluster() == m.cluster && h.Node.GetId() != m.id
	})
}
