package rewind

import (
	"context"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/meta"
	"github.com/ebbkv/ebb/internal/cluster/repair"
)

// This file applies the rule of reversal.go to jobs that may run together. Each is recorded before it lists the others, and counts
// those that are undecided as if they had committed, so of any two at least one finds the other. A plain rewind does not look.
// But a rewind lists the jobs in each round, and its plan does not survive a switch of what it has read; and a fix leaves each
// key in which another fix has been switched since its snapshot. That leaves nothing to check inside the fence.

// pending returns a job that has yet to commit, for the rule to judge. id is 0 for a preview.
func pending(id uint64, s repair.Spec) *pb.Job {
	return &pb.Job{Id: id, Spans: s.Spans, Leave: s.Leave, To: s.To, Rule: s.Rule, Fix: s.Fix}
}

// jobsAround returns the other jobs that bear on whether one takes an add back twice, with all their spans. As a rule there are none.
func (j *Jobs) jobsAround(ctx context.Context, job *pb.Job) ([]*pb.Job, error) {
	var found []*pb.Job
	var matters bool
	since, undoes := job.To, job.Rule.GetUndoes()
	for opts := []meta.Option{meta.Reverse(), meta.Limit(maxListed)}; ; {
		entries, err := j.cfg.Meta.List(ctx, jobPrefix, opts...)
		if err != nil {
			return nil, err
		}
		page, err := meta.DecodeAll[pb.Job](entries)
		if err != nil {
			return nil, err
		}
		for _, other := range page {
			assumeWorstOfLost(other)
		}
		found = append(found, page...)
		for undoes != 0 { // an undo reaches as far back as the first of its line
			i := slices.IndexFunc(found, func(other *pb.Job) bool { return other.At == undoes })
			if i < 0 {
				break
			}
			if since, undoes = min(since, found[i].To), found[i].Rule.GetUndoes(); !found[i].Rule.Selective() {
				since = 0 // it has reversed other rewinds, of writes of any age
			}
		}
		matters = slices.ContainsFunc(found, func(other *pb.Job) bool {
			// A fix waits for the jobs that are undecided.
			return other.Id != job.Id && (reversesAdds(other) && endOf(other) > since || job.Fix != nil && undecided(other))
		})
		if len(page) < maxListed || !matters && undoes == 0 && page[len(page)-1].Requested < since-recordingSkew.Microseconds() {
			break
		}
		opts = append(opts[:2], meta.Below(keyOf(jobPrefix, page[len(page)-1].Id)))
	}
	if !matters {
		return nil, nil
	}
	found = slices.DeleteFunc(found, func(other *pb.Job) bool { return other.Id == job.Id || !canSwitch(other) })
	slices.Reverse(found)
	missed, err := j.missedIDs(ctx)
	if err != nil {
		return nil, err
	}
	for _, other := range found {
		if slices.Contains(missed, other.Id) {
			other.Failure = pb.Code_UNKNOWN_OUTCOME // see mayBePartial
		}
		if other.Spans, err = j.allSpans(ctx, other); err != nil {
			return nil, err
		}
	}
	return found, nil
}

// objectionTo returns the strongest objection that any fix among some jobs has to the next.
func objectionTo(job *pb.Job, jobs []*pb.Job) (strongest objection) {
	for _, fix := range jobs {
		if !reversesAdds(fix) {
			continue
		}
		if o := follow(fix, jobs).judge(job); o.refusal != nil && (strongest.refusal == nil || strongest.ifItKeeps) {
			strongest = o
		}
	}
	return strongest
}

// checkReversedAdds notes any objection to a selective rewind, for when its plan is solved.
func (c *coordinator) checkReversedAdds(ctx context.Context) error {
	job := pending(c.job.Id, repair.Spec{Spans: c.spans, Leave: c.job.Leave, To: c.job.To, Rule: c.job.Rule})
	jobs, err := c.jobsAround(ctx, job)
	c.objection = objectionTo(job, jobs)
	return err
}

// checkRivals returns REFUSED if a fix might take an add back twice, and CONFLICT while a job is undecided that it would have had refused.
func (c *coordinator) checkRivals(ctx context.Context) error {
	if !reversesAdds(c.job) {
		return nil
	}
	ctx, cancel := c.rt.WithTimeout(ctx, metaTimeout)
	defer cancel()
	fix := c.job.CloneVT()
	fix.Spans = c.spans
	jobs, err := c.jobsAround(ctx, fix)
	if err != nil {
		return err
	} else if o := objectionTo(fix, jobs); o.refusal != nil {
		return o.refusal
	}
	own := follow(fix, append(slices.DeleteFunc(slices.Clone(jobs), undecided), fix))
	for _, other := range jobs {
		if undecided(other) && own.judge(other).refusal != nil {
			return pb.Errorf(pb.Code_CONFLICT, "waiting for %s, which may take back the same adds", subjectOf(other))
		}
	}
	return nil
}

// previewReversedAdds returns any objection to a plan. A preview works without the meta range, so it does not wait long for that.
func (j *Jobs) previewReversedAdds(ctx context.Context, s repair.Spec) objection {
	job := pending(0, s)
	if !s.Rule.Selective() || !canSwitch(job) || s.Fix.GetJob() != 0 {
		return objection{}
	}
	ctx, cancel := j.rt.WithTimeout(ctx, time.Second)
	defer cancel()
	jobs, _ := j.jobsAround(ctx, job)
	return objectionTo(job, jobs)
}
