package node

import (
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

// A recovery of the meta range may lose the record of a join, while that node's folder lives on. Two rules keep such a folder out.
//
//   - The recovery closes every id that it could have: see Policy.Forgotten.
//   - A second recovery may lose that record too, and give the first one's ids again. So after any recovery a node
//     names its folder's token beside its id, and is not heard if the id has another.
//
// The folder is told that it is lost as soon as it asks for the time or for news.

// isStranger reports whether a folder has an id that is not, or no longer, its own. A token of 0 is not known.
func isStranger(k *pb.Known, id uint32, token uint64) bool {
	if n := meta.FindNode(k.Nodes, id); n != nil && token != 0 && n.Token != token {
		return true
	}
	return k.Policy.Forgot(id)
}

// ownToken returns what the node names beside its id. It is 0 until a recovery has made that necessary.
func (m *member) ownToken() uint64 {
	if m.policy().GetForgotten() == nil {
		return 0
	}
	return m.node.token
}

// dismissals returns the news that ends the strangers among some nodes. It has their tokens, so their namesakes ignore it.
func (m *member) dismissals(nodes []*pb.Node) (lost []*pb.Node) {
	for _, n := range nodes {
		if !n.Gone() && isStranger(m.known.Load(), n.Id, n.Token) {
			n = n.CloneVT()
			n.State = pb.Node_LOST
			lost = append(lost, n)
		}
	}
	return lost
}
