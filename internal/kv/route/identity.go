package route

import (
	"context"

	"github.com/ebbkv/ebb/internal/base/pb"
)

type identityKey struct{}

// WithIdentity returns a context whose one change to the cluster's records counts as a try of the given call.
// So it is made at most once, even if its caller has asked several nodes for it.
func WithIdentity(ctx context.Context, call *pb.Call) context.Context {
	return context.WithValue(ctx, identityKey{}, call)
}

// identity returns what all the tries of a change share.
func (c *call) identity() *pb.Call {
	if given, ok := c.ctx.Value(identityKey{}).(*pb.Call); ok && c.needsReceipt() {
		return given.CloneVT()
	}
	return &pb.Call{Client: c.client, Sequence: c.sequence, Start: c.start}
}
