package node

import (
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/kinds"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// tellOfErasures sets Response.HiddenErasures for a caller that named a cluster. It sends that back.
func (m *member) tellOfErasures(cluster uint64, resp *pb.Response) {
	if known := m.known.Load(); cluster == m.cluster {
		resp.HiddenErasures = max(resp.HiddenErasures, known.Erased.GetCountFrom()+uint32(keys.CountHidden(known.Erased)))
	} else {
		resp.HiddenErasures = 0
	}
}

// hasMissedErasures reports whether a request could be given data that its sender knows to be erased. Every member had that erasure
// before it was hidden, so this is a lost node, a clone or an old disk. An operator must still be able to trust or recover from such a disk.
func (m *member) hasMissedErasures(req *pb.Request) bool {
	if erased := m.known.Load().Erased; req.HiddenErasures <= erased.GetCountFrom()+uint32(len(erased.GetEntries())) {
		return false
	}
	return kinds.Of(req).Sender == kinds.Users && req.GetHello() == nil || req.GetReadBackup() != nil || req.GetSearchBackup() != nil
}

// Erasures returns what the node has heard of the erasures.
func (n *Node) Erasures() keys.Erasures {
	if m := n.member.Load(); m != nil {
		return m.store.Erasures()
	}
	return keys.Erasures{}
}
