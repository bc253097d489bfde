package client

import (
	"context"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// Waiting describes a restarted node whose replicas may not vote until they hear from others.
type Waiting struct {
	Node uint32
	// Replicas is how many wait.
	Replicas int
	// Unreachable lists the neighbours that the node is not in touch with, and has not been told have stopped.
	Unreachable []uint32

	incarnation uint64
}

func waitingOf(n *pb.NodeStatus) *Waiting {
	w := n.GetStore().GetWaiting()
	if w == nil {
		return nil
	}
	return &Waiting{Node: n.GetNode().GetId(), Replicas: int(w.Replicas), Unreachable: w.Unreachable, incarnation: w.Incarnation}
}

// Trust lets the replicas that w describes vote, on the caller's word for two things: the node's folder has
// not been restored from a copy since the node last caught up, and every node in w.Unreachable has stopped,
// and is not merely paused or cut off. If either is untrue, acknowledged writes may be lost.
//
// w comes from NodeStatus. The word lasts until the node restarts. If it already has, or another neighbour is
// out of reach by now, the error is ErrConflict. Trust works while the meta range is down, and may be repeated.
func (c *Client) Trust(ctx context.Context, w Waiting) error {
	ctx, cancel := c.bounded(ctx)
	defer cancel()
	_, err := c.router.Node(ctx, w.Node, &pb.Request{Op: &pb.Request_Trust{Trust: &pb.Trust{Incarnation: w.incarnation, Stopped: w.Unreachable}}})
	if pb.Is(err, pb.Code_INTERRUPTED) {
		err = pb.Errorf(pb.Code_UNKNOWN_OUTCOME, "node %d may or may not have taken your word; it is safe to repeat this: %v", w.Node, err)
	}
	return failure(ctx, err)
}
