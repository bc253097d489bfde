package client

import (
	"context"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// exactPatience is how long a summary that may be estimated is first given to be exact.
const exactPatience = 2 * time.Second

// countPatience is how long such a preview waits for the count of transactions that also wrote outside its spans.
const countPatience = 8 * time.Second

// summarizeSoon returns an exact summary, unless it may estimate and that would take long.
func summarizeSoon(ctx context.Context, c *Client, mayEstimate bool, sum func(ctx context.Context, estimate bool) (Summary, error)) (Summary, error) {
	if mayEstimate {
		resp, err := c.ask(ctx, &pb.Request{Op: &pb.Request_GetPolicy{GetPolicy: &pb.GetPolicy{}}})
		mayEstimate = err == nil && resp.GetPolicy().Allows(pb.GateAbridged) // the summary meets any error that matters
	}
	if !mayEstimate {
		return sum(ctx, false)
	}
	briefly, cancel := c.rt.WithTimeout(ctx, exactPatience)
	defer cancel()
	if s, err := sum(briefly, false); err == nil || briefly.Err() == nil || ctx.Err() != nil {
		return s, err
	}
	return sum(ctx, true)
}
