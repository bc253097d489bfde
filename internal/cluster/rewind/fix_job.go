package rewind

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/cluster/fix"
	"github.com/ebbkv/ebb/internal/cluster/repair"
	"github.com/ebbkv/ebb/internal/cluster/runner"
	"github.com/ebbkv/ebb/internal/storage/query"
)

// A fix takes a selective rewind's steps, and package fix makes its plan. That is staged in the ranges while the job arms, and follows
// the traffic into the fence. It outlasts an attempt, since it may have taken minutes, but not its coordinator.

// fixLife is how long the ranges keep a fix's plan. One that outlasts it is begun again, with twice as long.
const fixLife = time.Hour

var errPlanExpired = pb.Errorf(pb.Code_CONFLICT, "the fix took too long to reach its fence")

// fixing is the part of a coordinator that only a fix has.
type fixing struct {
	// staging is nil until the fix has begun a plan.
	staging  *fix.Staging
	tally    fix.Tally
	progress atomic.Pointer[pb.Progress]
	expired  int
}

// beginFix readies the coordinator of a fix.
func (c *coordinator) beginFix() {
	c.fix, c.counted = new(fixing), counted{rounds: c.job.Rounds, lasting: true}
	c.fix.tally.Notify = c.fix.progress.Store
	if c.job.Fix.GetDraft() != nil { // it may have read the keys that it leaves
		c.spans = keys.Union(c.spans, c.job.Leave)
	}
}

// unstage has the ranges drop the fix's plans up to one. Any that does not hear drops them as they expire.
func (c *coordinator) unstage(plan uint64) {
	c.ask(nil, func(part []*pb.Span) *pb.Request {
		return &pb.Request{Op: &pb.Request_Stage{Stage: &pb.Stage{Job: c.job.Id, Spans: part, Fix: &pb.FixPiece{Plan: plan, Drop: true}}}}
	})
}

// endFix follows the last attempt of this coordinator.
func (c *coordinator) endFix() {
	if c.dropStaging(); c.job.At == 0 && c.job.Rounds > 0 && ended(c.job) && c.ctx.Err() == nil {
		c.unstage(math.MaxUint64)
	}
}

// stageFix is workOut for a fix.
func (c *coordinator) stageFix(ctx context.Context) error {
	defer c.reportProgress(ctx)()
	f := c.fix
	err := c.checkLeft(ctx)
	if err == nil && f.staging == nil {
		err = c.beginStagingFix(ctx)
	}
	if c.steps.Lap("stage"); err == nil && c.cfg.Clock.Now() > f.staging.Expires-time.Minute.Microseconds() {
		err, f.expired = errPlanExpired, f.expired+1
	}
	if err == nil {
		err = c.converge(ctx, following{spans: f.staging.Watched, round: func() error { return f.staging.Advance(ctx, c.cfg.Clock.Stamp(), f.staging.Watched, false) }})
	}
	c.steps.Lap("follow")
	return c.voiding(err)
}

func (c *coordinator) beginStagingFix(ctx context.Context) error {
	if err := c.checkOldRanges(ctx); err != nil {
		return err
	}
	if c.counted.rounds > 0 {
		c.unstage(c.counted.rounds)
	}
	f, at := c.fix, c.cfg.Clock.Stamp()
	spec := fix.Spec{Spans: notLeft(c.job, c.asked), Leave: c.job.Leave, To: c.job.To, Rule: c.job.Rule, Fix: c.job.Fix}
	f.staging = c.fixes.NewStaging(spec, c.job.User, at+fixLife.Microseconds()<<min(f.expired, 8), &f.tally, func(ctx context.Context) (uint64, error) {
		err := c.countRound(ctx)
		return c.counted.rounds, err
	})
	f.staging.Saved = c.job.Audit.GetPreview() != ""
	err := f.staging.Begin(ctx, at)
	if err != nil {
		c.dropStaging()
	}
	return err
}

// voiding drops the plan if an error means that it cannot go on, and returns the error.
func (c *coordinator) voiding(err error) error {
	if fix.IsVoid(err) || errors.Is(err, errForgottenRound) || errors.Is(err, errPlanExpired) {
		c.dropStaging()
	}
	return err
}

