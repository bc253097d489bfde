package devcluster

import (
	"context"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/transport"
)

// trustFirst does the operator's part for a first node that has restarted as the only voter of some ranges. Such a node waits
// in case the cluster has grown since its folder was written. Here that can be checked: it must know of all the nodes that
// were ever started in Options.Dir, and reach them. It does nothing otherwise, and the node goes on waiting.
func (c *Cluster) trustFirst(ctx context.Context, pool *transport.Pool, everStarted int) {
	first := c.Endpoints()[0]
	waiting := send(ctx, pool, first, &pb.Request{Op: &pb.Request_GetNodeStatus{GetNodeStatus: &pb.GetNodeStatus{}}}).GetNodeStatus().GetStore().GetWaiting()
	if !waiting.GetSole() {
		return
	}
	if known := send(ctx, pool, first, &pb.Request{Op: &pb.Request_Lookup{Lookup: &pb.Lookup{WithNodes: true}}}).GetLookup().GetNodes(); len(known) >= everStarted {
		send(ctx, pool, first, &pb.Request{Op: &pb.Request_Trust{Trust: &pb.Trust{Incarnation: waiting.Incarnation}}})
	}
}
