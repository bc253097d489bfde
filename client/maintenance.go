package client

import (
	"context"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// Maintain leaves the replicas of some nodes in place for a time of up to 24 hours, however long the nodes are down.
// It replaces any earlier time, so 0 ends their maintenance.
func (c *Client) Maintain(ctx context.Context, nodes []uint32, d time.Duration) error {
	return c.maintain(ctx, &pb.Maintain{Nodes: nodes, Duration: wireDuration(d)})
}

// Rebuild has the replicas of those nodes that are down rebuilt elsewhere now, even if their whole zone is down.
// It ends their maintenance. They remain members, and may return with their disks.
func (c *Client) Rebuild(ctx context.Context, nodes []uint32) error {
	return c.maintain(ctx, &pb.Maintain{Nodes: nodes, Rebuild: true})
}

func (c *Client) maintain(ctx context.Context, m *pb.Maintain) error {
	_, err := c.ask(ctx, &pb.Request{Op: &pb.Request_Maintain{Maintain: m}})
	return err
}

// ZoneStatus is Status for an operator who means to stop every node of a zone, which is safe if all its problems are harmless.
// They leave out those of the zone's own nodes, and include whatever would stop with the zone. For the zone "" it is Status.
func (c *Client) ZoneStatus(ctx context.Context, zone string) (Status, error) {
	return c.status(ctx, &pb.GetStatus{Zone: zone})
}
