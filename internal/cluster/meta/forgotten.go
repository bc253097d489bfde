package meta

import (
	"cmp"

	"github.com/ebbkv/ebb/internal/base/pb"
)

const (
	// forgottenKey holds Policy.Forgotten.
	forgottenKey = clusterPrefix + "forgotten"
	// idsSkipped is the least number of ids that a recovery passes over. No cluster has more nodes.
	idsSkipped = 1000
)

// closeUnknownIDs follows takeNodes. Only the lost nodes may have heard of some joins, so it closes every id that those could have got.
// earlier has the ids that the nodes know to be closed already.
func (b *Rebuilding) closeUnknownIDs(earlier *pb.NodeIDs) error {
	stored, err := Decode[pb.NodeIDs](b.Get(forgottenKey))
	nodes, nodesErr := DecodeAll[pb.Node](b.List(nodePrefix))
	if err = cmp.Or(err, nodesErr); err != nil {
		return err
	}
	closed, next := new(pb.NodeIDs), uint32(1)
	for _, n := range nodes {
		if n.Id > next {
			closed.Runs = append(closed.Runs, &pb.NodeIDs_Run{First: next, Last: n.Id - 1})
		}
		next = n.Id + 1
	}
	highest := max(next-1, stored.Highest(), earlier.Highest())
	closed.Runs = append(closed.Runs, &pb.NodeIDs_Run{First: next, Last: (highest+idsSkipped-1)/idsSkipped*idsSkipped + idsSkipped})
	b.Tx.PutMessage(forgottenKey, closed)
	return nil
}
