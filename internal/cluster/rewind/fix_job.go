package rewind

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/cluster/fix"
	"github.com/ebbkv/ebb/internal/cluster/meta"
	"github.com/ebbkv/ebb/internal/cluster/runner"
	"github.com/ebbkv/ebb/internal/kv/route"
)

// A fix shares a rewind's record, and has no fence and no commit point. Package fix does the work.
//
//	ARMING ---> WRITING ---> DONE, CANCELLED or FAILED
//
// Its writes are made by many nodes, which may be paused or cut off. So each has an expiry: fix.WorkTimeout after the coordinator
// last found the job to be its own. A job that ends early first waits for any request that was not answered to expire.
// So once a fix has ended it writes nothing more, and an undo sees all of it.

// fixRun is one coordinator's turn at a fix.
type fixRun struct {
	*coordinator
	// owned is the timestamp before the latest reading of the record that named this coordinator.
	owned atomic.Int64
	// unanswered is the latest expiry of a request that may still be writing.
	unanswered int64
	// cleared says that checkRivals has passed. Later jobs find this one.
	cleared bool
}

func (c *coordinator) runFix() {
	r := &fixRun{coordinator: c}
	if c.takeovers > 0 {
		r.unanswered = c.cfg.Clock.Now() + fix.WorkTimeout.Microseconds()
	}
	for r.report(func(job *pb.Job) { job.Phase = pb.Job_WRITING }); c.owns(c.job) && c.ctx.Err() == nil; {
		if c.job.Cancelling {
			r.end(pb.Job_CANCELLED, nil)
			return
		}
		var account *pb.FixAccount
		err := r.checkLeft()
		if err == nil && !r.cleared {
			err = r.checkRivals()
			r.cleared = err == nil
		}
		if err == nil {
			account, err = r.write()
		}
		switch {
		case err == nil:
			r.report(func(job *pb.Job) { job.FixAccount, job.Detail = account, ""; r.endRecord(job, pb.Job_DONE) })
			c.log.Info("fix committed", "fixed", account.Fixed, "kept", account.Kept, "total", c.steps.Elapsed())
		case fix.IsFinal(err):
			r.end(pb.Job_FAILED, err)
		case !c.job.Cancelling && c.owns(c.job):
			r.report(func(job *pb.Job) { r.noteTrouble(job, err) })
			c.pause()
		}
	}
}

// checkLeft refuses the fix for the numbers that it would leave too low.
func (r *fixRun) checkLeft() error {
	ctx, cancel := r.rt.WithTimeout(r.ctx, fix.WorkTimeout/2)
	defer cancel()
	r.cfg.Clock.Forward(r.job.Fix.At)
	if r.numbers.After == r.job.Fix.At {
		return nil
	}
	return r.checkNumbers(ctx, r.job.Fix.At)
}

// write runs through the fix once, and keeps its record up to date meanwhile.
func (r *fixRun) write() (_ *pb.FixAccount, err error) {
	var progress atomic.Pointer[pb.Progress]
	tally, finished := &fix.Tally{Notify: progress.Store}, r.rt.NewSignal()
	stop, stopWork := r.rt.WithCancel(r.ctx)
	defer stopWork()
	spec := fix.Spec{Spans: r.spans, Leave: r.job.Leave, To: r.job.To, Rule: r.job.Rule, Fix: r.job.Fix}
	writer := fix.Writer{User: r.job.User, Stop: stop, Expires: func() int64 { return r.owned.Load() + fix.WorkTimeout.Microseconds() }}
	working := sched.NewGroup(r.rt)
	working.Go(func() {
		defer finished.Notify()
		err = r.fixes.Commit(r.ctx, spec, writer, tally)
	})
	for done := false; !done && r.ctx.Err() == nil; {
		done = finished.Wait(r.ctx, runner.BeatEvery)
		if done && err == nil {
			break
		}
		account := tally.Account()
		r.report(func(job *pb.Job) {
			// A run counts again what earlier ones have written, so it begins behind them.
			if known := job.FixAccount; account.Fixed >= known.GetFixed() {
				job.FixAccount = countsOf(account)
			}
			job.Progress = progress.Load()
			r.noteTrouble(job, tally.Trouble())
		})
		if r.job.Cancelling || !r.owns(r.job) {
			stopWork()
		}
	}
	working.Wait()
	r.unanswered = max(r.unanswered, tally.Unanswered())
	return countsOf(tally.Account()), err
}

