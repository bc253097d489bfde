package rewind

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// A range of release 0.6.0 does not look at which adds a revert has reversed (chain.Reversal). There, only the revert's put
// over the same transaction's document keeps them from being taken back again. So until the cluster is upgraded, a repair is refused
// if that tie may be broken. Each job is recorded before it looks, so of any two at least one sees the other. This file goes with the gate.

// checkOldRanges returns that refusal for a job that has all its spans. Its id is 0 for a preview.
func (j *Jobs) checkOldRanges(ctx context.Context, job *pb.Job) error {
	if policy := j.cfg.Policy(); policy.Allows(pb.GateReversals) || !policy.Allows(pb.GateFix) || job.Fix != nil && !reversesAdds(job) {
		return nil
	}
	all, err := jobRecords{j}.List(ctx, nil)
	if err != nil {
		return err
	}
	others := slices.DeleteFunc(all, func(other *pb.Job) bool { return other.Id == job.Id || other.At == 0 && !undecided(other) })
	if !reversesAdds(job) && !slices.ContainsFunc(others, reversesAdds) {
		return nil
	}
	for _, other := range others {
		if other.Spans, err = j.allSpans(ctx, other); err != nil {
			return err
		} else if other.SpanCount == 0 { // a recovery has lost them
			other.Spans = []*pb.Span{keys.All()}
		}
	}
	slices.SortFunc(others, func(a, b *pb.Job) int { return cmp.Compare(endOf(b), endOf(a)) })
	since := job.To
	for _, other := range others { // an undo reaches as far back as the rewinds that it may reverse
		if job.Rule.GetUndoes() != 0 && endOf(other) > since && keys.Meet(job.Spans, other.Spans) {
			since = min(since, other.To)
		}
	}
	for _, fix := range append(others, job) {
		cuts := func(other *pb.Job) bool {
			return other != fix && endOf(other) > fix.To && (fix != job || other.At == 0) && mayCut(other, notLeft(fix, fix.Spans))
		}
		chooses := job.Rule.GetDependents() == pb.Rule_UNDO || job.Rule.GetFilter().SharesTagWith(fix.Rule.GetFilter())
		if reversesAdds(fix) && chooses && endOf(fix) > since && keys.Meet(job.Spans, fix.Spans) &&
			(cuts(job) || slices.ContainsFunc(others, cuts) || fix != job && keys.Meet(j.plans.Erased(), fix.Spans)) {
			return pb.Errorf(pb.Code_REFUSED, "a revert may have reversed some of the same adds, and until cluster version %d they could be taken back twice: "+
				"finish the upgrade first, or use a rewind without a filter", pb.GateReversals)
		}
	}
	return nil
}

// previewOldRanges is checkOldRanges for a preview. That works without the meta range, so it does not wait long for the records.
func (j *Jobs) previewOldRanges(ctx context.Context, req *pb.PreviewRewind) *pb.Error {
	if !req.Rule.Selective() || req.Fix.GetJob() != 0 {
		return nil
	}
	ctx, cancel := j.rt.WithTimeout(ctx, resolvingWait)
	defer cancel()
	if err := j.checkOldRanges(ctx, &pb.Job{Spans: req.Spans, Leave: req.Leave, To: req.To, Rule: req.Rule, Fix: req.Fix}); pb.Is(err, pb.Code_REFUSED) {
		return pb.AsError(err)
	}
	return nil
}

// checkOldRanges is that of the job in hand.
func (c *coordinator) checkOldRanges(ctx context.Context) error {
	return c.Jobs.checkOldRanges(ctx, &pb.Job{Id: c.job.Id, Spans: c.spans, Leave: c.job.Leave, To: c.job.To, Rule: c.job.Rule, Fix: c.job.Fix})
}

func endOf(job *pb.Job) int64 { return cmp.Or(job.At, math.MaxInt64) }

// reversesAdds reports whether a job is a fix that may have reversed an add, or may yet.
func reversesAdds(job *pb.Job) bool {
	revert := job.GetFix().GetRevert()
	return job.Reason == lostFix && job.SpanCount == 0 ||
		revert != nil && len(revert.Fields) == 0 && !job.Rule.ByKey() && (job.FixAccount == nil || job.FixAccount.Adds > 0)
}

// mayCut reports whether a job may decide one of some keys without regard to another.
func mayCut(job *pb.Job, spans []*pb.Span) bool {
	if job.Fix != nil && !reversesAdds(job) || !keys.Meet(job.Spans, spans) {
		return false
	}
	return job.Rule == nil || job.Failure == pb.Code_UNKNOWN_OUTCOME || job.Rule.ByKey() || job.Rule.Listed || keys.Meet(job.Leave, spans) ||
		!job.Rule.Selective() && len(keys.Subtract(spans, job.Spans)) > 0
}
