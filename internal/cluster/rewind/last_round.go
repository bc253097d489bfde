package rewind

import (
	"context"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/cluster/repair"
)

// The last round is inside the fences, and reads the ranges that have been written since the one before. It reads each as of its own
// fence, which makes one moment only if every fence still stands. The commit proves that, and a failure could not. So none is
// final here: if it is real, the next attempt meets it before its fence.
//
// What lies beneath a fence cannot change, so the reading begins once the first sweep has ended, beside the one that confirms
// the spared ranges. If that logs more fences, their ranges are read afterwards, and the plan is solved again.
//
//	hold ─┬─ confirm ────────┬─ stage ── decide
//	      └─ read ── solve ──┘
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
	// verdict is that of the latest reading.
	verdict error
}

// begin starts to read some fenced ranges. An undo does not, since it must first know its timestamp: see repair.Plan.Confirm.
func (l *lastRound) begin(fenced []repair.Reading) {
	if l.plan == nil || l.job.Rule.Undoes != 0 {
		return
	}
	l.steps.Lap("fence")
	l.start(func(ctx context.Context) { l.read(ctx, fenced) })
}

// start runs a reading.
func (l *lastRound) start(read func(context.Context)) {
	l.ended, l.due = l.rt.NewSignal(), l.rt.Mono()+l.patience()
	ctx, cancel := l.rt.WithTimeout(l.ctx, l.patience()+lastMoment) // so that await finds it late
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

// read adds to the plan whichever of some ranges it lacks.
func (l *lastRound) read(ctx context.Context, fenced []repair.Reading) {
	if fenced = repair.Unfinished(l.plan, fenced); len(fenced) == 0 {
		return
	}
	err := l.plan.Finish(ctx, fenced)
	l.steps.Lap("read")
	l.verdict = l.solve(ctx, err)
}

// decide follows the last sweep of the fence, and returns nil if the attempt may commit at its timestamp.
func (l *lastRound) decide(r *fencing) error {
	switch {
	case !l.await():
		return errReadLate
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
