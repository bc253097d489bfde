package route

import (
	"context"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// Direct sends a request to a node once, and never through a relay, so its outcome tells of the link.
// The request must have no effect, for it is neither dated nor numbered.
func (r *Router) Direct(ctx context.Context, node uint32, req *pb.Request, timeout time.Duration) *pb.Response {
	req.Node, req.Cluster, req.TimeoutMs = node, r.dir.Cluster(), uint32(timeout.Milliseconds())
	if address := r.dir.Address(node); address != "" {
		for _, resp := range r.askAll(ctx, 1, func(int) (string, *pb.Request) { return address, req }) {
			return resp
		}
	}
	return pb.Failure(pb.Errorf(pb.Code_UNREACHABLE, "node %d was not reached", node))
}