// countsOf returns what a record keeps of an account. It names no key, so no erasure concerns it.
func countsOf(a *pb.FixAccount) *pb.FixAccount {
	a.Conflicts, a.LaterWriters = nil, nil
	return a
}

// report edits the record if the job is still this coordinator's, which lets its writes go on for longer.
func (r *fixRun) report(edit func(*pb.Job)) {
	var before int64
	r.store(func(ctx context.Context) (*pb.Job, error) {
		before = r.cfg.Clock.Now()
		return r.update(ctx, func(_ *meta.Tx, job *pb.Job) {
			if r.owns(job) {
				edit(job)
			}
		})
	})
	if r.owns(r.job) && r.ctx.Err() == nil {
		r.owned.Store(before)
	}
}

func (r *fixRun) noteTrouble(job *pb.Job, err error) {
	switch {
	case job.Cancelling:
	case err == nil:
		job.Detail = ""
	case job.Detail != err.Error():
		r.noteSetback(job, err.Error())
		job.Detail = job.Setbacks[len(job.Setbacks)-1].Why
	}
}

// end ends the job early, once nothing more can be written for it.
func (r *fixRun) end(phase pb.Job_Phase, cause error) {
	for quiet := r.unanswered + route.TryLife.Microseconds(); r.unanswered != 0 && r.cfg.Clock.Now() < quiet; {
		if !sched.Sleep(r.ctx, r.rt, runner.BeatEvery) {
			return
		}
	}
	r.report(func(job *pb.Job) {
		if cause != nil {
			job.Detail, job.Failure = cause.Error(), pb.AsError(cause).Code
		}
		r.endRecord(job, phase)
	})
}

func (r *fixRun) endRecord(job *pb.Job, phase pb.Job_Phase) {
	if job.FixAccount == nil {
		job.FixAccount = new(pb.FixAccount)
	}
	job.Phase, job.Progress, job.Cancelling = phase, nil, false
	job.FixAccount.Ended = max(r.cfg.Clock.Now(), job.FixAccount.Last)
}

// cancelFix has a fix stop, and waits a while for that. What it has written stays.
func (j *Jobs) cancelFix(ctx context.Context, user string, id uint64) (*pb.Job, error) {
	job, _, err := j.changeFrom(ctx, id, meta.Entry{}, func(tx *meta.Tx, job *pb.Job) {
		if !ended(job) && !job.Cancelling {
			if job.Cancelling, job.Detail = true, ""; user != "" {
				job.Detail = "cancelled by " + user
			}
			tx.AuditAs("fix cancelled", subjectOf(job))
		}
	})
	if err == nil && !ended(job) {
		job, err = j.await(ctx, id, min(j.rt.Remaining(ctx)/2, 3*time.Second))
	}
	if err == nil && job.Phase == pb.Job_DONE {
		return nil, pb.Errorf(pb.Code_CONFLICT, "fix %d has finished, so it cannot be cancelled; undo it instead", id)
	}
	return job, err
}

// describeEnd words a fix's entry in the audit log.
func describeEnd(job *pb.Job) (action, details string) {
	action = map[pb.Job_Phase]string{pb.Job_DONE: "fix committed", pb.Job_CANCELLED: "fix stopped", pb.Job_FAILED: "fix failed"}[job.Phase]
	a := job.FixAccount
	return action, fmt.Sprintf("%s: %d fixed, %d kept, %d writes", subjectOf(job), a.GetFixed(), a.GetKept(), a.GetPuts()+a.GetDeletes()+a.GetAdds())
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
	return fix.Check(f)
}
