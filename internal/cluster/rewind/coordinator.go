package rewind

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/base/stopwatch"
	"github.com/ebbkv/ebb/internal/cluster/lowered"
	"github.com/ebbkv/ebb/internal/cluster/meta"
	"github.com/ebbkv/ebb/internal/cluster/repair"
	"github.com/ebbkv/ebb/internal/kv/route"
)

const (
	metaTimeout = 5 * time.Second
	// The pause after a setback doubles between these.
	firstPause   = 10 * time.Millisecond
	longestPause = 500 * time.Millisecond
)

// coordinator drives one job until it ends or is taken over.
type coordinator struct {
	*Jobs
	log *slog.Logger
	// steps times the job from its request, or from when it was taken over.
	steps *stopwatch.Stopwatch
	// ctx is the node's, watched by steps.
	ctx context.Context
	job *pb.Job // the record as last seen; replaced, never changed
	// asked are the job's spans, or nil until they are read. spans are those without the keys that it leaves.
	asked, spans []*pb.Span
	orphaned     uint64 // an attempt whose fences an earlier coordinator may have left
	takeovers    uint64 // as in the record that gave it the job

	// stored is the record as this coordinator last read or wrote it, if that is known.
	stored meta.Entry
	// decided is set once the job is known to have committed. unsent says that abandoned ranges have not been sent it.
	decided *pb.Resolve
	unsent  bool

	// arming is the latest.
	arming *arming
	// What the last sweep of each kind missed.
	unarmed, unresolved []*pb.Span

	// matched says that the job is known to find something.
	matched bool
	// settings are the latest that it has read.
	settings meta.StoredSettings
	// numbers is what remains to be asked about the numbers that the job leaves.
	numbers lowered.Question
	// discardsChecked is how far that has been asked of the transactions that it discards.
	discardsChecked int64
	// plan is a selective rewind's, and staged names the attempt of which the ranges may have pieces.
	plan    *repair.Plan
	staged  *pb.Stage
	fix     *fixing
	counted counted
	unseen  unseen
	// interrupt ends the planning or the fencing under way.
	interrupt atomic.Pointer[context.CancelFunc]

	// division is set during an attempt.
	division *route.Division

	ranges   int // when they were last all looked up
	setbacks int
	timeouts int // the attempts that ran out of time to fence
	lateArms int // the times that ranges missed a sweep of them all, and then said that they could be fenced
	// quick is the time of a round of reading after which the fence may follow.
	quick time.Duration
	// needed is the patience that the pace of an earlier attempt, or of the rounds, calls for.
	needed time.Duration
	pacing pacing
	// slowing is set from an attempt's first round.
	slowing *slowing
}

func (c *coordinator) run() {
	defer c.dropPlan()
	defer c.awaitSlowing()
	if !c.persist(c.loadSpans) {
		return
	}
	if c.job.Fix != nil {
		c.beginFix()
		defer c.endFix()
	}
	if c.orphaned != 0 {
		c.unfence(c.orphaned)
	}
	for c.owns(c.job) && c.ctx.Err() == nil {
		switch c.job.Phase {
		case pb.Job_RESOLVING:
			c.finish()
		case pb.Job_ARMING:
			if c.prepare() {
				c.attempt()
			}
			c.endSlowing()
		default: // the record says FENCING, though no attempt is under way here
			c.withdraw(c.job.Attempt, "the attempt was interrupted")
		}
	}
	if c.job.At == 0 && c.staged != nil && c.ctx.Err() == nil && ended(c.job) {
		c.unfence(c.staged.Attempt)
	}
}

// owns reports whether the job is still this coordinator's. The node's id would not tell: a machine that is reverted with
// its memory can find that another incarnation of its node took over, and left pieces of another plan under the present attempt.
func (c *coordinator) owns(job *pb.Job) bool {
	return !ended(job) && job.Coordinator == c.cfg.Node && job.Takeovers == c.takeovers
}

// stillOwns is asked at each beat. If the job has been cancelled or taken over, it interrupts the work under way.
func (c *coordinator) stillOwns(tx *meta.Tx, id uint64) (bool, time.Duration, error) {
	job, err := getJob(tx, id)
	if err != nil {
		return false, 0, err
	}
	if interrupt := c.interrupt.Load(); interrupt != nil && !c.owns(job) {
		(*interrupt)()
	}
	return c.owns(job), longestQuiet(job, c.cfg.Clock.Now()), nil
}

func (c *coordinator) loadSpans(ctx context.Context) (err error) {
	if c.asked == nil { // it has been taken over
		if c.settings, err = c.cfg.Meta.AlwaysLeave(ctx); err != nil {
			return err
		}
		c.asked, err = c.allSpans(ctx, c.job)
		c.numbers = lowered.Of(c.job, c.asked, c.settings.Settings)
	}
	c.spans = notLeft(c.job, c.asked)
	return err
}

