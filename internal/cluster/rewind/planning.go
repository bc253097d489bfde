package rewind

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/cluster/meta"
	"github.com/ebbkv/ebb/internal/cluster/repair"
)

// A selective rewind must obey its rule as of its commit, and traffic goes on while it is planned. So its coordinator
// reads what has been written, tells the ranges the exceptions, and does so again until the rest is little (converge.go). Inside the
// fence it reads a last time, and that round has only what was written during the one before. The ranges have every
// exception before the decision, so they need only its timestamp, even if the meta range is lost.
//
//	read everything ─┬─ read what is new ─┬─ … ── fence ── read ── stage ── decide ── resolve
//	                 └─ stage ────────────┘       └────── traffic in the spans waits ───────┘

// stagedLife is how long an attempt has from its first piece to its fence.
const stagedLife = 5 * time.Minute

var errMending = pb.Errorf(pb.Code_CONFLICT, "waiting for every node to be up with this build, and to mend the span deletes that the last one mislaid")

func specOf(job *pb.Job, spans []*pb.Span) repair.Spec {
	return repair.Spec{Spans: notLeft(job, spans), Leave: job.Leave, To: job.To, Rule: job.Rule, Fix: job.Fix}
}

// notLeft returns the part of spans that a job does not leave. It shares them if it can: a coordinator
// keeps the result while the job runs, and each copy of the most spans takes 10 MB.
func notLeft(job *pb.Job, spans []*pb.Span) []*pb.Span {
	if !keys.Meet(spans, job.Leave) {
		return slices.Clone(spans)
	}
	return keys.Subtract(spans, job.Leave)
}

// prepare does what must come before an attempt's fence, and reports whether that may follow.
func (c *coordinator) prepare() bool {
	ctx, cancel := c.rt.WithCancel(c.ctx)
	defer cancel()
	c.interrupt.Store(&cancel)
	id, attempt, meter := c.job.Id, c.job.Attempt, new(repair.Meter)
	c.meters.Store(id, meter)
	defer c.meters.CompareAndDelete(id, meter)
	ctx = meter.Watch(ctx)
	c.beginArming(cancel)
	var err, unheard error
	asking, hearing := sched.NewGroup(c.rt), sched.NewGroup(c.rt) // beside arming, so that they add no round trip
	// The timekeepers move the clock, and so the commit, past every write that was acknowledged before the job began.
	hearing.Go(func() { _, _, unheard = c.cfg.Order.Round(ctx) })
	defer func() { cancel(); hearing.Wait() }()
	asking.Go(func() { err = c.checkPriority(ctx, id) })
	c.stored = c.peekRecord(ctx, id)
	if asking.Wait(); err == nil && (c.plansWhileArming() || c.arming.await()) {
		c.steps.Lap("arm")
		err = c.workOut(ctx, attempt)
	}
	armed := c.arming.await()
	c.steps.Lap("arm")
	switch t := c.arming.result.trouble; {
	case t.err != nil && err != nil:
		c.giveUp(attempt, t)
		return false
	case t.err != nil:
		c.setback(t)
		return false
	case !armed:
		c.lateArms++
	}
	if err != nil { // the ranges may have pieces of a plan that is lost, so the attempt must end
		c.giveUp(attempt, trouble{err: err})
		return false
	} else if !armed {
		return false
	} else if hearing.Wait(); unheard != nil {
		c.setback(trouble{err: unheard})
		return false
	}
	c.keepFor(c.job)
	c.steps.Lap("checks")
	return true
}

// workOut reads what the job needs to know, and tells the ranges what they need for an attempt's fence.
func (c *coordinator) workOut(ctx context.Context, attempt uint64) error {
	if err := c.heedNewCounters(); err != nil {
		return err
	} else if c.fix != nil {
		return c.stageFix(ctx)
	}
	err := c.checkMatch(ctx)
	if err == nil && c.job.List != nil && c.staged.GetAttempt() != attempt {
		err = c.stageList(ctx, attempt)
	}
	if err == nil {
		err = c.checkUnseen(ctx)
	}
	if err == nil && c.job.Rule.Selective() {
		err = c.catchUp(ctx, attempt)
	} else if err == nil {
		c.cfg.Clock.Forward(c.job.To)
		err = c.checkNumbers(ctx, c.cfg.Clock.Now())
	}
	return err
}

// peekRecord returns the job's record as it is stored, to spare the next write its read. If it fails, that write reads.
func (j *Jobs) peekRecord(ctx context.Context, id uint64) meta.Entry {
	ctx, cancel := j.rt.WithTimeout(ctx, metaTimeout)
	defer cancel()
	stored, _ := j.cfg.Meta.Get(ctx, keyOf(jobPrefix, id))
	return stored
}

