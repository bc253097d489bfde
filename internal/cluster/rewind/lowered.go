package rewind

import (
	"context"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/repair"
)

// numbersOf returns the question whose answer refuses a rewind for the numbers that it would leave too low. It is given all its spans.
func numbersOf(job *pb.Job, spans []*pb.Span, settings *pb.Settings) repair.Numbers {
	n := repair.Numbers{Spans: spans, Rule: job.Rule, After: job.To}
	switch {
	case !(&pb.Policy{Settings: settings}).Allows(pb.GateCounters), job.Rule.UndoesFormat1():
	case job.Fix != nil && (job.Fix.GetRevert() == nil || len(job.Fix.GetRevert().Fields) > 0): // it revives no record
	case job.Rule.GetUndoes() != 0:
		n.Watched = keys.Common(keys.CountersOf(settings).Spans(), notLeft(job, spans))
	default:
		n.Watched = keys.Repair{Leave: job.Leave, IgnoreAlwaysLeave: job.IgnoreAlwaysLeave}.Watched(settings)
	}
	return n
}

// lowered answers that question of a preview, given all its spans.
func (p *previews) lowered(ctx context.Context, req *pb.PreviewRewind, spans []*pb.Span) (*pb.PreviewResult, error) {
	job := &pb.Job{To: req.To, Rule: req.Rule, Leave: req.Leave, IgnoreAlwaysLeave: req.IgnoreAlwaysLeave, Fix: req.Fix}
	n := numbersOf(job, spans, p.settingsForPreview(ctx))
	n.At = req.At
	found, err := p.plans.LoweredNumbers(ctx, n)
	if err == nil && len(found) == 0 && len(n.Watched) > 0 && req.Rule.GetDependents() == pb.Rule_UNDO && req.Rule.Selective() {
		spec := repair.Spec{Spans: req.Spans, Leave: req.Leave, To: req.To, Rule: req.Rule, Later: p.later}
		err = p.withPlan(ctx, spec, req.At, func(ctx context.Context, plan *repair.Plan) (err error) {
			found, err = loweredByDiscarded(ctx, p.plans, n, plan)
			return err
		})
	}
	if err != nil || len(found) == 0 {
		return &pb.PreviewResult{}, err
	}
	return &pb.PreviewResult{LoweredNumbers: found, Refusal: keys.LoweredRefusal(job.Rule.GetUndoes() != 0)}, nil
}

// loweredByDiscarded asks about the transactions that a solved plan discards. They revive records as chosen ones do, but no range can tell them by itself.
func loweredByDiscarded(ctx context.Context, plans *repair.Env, n repair.Numbers, plan *repair.Plan) ([]*pb.LoweredNumber, error) {
	if n.Discarded = repair.Discarded(plan); len(n.Discarded) == 0 || n.Discarded[len(n.Discarded)-1] <= n.After {
		return nil, nil
	}
	return plans.LoweredNumbers(ctx, n)
}

// checkDiscarded refuses the job for the transactions that its plan discards up to a timestamp. Each call goes on from the last that passed.
func (c *coordinator) checkDiscarded(ctx context.Context, at int64) error {
	n := c.numbers
	n.After, n.At = max(c.job.To, c.discardsChecked), at
	found, err := loweredByDiscarded(ctx, c.plans, n, c.plan)
	if err != nil {
		return err
	} else if len(found) > 0 {
		return keys.LoweredRefusal(false)
	}
	c.discardsChecked = at
	return nil
}

// checkNumbers refuses the job for what has been written up to a timestamp. Each call goes on from the last that passed.
func (c *coordinator) checkNumbers(ctx context.Context, at int64) error {
	n := c.numbers
	n.At = at
	found, err := c.plans.LoweredNumbers(ctx, n)
	switch {
	case err != nil:
		return err
	case len(found) > 0:
		return keys.LoweredRefusal(c.job.Rule.GetUndoes() != 0)
	case c.job.Rule.GetUndoes() != 0: // later writes do not change what it takes back
		c.numbers.Watched = nil
	}
	c.numbers.After = max(n.After, at)
	return nil
}