// attempt fences the spans and commits, or else leaves them as they were.
func (c *coordinator) attempt() {
	var err error
	if c.division, err = c.divideFenced(); err != nil {
		c.setback(trouble{err: err})
		return
	}
	defer func() { c.division = nil }()
	attempt := c.job.Attempt
	since := c.cfg.Clock.Now()
	if !c.advance(attempt, pb.Job_ARMING, func(_ *meta.Tx, job *pb.Job) error {
		job.Phase, job.Ranges, job.FencingSince = pb.Job_FENCING, uint64(c.ranges), since
		return nil
	}) {
		return
	}
	c.steps.Lap("begin")
	began := c.rt.Mono()
	last := &lastRound{coordinator: c, reading: sched.NewGroup(c.rt)}
	r := c.fence(attempt, last.begin)
	c.steps.Lap("fence")
	if r.err == nil {
		r.err = last.decide(r)
		c.steps.Lap("stage")
	}
	if r.err != nil {
		// Only this coordinator could commit the attempt, so it need not wait for the meta range to lift the fences.
		held := c.rt.Mono() - began
		c.log.Info("rewind attempt failed", "attempt", attempt, "held", held, "ranges", r.Ranges, "plans_bytes", c.plans.Used(), "cause", r.detail())
		c.unfence(attempt)
		last.reading.Wait()
		c.withdraw(attempt, r.detail())
		c.setback(r.trouble)
		if c.timeouts > 1 && c.owns(c.job) { // arming does not foresee this trouble, so leave the spans some time
			sched.Sleep(c.ctx, c.rt, held)
		}
		return
	}
	committed := c.advance(attempt, pb.Job_FENCING, func(tx *meta.Tx, job *pb.Job) error {
		if err := c.checkNoNewCounters(tx); err != nil {
			return err
		}
		job.Phase, job.At, job.Ranges, job.WaitingForRange, job.Detail = pb.Job_RESOLVING, r.commit, uint64(r.Ranges), 0, ""
		job.Account, job.Fenced, job.Rounds = c.account(), uint64(r.Stamped), 0
		if c.fix == nil {
			job.Drift = c.drift()
		} else {
			job.FixAccount = c.fix.staging.Account()
		}
		return nil
	})
	if c.steps.Lap("commit"); committed {
		c.decided = &pb.Resolve{Id: pb.FenceID(c.job.Id, attempt), Outcome: outcome(c.job, attempt)}
		c.endSlowing()
		log := c.log.With("plans_bytes", c.plans.Used())
		c.dropPlan()
		if c.fix != nil {
			c.unresolved = c.division.Spans
		} else if c.job.List == nil { // or spared ranges have pieces to drop
			c.unresolved = r.fencedSpans()
		}
		c.finish()
		c.steps.Lap("end")
		log.With("at", r.commit, "ranges", r.Ranges, "fenced", r.Stamped, "attempt", attempt, "took", c.rt.Mono()-began).Info("rewind committed", c.steps.LogArgs()...)
	} else if c.job.Attempt != attempt || ended(c.job) && c.job.At == 0 {
		c.unfence(attempt)
	}
}

// divideFenced finds the ranges that an attempt must fence, or may spare.
func (c *coordinator) divideFenced() (*route.Division, error) {
	switch {
	case c.fix == nil:
		return c.divide(nil)
	case len(c.fix.staging.Watched) == 0:
		return new(route.Division), nil
	}
	d, err := c.divide(c.fix.staging.Watched)
	if err == nil {
		c.ranges = d.Ranges
	}
	return d, err
}

// advance moves an attempt on from a phase, and reports whether it surely did. If the meta range does not say,
// it withdraws the attempt: the record then shows, for good, whether the attempt committed.
// It does that too if edit returns an error, which must then have changed nothing.
func (c *coordinator) advance(attempt uint64, from pb.Job_Phase, edit func(*meta.Tx, *pb.Job) error) (done bool) {
	ctx, cancel := c.rt.WithTimeout(c.ctx, metaTimeout)
	defer cancel()
	var refusal error
	job, err := c.update(ctx, func(tx *meta.Tx, job *pb.Job) {
		if done = c.owns(job) && job.Phase == from && job.Attempt == attempt; done {
			if refusal = errForgottenRound; job.Rounds == c.counted.in(attempt) {
				refusal = edit(tx, job)
			}
		}
	})
	if err == nil && done {
		err = refusal
	}
	if err != nil {
		c.withdraw(attempt, err.Error())
		return false
	}
	c.job = job
	return done
}

