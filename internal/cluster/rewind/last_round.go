package rewind

import (
	"context"
	"os"
	"strings"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/cluster/repair"
)

// The last round is inside the fences, and reads the ranges that have been written since the one before. It reads each as of its own
// fence, which makes one moment only if every fence still stands. The commit proves that, and a failure could not. So none is
// final here: if it is real, the next attempt meets it before its fence.
//
// What lies beneath a fence cannot change, so each range is read as soon as its own is in, while the slowest leaders have yet to answer.
// The plan is solved and staged once the first sweep has ended, beside the one that confirms the spared ranges.
// If that logs more fences, their ranges are read afterwards, and the plan is solved and staged again.
//
//	hold ──────┬─ confirm ────────┬─ decide
//	 └─ read ──┴─ solve ── stage ─┘
//
// A reading that is late costs only the attempt. It goes on once the fences are lifted: see repair.Plan.Resume.

var errReadLate = pb.Errorf(pb.Code_UNAVAILABLE, "the ranges were not all read in time inside the fence")

// lastRound is that of one attempt. Until reading has been awaited, the plan and the verdict are that task's.
type lastRound struct {
	*coordinator
	reading *sched.Group
	// ended is notified by the latest task, if there has been one. due is the monotonic time at which it is late.
	ended sched.Signal
	due   time.Duration
	// verdict is that of the latest reading, and unstaged is the error of an early staging.
	verdict, unstaged error
	// attempting ends with the attempt, so that nothing is staged once its fences have been lifted.
	attempting context.Context
	cancel     context.CancelFunc

	arrivals arrivals
	// unsolved says that the plan has been given some arrivals, and not solved since.
	unsolved bool
}

func (c *coordinator) newLastRound() *lastRound {
	l := &lastRound{coordinator: c, reading: sched.NewGroup(c.rt), arrivals: arrivals{changed: c.rt.NewSignal()}}
	l.attempting, l.cancel = c.rt.WithCancel(c.ctx)
	return l
}

// readsEarly is false of an undo, which must first know its timestamp: see repair.Plan.Confirm.
func (l *lastRound) readsEarly() bool { return l.plan != nil && l.job.Rule.Undoes == 0 }

// beginReading comes before the first sweep, and returns what takes its fenced ranges, or nil.
func (l *lastRound) beginReading() func(repair.Reading) {
	if !l.readsEarly() || trial("noearly") {
		return nil
	}
	repair.BeginFinish(l.ctx, l.plan, l.division.Ranges, l.arrivals.next)
	return func(fenced repair.Reading) {
		l.cfg.Clock.Forward(fenced.At)
		l.unsolved = true
		l.arrivals.add(fenced)
	}
}

// beginSolving follows the first sweep, unless that is the last.
func (l *lastRound) beginSolving(fenced []repair.Reading) {
	if !l.readsEarly() {
		return
	}
	l.steps.Lap("fence")
	l.start(func(ctx context.Context) {
		if err := l.plan.Resume(ctx); err != nil {
			l.verdict = l.solve(ctx, err)
		} else if l.read(ctx, fenced); l.verdict == nil && !trial("nostage") {
			l.unstaged = l.plan.Stage(ctx, l.staged)
		}
	})
}

func trial(name string) bool { return strings.Contains(os.Getenv("TRIAL"), name) }

// start runs a reading.
func (l *lastRound) start(read func(context.Context)) {
	l.ended, l.due = l.rt.NewSignal(), l.rt.Mono()+l.patience()
	ctx, cancel := l.rt.WithTimeout(l.attempting, l.patience()+lastMoment) // so that await finds it late
	l.reading.Go(func() {
		defer l.ended.Notify()
		defer cancel()
		read(ctx)
	})
}

// await reports whether the latest reading has ended in time.
func (l *lastRound) await() bool {
	if l.ended != nil && !l.ended.Wait(l.ctx, max(l.due-l.rt.Mono(), 0)) {
		l.readLate()
		return false
	}
	l.reading.Wait()
	l.ended = nil
	return true
}

// read adds to the plan whichever of some ranges it lacks, and solves it if it has gained any.
func (l *lastRound) read(ctx context.Context, fenced []repair.Reading) {
	var err error
	if fenced = repair.Unfinished(l.plan, fenced); len(fenced) > 0 {
		err = l.plan.Finish(ctx, fenced)
	} else if !l.unsolved {
		return
	}
	l.steps.Lap("read")
	l.verdict, l.unsolved = l.solve(ctx, err), false
}

// decide follows the last sweep of the fence, and returns nil if the attempt may commit at its timestamp.
func (l *lastRound) decide(r *fencing) error {
	switch {
	case !l.await():
		return errReadLate
	case l.unstaged != nil: // the plan takes the ranges to have been told
		return l.unstaged
	case l.fix != nil:
		return l.decideFix(r.written, r.commit)
	case !l.job.Rule.Selective():
		return l.checkFenced(r.written)
	}
	ctx, cancel := l.rt.WithTimeout(l.ctx, l.patience())
	defer cancel()
	if l.plan != nil { // or the early reading has spoiled it
		l.start(func(ctx context.Context) {
			if err := l.plan.Confirm(ctx, r.written, r.commit); err != nil {
				l.verdict = l.solve(ctx, err)
			} else {
				l.read(ctx, r.written)
			}
		})
	}
	if !l.await() {
		return errReadLate
	}
	err := l.verdict
	switch {
	case err == nil:
		err = l.plan.Stage(ctx, l.staged)
	case (trouble{err: err}).final():
		err = pb.Errorf(pb.Code_CONFLICT, "inside the fence: %v", err)
	}
	if err != nil && l.rt.Remaining(ctx) <= lastMoment {
		l.readLate()
	}
	return err
}
