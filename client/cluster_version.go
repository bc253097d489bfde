package client

import (
	"context"
	"errors"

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

// fitNarrowing leaves out of a plan what nodes cannot store before cluster version 5.
func (c *Client) fitNarrowing(ctx context.Context, start *pb.StartRewind) error {
	n := start.Narrowing
	if n.GetUnjudged() == 0 && n.GetWhereAmongNamed() == "" {
		return nil
	}
	known, err := c.reached(ctx, pb.Version5)
	if !known {
		start.Narrowing = &pb.Narrowing{Where: n.Where, From: n.From, At: n.At, Until: n.Until}
	}
	return err
}

// olderQuestion returns a question without the fields of cluster version 5, if it may have been refused for those. Otherwise it returns nil.
// No left keys are hidden before that version, so the fields change nothing there.
func (c *Client) olderQuestion(ctx context.Context, q *pb.PreviewRewind, refusal error) *pb.PreviewRewind {
	if !errors.Is(refusal, ErrInvalid) || q.LeavesAsRewind == 0 && !q.IgnoreAlwaysLeave {
		return nil
	}
	if known, err := c.reached(ctx, pb.Version5); known || err != nil {
		return nil
	}
	q = q.CloneVT()
	q.LeavesAsRewind, q.IgnoreAlwaysLeave = 0, false
	return q
}