// withdraw aborts an attempt unless it has committed.
func (c *coordinator) withdraw(attempt uint64, why string) {
	c.stored = meta.Entry{}
	c.store(func(ctx context.Context) (*pb.Job, error) { return c.abort(ctx, c.job.Id, attempt, why) })
}

// finish tells the ranges of the commit, and ends the job once they have all heard, but for those that are abandoned.
func (c *coordinator) finish() {
	if c.decided == nil && !c.persist(func(ctx context.Context) (err error) {
		c.decided, err = c.resolution(ctx, c.job, c.job.Attempt)
		return err
	}) {
		return
	}
	abandoned := c.cfg.Policy().GetAbandoned()
	if len(abandoned) > 0 {
		if len(c.unresolved) == 0 {
			c.unresolved = c.spans
		}
		c.unsent = c.unsent || keys.Meet(c.unresolved, abandoned)
		c.unresolved = keys.Subtract(c.unresolved, abandoned)
	}
	if len(abandoned) == 0 || len(c.unresolved) > 0 {
		if r := c.sweep(&c.unresolved, resolving(c.decided)); r.err != nil {
			c.setback(r.trouble)
			return
		}
	}
	c.steps.Lap("resolve")
	// Any node may then tell of a job that is done, with or without the timekeepers.
	if err := c.cfg.Order.AwaitQuorumAck(c.ctx, c.job.At); err != nil {
		c.setback(trouble{err: err})
		return
	}
	c.store(func(ctx context.Context) (*pb.Job, error) {
		return c.update(ctx, func(tx *meta.Tx, job *pb.Job) {
			if !c.owns(job) {
				return
			}
			if c.unsent {
				noteLostRange(job)
			}
			if job.Phase, job.WaitingForRange, job.Detail = pb.Job_DONE, 0, ""; len(c.decided.Pieces) > 0 && !c.unsent {
				tx.Delete(keyOf(lastPiecesPrefix, job.Id))
			}
		})
	})
}

// setback records what the job waits for and pauses, or fails the job if waiting cannot help.
func (c *coordinator) setback(t trouble) {
	c.endSlowing()
	c.edit(func(job *pb.Job) {
		if job.Detail != t.detail() {
			c.noteSetback(job, t.detail())
		}
		job.WaitingForRange, job.Detail, job.Priority = t.rangeID, t.detail(), hasPriority(job, t)
		if undecided(job) && t.final() {
			job.Phase, job.WaitingForRange, job.Failure, job.Account = pb.Job_FAILED, 0, pb.AsError(t.err).Code, t.account
		}
	})
	if c.setbacks == 0 || t.final() {
		c.log.Warn("rewind held up", "phase", c.job.Phase.String(), "cause", t.detail())
	}
	if behind, queued := errors.AsType[errBehind](t.err); queued && c.owns(c.job) {
		c.queue(behind.earlier)
	} else if c.owns(c.job) {
		c.pause()
	}
}

func (c *coordinator) pause() {
	sched.Sleep(c.ctx, c.rt, sched.Jitter(c.rt, min(firstPause<<min(c.setbacks, 16), longestPause)))
	c.steps.Lap("setback")
	c.setbacks++
}

// edit changes the record if the job is still this coordinator's, and learns its state either way.
func (c *coordinator) edit(edit func(*pb.Job)) {
	c.store(func(ctx context.Context) (*pb.Job, error) {
		return c.update(ctx, func(_ *meta.Tx, job *pb.Job) {
			if c.owns(job) {
				edit(job)
			}
		})
	})
}

// update is Jobs.change for the job's own record. Hardly anyone else writes that, so it need not be read first as a rule.
func (c *coordinator) update(ctx context.Context, edit func(*meta.Tx, *pb.Job)) (job *pb.Job, err error) {
	job, c.stored, err = c.changeFrom(ctx, c.job.Id, c.stored, edit)
	return job, err
}

// store repeats an idempotent change to the record until the result is known.
func (c *coordinator) store(change func(context.Context) (*pb.Job, error)) {
	c.persist(func(ctx context.Context) error {
		job, err := change(ctx)
		if err == nil {
			c.job = job
		}
		return err
	})
}

// persist repeats a use of the meta range until it succeeds. It reports false if the node closes first.
func (c *coordinator) persist(use func(context.Context) error) bool {
	for c.ctx.Err() == nil {
		ctx, cancel := c.rt.WithTimeout(c.ctx, metaTimeout)
		err := use(ctx)
		cancel()
		if err == nil {
			return true
		}
		c.log.Debug("rewind waits for the meta range", "error", err)
		c.pause()
	}
	return false
}
