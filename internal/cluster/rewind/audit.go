package rewind

import (
	"context"
	"errors"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/cluster/repair"
)

// An audit of a preview is of its timestamp, and the rewind commits later. So the coordinator of a job that carries one out
// first plans as of the preview, and in every round compares with that. The last comparison is inside the fence.

var errAuditVoid = pb.Errorf(pb.Code_REFUSED, "another rewind has changed its keys since the preview: preview it again")

// applyAudit ties a new job to the saved preview that its request names, if any.
func (j *Jobs) applyAudit(ctx context.Context, plan *pb.Job, audit *pb.Audit) error {
	if audit == nil {
		return nil
	}
	saved, err := j.GetPreview(ctx, audit.Preview)
	if plan.Fix != nil { // whoever commits it may see other records than whoever saved it
		plan.Fix.Unrelated = saved.GetQuestion().GetFix().GetUnrelated()
	}
	if err != nil {
		return err
	} else if !previewed(saved, specOf(plan, plan.Spans), audit.At) {
		return pb.Errorf(pb.Code_CONFLICT, "preview %s is of another plan, or the keys that repairs always leave have changed since: preview it again", audit.Preview)
	} else if !j.cfg.Clock.Await(ctx, audit.At) { // its coordinators move their clocks there
		return pb.Errorf(pb.Code_FUTURE, "the time of preview %s has yet to come", audit.Preview)
	}
	if plan.Audit = audit; !plan.Rule.Selective() && plan.Fix == nil {
		if plan.Seen = saved.Plan.Seen; audit.MaxChanged != nil || plan.Seen.GetAt() != audit.At {
			plan.Seen = &pb.Seen{At: audit.At, MostUnseen: audit.GetMaxChanged()}
		}
	}
	return nil
}

// beginPlan gives the job a plan, or resumes the one that it has. That of an audited job is first solved as of its preview.
func (c *coordinator) beginPlan(ctx context.Context) error {
	at := c.job.Audit.GetAt()
	if c.plan == nil {
		spec := specOf(c.job, c.asked)
		spec.Later = c.later
		if c.plan = c.previews.take(spec, at); c.plan == nil {
			c.plan = repair.New(c.plans, spec)
		}
		c.plan.Job = c.job.Id
	} else if err := c.plan.Resume(ctx); err != nil {
		return c.solveOrDrop(ctx, err)
	}
	if at == 0 || repair.Audited(c.plan) {
		return nil
	}
	if c.plan.Account() == nil {
		if err := c.solveOrDrop(ctx, c.plan.Advance(ctx, at)); err != nil {
			return err
		}
	}
	if err := c.checkNotPurged(ctx); err != nil { // after the reading, during which a purge may have begun
		c.dropPlan()
		return err
	}
	c.plan.MarkAudited()
	return nil
}

// voidingAudit makes final the error of a plan that another rewind has overtaken, if the job must start from its preview.
func (c *coordinator) voidingAudit(err error) error {
	if c.job.Audit != nil && errors.Is(err, repair.ErrStale) {
		return errAuditVoid
	}
	return err
}

// drift says how far the job, as last worked out, differs from its preview. It is nil if it has none.
func (c *coordinator) drift() *pb.Drift {
	switch {
	case c.job.Audit == nil:
		return nil
	case c.plan == nil:
		return &pb.Drift{Later: c.unseen.Writes + c.unseen.fenced}
	}
	return c.plan.Drift()
}

// refuseDrift refuses a selective job that differs too much from its preview.
func (c *coordinator) refuseDrift() error {
	if c.job.Audit == nil || c.job.Audit.MaxChanged == nil {
		return nil
	}
	d, most := c.drift(), *c.job.Audit.MaxChanged
	if changed := d.Stay + d.Go + d.Later; changed > most {
		return pb.Errorf(pb.Code_REFUSED, "%s would be treated otherwise than in the preview, and the limit is %d (%d would now stay, %d would now be taken back, "+
			"and %d came later): freeze the keys, and preview it again", text.Count(changed, "transaction"), most, d.Stay, d.Go, d.Later)
	}
	return nil
}
