package client

import (
	"cmp"
	"context"
	"fmt"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/lowered"
)

// LoweredNumber is a number that a repair would leave lower than it has been, so that it would be issued twice.
type LoweredNumber struct {
	Key []byte
	// Now is what an add starts from: 0 if the key holds no number, unless it is a deleted counter. That has kept its number, which may be Was.
	Was, Now int64
}

func listLowered(all []LoweredNumber) string {
	return listFew(all, func(n LoweredNumber) string {
		if n.Now == n.Was {
			return fmt.Sprintf("%.80q, deleted at %d", n.Key, n.Was)
		}
		return fmt.Sprintf("%.80q from %d to %d", n.Key, n.Was, n.Now)
	})
}

// counterVerdict is what counters have to say against a preview's rewind.
type counterVerdict struct {
	undeclared bool
	lowered    []LoweredNumber
	refusal    error
}

func (p *Preview) judgeCounters(ctx context.Context, at Timestamp) (v counterVerdict, err error) {
	c, meant := p.client, p.meant
	resp, err := c.ask(ctx, &pb.Request{Op: &pb.Request_GetPolicy{GetPolicy: &pb.GetPolicy{}}})
	policy := resp.GetPolicy()
	switch {
	case err != nil:
		return v, err
	case meant.Undoes == 0 && !keys.CountersAnswered(policy.Settings) && !keys.SaysNoCounters(meant.NotCounters, meant.switched):
		return counterVerdict{undeclared: true, refusal: failure(ctx, keys.ErrCountersUndeclared)}, nil
	case !policy.Allows(pb.GateCounters):
		return judgeInUpgrade(ctx, c, meant, policy.Settings, at)
	}
	question := meant.question(at)
	question.Listing = &pb.PreviewRewind_Lowered{Lowered: &pb.LoweredQuery{Spans: keys.Common(meant.Spans, meant.Leave)}}
	result, err := c.plans().askPreview(ctx, question)
	return verdictOf(result.GetRefusal(), result.GetLoweredNumbers()), err
}

func verdictOf(refusal *pb.Error, found []*pb.LoweredNumber) (v counterVerdict) {
	if refusal == nil {
		return v
	}
	v.lowered = each(found, func(n *pb.LoweredNumber) LoweredNumber { return LoweredNumber{n.Key, n.Was, n.GetNow()} })
	if v.refusal = errorf(ErrRefused, "%s", refusal.Message); len(v.lowered) > 0 {
		v.refusal = errorf(ErrRefused, "%s (%s)", refusal.Message, listLowered(v.lowered))
	}
	return v
}

// judgeInUpgrade looks for lowered numbers itself, since the node that runs the rewind may be of release 0.5.0.
// A user who may not read those keys has to leave it to the node.
func judgeInUpgrade(ctx context.Context, c *Client, meant rewinding, settings *pb.Settings, at Timestamp) (counterVerdict, error) {
	q := lowered.Of(meant.Job, meant.Spans, settings)
	q.At = int64(at)
	found, err := lowered.FromVersions(c.router).FindUnplanned(ctx, q)
	if len(found) > 0 {
		return verdictOf(keys.LoweredRefusal(false), found), nil
	} else if pb.Is(err, pb.Code_DENIED) {
		err = nil
	}
	return counterVerdict{}, failure(ctx, err)
}

// checkInUpgrade is judgeInUpgrade for a rewind that is about to start.
func checkInUpgrade(ctx context.Context, c *Client, start *pb.StartRewind) error {
	if upgraded, err := c.reached(ctx, pb.GateCounters); err != nil || upgraded || start.Undoes != 0 {
		return err
	}
	resp, err := c.ask(ctx, &pb.Request{Op: &pb.Request_GetPolicy{GetPolicy: &pb.GetPolicy{}}})
	policy := resp.GetPolicy()
	if err != nil {
		return err
	}
	meant, err := c.plans().meaning(ctx, start)
	if err != nil || len(lowered.Of(meant.Job, meant.Spans, policy.Settings).Watched) == 0 {
		return err
	}
	at, err := c.Now(ctx)
	if err != nil {
		return err
	}
	v, err := judgeInUpgrade(ctx, c, meant, policy.Settings, at)
	return cmp.Or(err, v.refusal)
}

// leaveCountersInUndo adds to an undo's plan what its node will.
func leaveCountersInUndo(ctx context.Context, c *Client, undo *pb.Job) error {
	resp, err := c.ask(ctx, &pb.Request{Op: &pb.Request_GetPolicy{GetPolicy: &pb.GetPolicy{}}})
	if err != nil {
		return err
	}
	return failure(ctx, keys.CountersOf(resp.GetPolicy().GetSettings()).LeaveInUndo(undo))
}
