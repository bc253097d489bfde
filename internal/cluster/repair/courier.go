package repair

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/kinds"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/route"
)

const (
	// A piece of more than smallPieceBytes is worth a request of its own.
	smallPieceBytes = 8 << 10
	// batchBytes bounds the pieces that are held and go out together, since one node may lead all their ranges.
	batchBytes = 8 << 20
)

// courier takes one round of pieces to the ranges. Most have one small piece, and those cost one request for each node.
type courier struct {
	plan    *Plan
	attempt *pb.Stage
	// router is nil if each range must be told by itself.
	router wideRouter

	mu    sync.Mutex
	held  []*pb.Stage
	bytes int
}

func newCourier(p *Plan, attempt *pb.Stage) *courier {
	c := &courier{plan: p, attempt: attempt}
	if p.env.Policy != nil && p.env.Policy().Allows(pb.GateStagingByNode) {
		c.router, _ = p.env.Router.(wideRouter)
	}
	return c
}

// send tells a range its pieces, or holds its only one for a batch. Many tasks may call it at once.
func (c *courier) send(ctx context.Context, hull *pb.Span, pieces []*pb.Exceptions) error {
	if c.router == nil || len(pieces) != 1 || pieces[0].SizeVT() > smallPieceBytes {
		return c.plan.tell(ctx, c.attempt, hull, pieces)
	}
	var full []*pb.Stage
	c.mu.Lock()
	piece := c.plan.numbered(new(pb.Stage), hull, pieces[0])
	if c.held, c.bytes = append(c.held, piece), c.bytes+piece.SizeVT(); c.bytes >= batchBytes {
		full, c.held, c.bytes = c.held, nil, 0
	}
	c.mu.Unlock()
	return c.deliver(ctx, full)
}

// finish delivers what is still held, once every call of send has returned.
func (c *courier) finish(ctx context.Context) error { return c.deliver(ctx, c.held) }

// deliver has some ranges log a piece each.
func (c *courier) deliver(ctx context.Context, pieces []*pb.Stage) error {
	if len(pieces) == 0 {
		return nil
	}
	slices.SortFunc(pieces, func(a, b *pb.Stage) int { return bytes.Compare(a.Spans[0].Start, b.Spans[0].Start) })
	spans := make([]*pb.Span, len(pieces))
	for i, piece := range pieces {
		spans[i] = piece.Spans[0]
	}
	ctx, alive, stop := c.plan.env.watch(ctx)
	defer stop()
	division, err := c.router.Divide(ctx, keys.Normalize(spans))
	if err != nil {
		return err
	}
	all := &pb.Stage{Job: c.attempt.Job, Attempt: c.attempt.Attempt, Expires: c.attempt.Expires, Pieces: pieces}
	return c.router.Ask(ctx, division, route.Question{
		Request: func(spans []*pb.Span) *pb.Request {
			return &pb.Request{Op: &pb.Request_Stage{Stage: kinds.NarrowedStage(all, spans)}}
		},
		Take: func(a route.Answer) error {
			alive()
			meterOf(ctx).add(pb.Progress_STAGING, a.Ranges, 0)
			return a.Err
		},
	})
}
