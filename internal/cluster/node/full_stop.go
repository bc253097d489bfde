package node

import (
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// Nodes that start, and find none that has kept running, cannot tell a power cut from having been given up. A recovery may give
// up all nodes but one, so any node out of their reach may have recovered their ranges and written to them. It would say so when
// asked for the time, and a node holds no lease until it knows the time. So they set it only once every node has answered, or an
// operator has attested that the others have stopped. journal/last-resort-recovery.md shows that no smaller set is safe.

// fewNodes is the size up to which every range has a replica on each node. Those that a recovery gives up can then admit none by themselves.
const fewNodes = 3

// awaitedForStart returns the ids of the nodes that must still answer before the wall clocks may set the cluster's time.
// may is false also if some node knows of more nodes than this one does.
func (m *member) awaitedForStart(nodes []*pb.Node, walls readings, limit time.Duration) (awaited []uint32, may bool) {
	if walls.Asked <= fewNodes || m.store.Trusted() {
		return nil, true
	}
	silent := slices.DeleteFunc(slices.Clone(nodes), func(n *pb.Node) bool { return slices.Contains(walls.ids, n.Id) })
	if m.store.ElectedInMeta() { // nobody can finish joining without the meta range, so only its leader looks
		silent = m.withoutJoiners(silent, limit)
	}
	for _, n := range silent {
		awaited = append(awaited, n.Id)
	}
	return awaited, len(awaited) == 0 && walls.Asked == len(nodes)
}

// withoutJoiners leaves out the nodes that are running, but have yet to hear that they have joined. They can hear that only once the others have started.
func (m *member) withoutJoiners(nodes []*pb.Node, limit time.Duration) (rest []*pb.Node) {
	ctx, cancel := m.rt.WithTimeout(m.ctx, limit)
	defer cancel()
	addresses := make([]string, len(nodes))
	for i, n := range nodes {
		addresses[i] = m.control.JoinerAddress(n)
	}
	for i, h := range m.node.greetAll(ctx, addresses, startSample) {
		if h.GetCluster() != 0 || h.GetNode().GetToken() != nodes[i].Token {
			rest = append(rest, nodes[i])
		}
	}
	return rest
}