// checkMatch fails a job that finds nothing, if there was no time to tell before it was recorded.
func (c *coordinator) checkMatch(ctx context.Context) error {
	if c.matched || c.job.Undoes != 0 || c.job.Rule == nil {
		return nil
	}
	var err error
	if c.job.List != nil {
		c.matched, err = c.matchList(ctx)
	} else {
		c.matched, err = c.plans.Matches(ctx, c.asked, c.job.Leave, c.job.To, c.job.Rule.Filter)
	}
	if err == nil && !c.matched {
		return keys.NothingToRewind(c.job.Rule.Filter)
	}
	return err
}

// catchUp tells the ranges what each round has found while it reads the next. What the last has found goes with the fence's own round, if that is little.
func (c *coordinator) catchUp(ctx context.Context, attempt uint64) error {
	located, solved, followed := c.staged.GetAttempt() == attempt, c.plan == nil, false
	if err := c.beginPlan(ctx); err != nil {
		return err
	}
	solved = solved && c.plan.At() != 0 && c.plan.Refusal(c.job.MaxDiscards) == nil // by a preview
	listed := c.job.Rule.GetFilter().GetList() != nil                               // such a plan cannot be staged while it is advanced
	round := func() (err error) {
		var unstaged error
		staging := sched.NewGroup(c.rt)
		if followed = solved && !listed; followed {
			c.beginStaging(attempt)
			stage := c.plan.PrepareStage(c.staged)
			staging.Go(func() { unstaged = stage(ctx) })
		}
		if err = c.follow(ctx); err == nil && !located {
			c.plan.Locate(ctx)
		}
		located, solved = true, true
		staging.Wait()
		c.steps.Lap("stage")
		return cmp.Or(err, unstaged)
	}
	return c.converge(ctx, following{spans: c.spans, round: round, beforeFence: func() error {
		if followed && c.plan.Untold() <= c.plans.MaxUntold/4 {
			return nil
		}
		c.beginStaging(attempt)
		defer c.steps.Lap("stage")
		return c.plan.Stage(ctx, c.staged)
	}})
}

// follow brings the plan up to the present, and returns any refusal.
func (c *coordinator) follow(ctx context.Context) error {
	c.cfg.Clock.Forward(max(c.plan.At(), c.job.To))
	if err := c.checkOldRanges(ctx); err != nil {
		if pb.Is(err, pb.Code_REFUSED) { // the plan may have no account yet
			c.dropPlan()
		}
		return err
	}
	var lowered error
	at, checking := c.cfg.Clock.Now(), sched.NewGroup(c.rt) // beside the plan, so that it adds no round trip
	err := c.plan.Advance(ctx, at)
	if err == nil {
		c.numbers.Harmless = repair.Harmless(c.plan)
		checking.Go(func() { lowered = c.checkNumbers(ctx, at) })
	}
	err = c.solve(ctx, err)
	if checking.Wait(); err != nil || lowered != nil {
		return cmp.Or(c.voidingAudit(err), lowered)
	}
	return c.checkDiscarded(ctx, at)
}

// beginStaging readies the plan to tell the ranges of an attempt, unless it is ready.
func (c *coordinator) beginStaging(attempt uint64) {
	if c.staged.GetAttempt() != attempt {
		c.plan.Restart()
		c.plan.Begin = c.countRound
		c.staged = &pb.Stage{Job: c.job.Id, Attempt: attempt, Expires: c.cfg.Clock.Now() + stagedLife.Microseconds()}
	}
}

// solveOrDrop follows a reading that returned err. If either has spoiled the plan, it drops that.
func (c *coordinator) solveOrDrop(ctx context.Context, err error) error {
	if err == nil {
		err = c.plan.Solve(ctx)
	}
	if c.plan.Spoiled() {
		c.dropPlan()
	}
	return err
}

// solve follows a reading, and returns its error, or a refusal.
func (c *coordinator) solve(ctx context.Context, err error) error {
	if err := c.solveOrDrop(ctx, err); err != nil {
		return err
	}
	if c.plan.AwaitsMending() && c.waitsForMending() {
		return errMending
	}
	if refusal := c.plan.Refusal(c.job.MaxDiscards); refusal != nil {
		return refusal
	}
	return c.refuseDrift()
}

// giveUp ends an attempt that has not got as far as its fence, and the job too if the error is final.
func (c *coordinator) giveUp(attempt uint64, t trouble) {
	if c.staged.GetAttempt() == attempt {
		c.unfence(attempt)
		if !t.final() {
			c.withdraw(attempt, t.detail())
		}
	}
	if pb.Is(t.err, pb.Code_REFUSED) && c.plan != nil {
		c.plan.Locate(c.ctx)
		t.account = c.account()
	}
	c.setback(t)
}

func (c *coordinator) account() *pb.Account {
	if c.plan == nil {
		return nil
	}
	return c.plan.Account()
}

func (c *coordinator) dropPlan() {
	if c.plan != nil {
		c.plan.Close()
		c.plan = nil
	}
}
