package rewind

import (
	"context"
	"errors"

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

var errTooManyChanged = pb.Errorf(pb.Code_CONFLICT, "a late write changed the fate of too many transactions to tell the ranges inside the fence")

// lastRound is that of one attempt. Until early has been awaited, the plan is that task's.
type lastRound struct {
	*coordinator
	early *sched.Group
	// verdict is that of the latest reading, and late says that it ran out of time.
	verdict error
	late    bool
}

// begin starts to read some fenced ranges. An undo does not, since it must first know its timestamp: see repair.Plan.Confirm.
func (l *lastRound) begin(fenced []repair.Reading) {
	if l.plan == nil || l.job.Rule.Undoes != 0 {
		return
	}
	l.steps.Lap("fence")
	ctx, cancel := l.rt.WithTimeout(l.ctx, l.patience())
	l.early.Go(func() {
		defer cancel()
		l.read(ctx, fenced)
	})
}

// read adds to the plan whichever of some ranges it lacks.
func (l *lastRound) read(ctx context.Context, fenced []repair.Reading) {
	if fenced = repair.Unfinished(l.plan, fenced); len(fenced) == 0 {
		return
	}
	err := l.plan.Finish(ctx, fenced)
	if l.steps.Lap("read"); err == nil && l.plan.Unsolved()>>l.overruns > l.plans.MaxUntold {
		l.verdict = errTooManyChanged
	} else {
		l.verdict = l.solve(ctx, err)
	}
	l.late = l.verdict != nil && ctx.Err() != nil
}

// decide follows the last sweep of the fence, and returns nil if the attempt may commit at its timestamp.
func (l *lastRound) decide(r *fencing) error {
	switch l.early.Wait(); {
	case l.fix != nil:
		return l.decideFix(r.written, r.commit)
	case !l.job.Rule.Selective():
		return l.checkFenced(r.written)
	}
	ctx, cancel := l.rt.WithTimeout(l.ctx, l.patience())
	defer cancel()
	if l.plan != nil { // or the early reading has failed
		if err := l.plan.Confirm(ctx, r.written, r.commit); err != nil {
			l.verdict = l.solve(ctx, err)
		} else {
			l.read(ctx, r.written)
		}
	}
	err := l.verdict
	switch {
	case errors.Is(err, errTooManyChanged), err == nil && l.plan.Untold()>>l.overruns > l.plans.MaxUntold:
		l.overruns++
		return errTooManyChanged
	case err == nil:
		err = l.plan.Stage(ctx, l.staged)
	case (trouble{err: err}).final():
		err = pb.Errorf(pb.Code_CONFLICT, "inside the fence: %v", err)
	}
	if err != nil && (l.late || ctx.Err() != nil) {
		l.timeouts++
	}
	return err
}
