package client

import (
	"context"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// reached reports whether the cluster has reached a gate's version. Until then, a node may refuse the fields that came with it.
// It asks a node until the answer is yes.
func (c *Client) reached(ctx context.Context, gate pb.Gate) (bool, error) {
	if gate.OpenAt(c.version.Load()) {
		return true, nil
	}
	resp, err := c.ask(ctx, &pb.Request{Op: &pb.Request_Hello{Hello: &pb.Hello{}}})
	c.version.Store(resp.GetClusterVersion())
	return gate.OpenAt(resp.GetClusterVersion()), err
}