// dropStaging leaves the plan in the ranges until the next is begun, since traffic may be waiting.
func (c *coordinator) dropStaging() {
	if c.fix.staging != nil {
		c.fix.staging.Close()
		c.fix.staging = nil
	}
}

// decideFix is the last round, inside the fences. No failure is final here: if it is real, the next attempt meets it before its fence.
func (c *coordinator) decideFix(fenced []repair.Reading, commit int64) error {
	ctx, cancel := c.rt.WithTimeout(c.ctx, c.patience())
	defer cancel()
	var written []*pb.Span
	for _, r := range fenced {
		written = append(written, r.Spans...)
	}
	err := c.voiding(c.fix.staging.Advance(ctx, commit-1, keys.Normalize(written), true))
	if err == nil {
		return nil
	} else if ctx.Err() != nil {
		c.readLate()
	}
	return pb.Errorf(pb.Code_CONFLICT, "inside the fence: %v", err)
}

// checkLeft refuses the fix for the numbers that it would leave too low. They count as they are now, since its snapshot may be a day old.
func (c *coordinator) checkLeft(ctx context.Context) error {
	c.cfg.Clock.Forward(c.job.Fix.At)
	if c.job.Fix.GetRestore() != nil {
		return c.checkBackedUpNumbers(ctx)
	}
	ctx, cancel := c.rt.WithTimeout(ctx, fix.WorkTimeout/2)
	defer cancel()
	return c.checkNumbers(ctx, c.cfg.Clock.Now())
}

func (c *coordinator) checkBackedUpNumbers(ctx context.Context) error {
	ctx, cancel := c.rt.WithTimeout(ctx, 3*fix.WorkTimeout)
	defer cancel()
	found, err := c.fixes.Lowered(ctx, c.job.Fix, c.numbers)
	if len(found) > 0 {
		return fix.ErrLowered
	} else if err == nil {
		c.numbers.Watched = nil
	}
	return err
}

// reportProgress keeps the job's record up to date, so that any node can tell of it, until the result is called.
func (c *coordinator) reportProgress(ctx context.Context) (stop func()) {
	reporting, stopped, id := sched.NewGroup(c.rt), c.rt.NewSignal(), c.job.Id
	reporting.Go(func() {
		for !stopped.Wait(ctx, runner.BeatEvery) && ctx.Err() == nil {
			ctx, cancel := c.rt.WithTimeout(ctx, metaTimeout)
			_, _ = c.change(ctx, id, func(job *pb.Job) { // the next report will do as well
				if !c.owns(job) || !undecided(job) {
					return
				}
				job.Progress = c.fix.progress.Load()
				if err := c.fix.tally.Trouble(); err == nil {
					job.Detail = ""
				} else if job.Detail != err.Error() {
					c.noteSetback(job, err.Error())
					job.Detail = job.Setbacks[len(job.Setbacks)-1].Why
				}
			})
			cancel()
		}
	})
	return func() {
		stopped.Notify()
		reporting.Wait()
	}
}

// describeFix words the counts in a fix's entry of the audit log.
func describeFix(a *pb.FixAccount) string {
	return fmt.Sprintf(", %d fixed, %d kept, %d writes", a.GetFixed(), a.GetKept(), a.GetPuts()+a.GetDeletes()+a.GetAdds())
}

// checkFix refuses a fix that cannot start or be previewed. f may be nil.
func (j *Jobs) checkFix(ctx context.Context, f *pb.Fix) error {
	switch {
	case f == nil:
		return nil
	case !j.cfg.Clock.Await(ctx, f.At):
		return pb.Errorf(pb.Code_FUTURE, "the time of the fix's snapshot has yet to come")
	case !j.cfg.Policy().Allows(pb.GateFix):
		if err := j.cfg.Meta.Require(ctx, pb.GateFix, "a fix"); err != nil {
			return err
		}
	}
	if !j.cfg.Policy().Allows(pb.GateExpressions) && f.Job == 0 && query.SetNeedsGate(f.GetSet()) {
		if err := j.cfg.Meta.Require(ctx, pb.GateExpressions, "a fix that reads times, writes amounts as strings or puts back a whole value"); err != nil {
			return err
		}
	}
	return fix.Check(f)
}
