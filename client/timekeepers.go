package client

import (
	"context"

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

// ReplaceTimekeepers lets writes resume when too few timekeepers are left for the cluster to replace the others by itself.
//
// off must name every node that is down and has not been declared lost. The caller attests that those have stopped, and that no
// running node has a restored disk that has yet to catch up. If that is untrue, a write may be stamped before an earlier one.
// It fails with ErrConflict if a node in off answers, if another does not, or if the timekeepers in off are a quorum by themselves.
func (c *Client) ReplaceTimekeepers(ctx context.Context, off []uint32) error {
	_, err := c.ask(ctx, &pb.Request{Op: &pb.Request_ReplaceKeepers{ReplaceKeepers: &pb.ReplaceKeepers{Off: off}}})
	return err
}
