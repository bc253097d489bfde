package client

import (
	"context"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/route"
)

// AlwaysLeave adds some prefixes to Policy.AlwaysLeave, and removes others. It needs the admin right. For counters, use DeclareCounters.
func (c *Client) AlwaysLeave(ctx context.Context, add, remove [][]byte) (Policy, error) {
	change := &pb.Configure{AlwaysLeave: add, StopLeaving: remove}
	resp, err := c.ask(ctx, &pb.Request{Op: &pb.Request_Configure{Configure: change}})
	return policyOf(resp.GetPolicy()), err
}

// leftBy asks a node for all that a rewind of spans leaves. A preview has to know that first, to pin and search the right keys.
func (c planner) leftBy(ctx context.Context, plan RewindPlan, spans []*pb.Span) ([]*pb.Span, error) {
	leave, err := wireSpans(plan.Leave)
	if err != nil {
		return nil, err
	}
	if plan.IgnoreAlwaysLeave {
		policy, err := c.Policy(ctx)
		if err != nil {
			return nil, err
		}
		leave, err = keys.Repair{Spans: spans, Leave: leave, IgnoreAlwaysLeave: true, NoCounters: true}.Left(policy.leaving())
		return leave, failure(ctx, err)
	}
	resp, err := c.ask(ctx, &pb.Request{Op: &pb.Request_GetLeftKeys{GetLeftKeys: &pb.GetLeftKeys{Spans: spans, Leave: leave}}})
	return resp.GetLeftKeys().GetLeave(), err
}

// switchedBy returns the keys that a filtered rewind may change.
func (c planner) switchedBy(ctx context.Context, plan RewindPlan) ([]Span, error) {
	spans, err := wireSpans(plan.Spans)
	if err != nil {
		return nil, err
	}
	leave, err := c.leftBy(ctx, plan, spans)
	return spansOf(keys.Subtract(spans, leave)), err
}

// holdRepair pins a repair's own keys, with all that it leaves. A user may have no right over those that the settings leave.
// It then asks for only the plan's, and the node adds the others.
func holdRepair(ctx context.Context, hold pinner, plan RewindPlan, spans, leave []*pb.Span, from int64) (*route.Pin, error) {
	pin, err := hold(ctx, keys.PreviewPin, keys.Normalize(slices.Concat(spans, leave)), from)
	if asked, _ := wireSpans(plan.Leave); pb.Is(err, pb.Code_DENIED) && plan.Undo == 0 && len(keys.Subtract(leave, asked)) > 0 {
		pin.Release()
		return hold(ctx, keys.PreviewPin, keys.Normalize(slices.Concat(spans, asked)), from)
	}
	return pin, err
}
