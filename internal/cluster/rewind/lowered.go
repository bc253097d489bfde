package rewind

import (
	"context"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/fix"
	"github.com/ebbkv/ebb/internal/cluster/lowered"
	"github.com/ebbkv/ebb/internal/cluster/repair"
)

// numbersReader returns the way to ask the ranges about the numbers that a rewind would leave too low.
func (j *Jobs) numbersReader() lowered.Reader {
	if router, ok := j.cfg.Router.(lowered.Router); ok && !j.cfg.Policy().Allows(pb.GateCounters) {
		return lowered.FromVersions(router)
	}
	return j.plans.ReadPages
}

// lowered asks that of a preview, given all its spans.
func (p *previews) lowered(ctx context.Context, req *pb.PreviewRewind, spans []*pb.Span) (*pb.PreviewResult, error) {
	job := &pb.Job{To: req.To, Rule: req.Rule, Leave: req.Leave, IgnoreAlwaysLeave: req.IgnoreAlwaysLeave, Fix: req.Fix}
	q, read := lowered.Of(job, spans, p.settingsForPreview(ctx)), p.numbersReader()
	if q.At = req.At; req.Fix.GetRestore() != nil {
		found, err := p.fixes.Lowered(ctx, req.Fix, q)
		if len(found) > 0 {
			return &pb.PreviewResult{LoweredNumbers: found, Refusal: fix.ErrLowered}, nil
		}
		return &pb.PreviewResult{}, err
	}
	var found []*pb.LoweredNumber
	var err error
	if len(q.Watched) == 0 || !req.Rule.Selective() || req.Rule.Undoes != 0 || req.Fix != nil && req.Rule.Dependents != pb.Rule_UNDO {
		found, err = read.Find(ctx, &q)
	} else { // the preview makes the same plan
		err = p.withKept(ctx, req, func(ctx context.Context, kept *keptPlan) error {
			plan, err := p.advance(ctx, req, kept)
			if err != nil {
				return err
			}
			q.Harmless = repair.Harmless(plan)
			if found, err = read.Find(ctx, &q); err != nil || len(found) > 0 || req.Rule.Dependents != pb.Rule_UNDO {
				return err
			}
			if plan, err = p.solve(ctx, req, kept); err == nil {
				q.After = q.To
				found, err = read.FindAt(ctx, q, repair.Discarded(plan))
			}
			return err
		})
	}
	if err != nil || len(found) == 0 {
		return &pb.PreviewResult{}, err
	}
	return &pb.PreviewResult{LoweredNumbers: found, Refusal: keys.LoweredRefusal(job.Rule.GetUndoes() != 0)}, nil
}

// checkDiscarded refuses the job for the transactions that its plan discards up to a timestamp. They revive records as chosen ones do,
// but no range can tell them by itself. Each call goes on from the last that passed.
func (c *coordinator) checkDiscarded(ctx context.Context, at int64) error {
	q := c.numbers
	q.After, q.At = max(c.job.To, c.discardsChecked), at
	found, err := c.numbersReader().FindAt(ctx, q, repair.Discarded(c.plan))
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
	c.numbers.At = at
	found, err := c.numbersReader().Find(ctx, &c.numbers)
	if err == nil && len(found) > 0 {
		return keys.LoweredRefusal(c.job.Rule.GetUndoes() != 0)
	}
	return err
}
