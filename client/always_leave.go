package client

import (
	"context"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// AlwaysLeave adds some prefixes to Policy.AlwaysLeave, and removes others. It needs the admin right.
func (c *Client) AlwaysLeave(ctx context.Context, add, remove [][]byte) (Policy, error) {
	resp, err := c.ask(ctx, &pb.Request{Op: &pb.Request_Configure{Configure: &pb.Configure{AlwaysLeave: add, StopLeaving: remove}}})
	return policyOf(resp.GetPolicy()), err
}

// leftBy asks a node for all that a filtered rewind of spans leaves. A preview has to know that first, to pin and search the right keys.
func (c *Client) leftBy(ctx context.Context, plan RewindPlan, spans []*pb.Span) ([]*pb.Span, error) {
	leave, err := wireSpans(plan.Leave)
	if err != nil || plan.IgnoreAlwaysLeave {
		return leave, err
	}
	resp, err := c.ask(ctx, &pb.Request{Op: &pb.Request_GetLeftKeys{GetLeftKeys: &pb.GetLeftKeys{Spans: spans, Leave: leave}}})
	return resp.GetLeftKeys().GetLeave(), err
}

// switchedBy returns the keys that a filtered rewind may change.
func (c *Client) switchedBy(ctx context.Context, plan RewindPlan) ([]Span, error) {
	spans, err := wireSpans(plan.Spans)
	if err != nil {
		return nil, err
	}
	leave, err := c.leftBy(ctx, plan, spans)
	return spansOf(keys.Subtract(spans, leave)), err
}
