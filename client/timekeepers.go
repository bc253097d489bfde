package client

import (
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Timekeepers are the nodes that put the cluster's writes in order. Every write needs a quorum of them.
type Timekeepers struct {
	// Epoch rises whenever they change. It is 0 until the first have been chosen.
	Epoch uint64
	Nodes []uint32
	// Dated says that they check each write's timestamp against their wall clocks. While they do not, dates are refused.
	Dated bool
}

func timekeepersOf(e *pb.Epoch) Timekeepers {
	return Timekeepers{Epoch: e.GetNumber(), Nodes: e.KeeperIDs(), Dated: e.GetDated()}
}
