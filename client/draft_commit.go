package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"
	"sync"
)

// draftProgress is how far a draft has been committed.
type draftProgress struct {
	// committing guards the other fields. A draft shares it with its rest, and that with its own.
	committing *sync.Mutex
	// rest stands for the draft's first replaced steps.
	rest     *Draft
	replaced int
	// unsettled is the plan of a fix of the first planned transactions that may have started, and has not been seen to end.
	unsettled *FixPlan
	planned   int
	// partly says that the fix of this draft, or of an earlier one, has committed something.
	partly bool
	// stuck is why the first of its waiting steps waits. lost tells of transactions that an earlier fix could not list.
	stuck, lost error
}

// Rest returns a draft for which it runs again the functions of the transactions that a fix of this one has left out, and
// those that wrote nothing but read what such a transaction writes. The fix must have ended. It fails if any cannot be run again.
// A draft has only one rest, so that no function's correction is committed twice.
func (d *Draft) Rest(ctx context.Context, fix Rewind) (*Draft, error) {
	d.committing.Lock()
	defer d.committing.Unlock()
	if d.rest != nil {
		if err := cmp.Or(d.checkFix(fix), d.checkNotGrown()); err != nil {
			return nil, err
		}
		return d.rest, nil
	}
	rest, replaced, err := d.restOf(ctx, &fix)
	if err != nil {
		return nil, err
	} else if err := cmp.Or(rest.stuck, rest.lost); err != nil {
		return nil, err
	}
	d.rest, d.replaced = rest, replaced
	return rest, nil
}

func (d *Draft) stepsSoFar() []draftStep {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Clip(d.steps)
}

func (d *Draft) checkFix(fix Rewind) error {
	if id, _, err := encodeDraft(d.transactions()); err != nil || fix.Fix == nil || fix.Fix.Plan.Stored != id {
		return cmp.Or[error](err, errorf(ErrInvalid, "fix %d is not of this draft as it is now", fix.ID))
	}
	return nil
}

func (d *Draft) checkNotGrown() error {
	if slices.ContainsFunc(d.stepsSoFar()[d.replaced:], func(s draftStep) bool { return s.state == stepDrafted }) {
		return errorf(ErrInvalid, "the draft has grown since it was committed; put the further transactions in a new one")
	}
	return nil
}

// restOf returns the rest after a fix, and how many steps it stands for. A draft without transactions needs no fix.
func (d *Draft) restOf(ctx context.Context, fix *Rewind) (_ *Draft, replaced int, err error) {
	rest, steps := d.c.Fixes().Draft(), slices.Clone(d.stepsSoFar())
	rest.draftProgress = draftProgress{committing: d.committing, partly: d.partly, lost: d.lost}
	var left map[int]bool
	if fix != nil {
		var unlisted int
		if left, unlisted, err = d.leftBy(ctx, *fix); err != nil {
			return nil, 0, err
		} else if rest.partly = d.partly || showsCommit(*fix); unlisted > 0 && rest.lost == nil {
			rest.lost = errorf(ErrConflict, "fix %d left out %d of the draft's transactions that it cannot list, since their keys have been erased", fix.ID, unlisted)
		}
	}
	position := 0
	for i := range steps {
		if steps[i].state != stepDrafted {
			continue
		} else if steps[i].state = stepDone; left[position] {
			steps[i].state = stepWaiting
		}
		position++
	}
	return rest, len(steps), rest.redraft(ctx, steps)
}

// leftBy returns the positions of the transactions that a fix has left out, and counts those that write only erased keys.
func (d *Draft) leftBy(ctx context.Context, fix Rewind) (left map[int]bool, unlisted int, _ error) {
	if err := d.checkFix(fix); err != nil {
		return nil, 0, err
	}
	left = map[int]bool{}
	for change, err := range d.c.Fixes().Changes(ctx, fix.ID, FixChangeOptions{ConflictsOnly: true}).All() {
		if err != nil {
			return nil, 0, err
		}
		for _, position := range change.Conflict.Drafted {
			left[position] = true
		}
	}
	return left, int(fix.Fix.Account.Kept) - len(left) - repeatedBy(fix), nil
}

// repeatedBy counts the transactions that a fix has left out because an earlier one had committed them.
func repeatedBy(fix Rewind) (n int) {
	for _, r := range fix.Fix.Account.Reasons {
		if r.Reason == EarlierFix {
			n += int(r.Count)
		}
	}
	return n
}

func showsCommit(fix Rewind) bool { return fix.Fix.Account.Fixed > 0 || repeatedBy(fix) > 0 }

// redraft fills an empty draft. It runs the waiting steps again, and the silent ones that may now read something else.
// One that fails goes on waiting, and so do the later ones that clash with it, unless it can never run since its keys are erased.
func (d *Draft) redraft(ctx context.Context, steps []draftStep) error {
	done, changed, waiting := newFootprints(), newFootprints(), newFootprints()
	first := slices.IndexFunc(steps, func(s draftStep) bool { return s.state == stepWaiting })
	for rank := first + 1; first >= 0 && rank < len(steps); rank++ {
		if steps[rank].state == stepDone {
			done.add(rank, steps[rank].footprint)
		}
	}
	for rank, step := range steps {
		if step.state == stepSilent {
			if _, outdated := changed.clash(step.footprint, 0); outdated {
				step.state = stepWaiting
			}
		}
		if step.state != stepWaiting {
			d.steps = append(d.steps, step)
			continue
		}
		changed.add(rank, step.footprint)
		r, err := d.runInOrder(ctx, rank, step, done, waiting)
		if err == nil {
			_, err = d.conclude(r, step.function, nil)
		}
		switch {
		case err == nil:
			changed.add(rank, d.steps[rank].footprint)
		case ctx.Err() != nil || r != nil && errors.Is(r.err, ErrUnavailable):
			return err
		default:
			if d.steps, d.stuck = append(d.steps, step), cmp.Or(d.stuck, err); !errors.Is(err, ErrErased) {
				waiting.add(rank, step.footprint)
			}
		}
	}
	return nil
}

// runInOrder runs a step again. It refuses a run that clashes with a later step that is done, or with an earlier one that waits.
func (d *Draft) runInOrder(ctx context.Context, rank int, step draftStep, done, waiting footprints) (*DraftReader, error) {
	if step.function == nil {
		return nil, errorf(ErrConflict, "a fix left out the transaction that was appended to write %q, which has no function to run again", step.written[0])
	}
	r, err := d.run(ctx, step.function)
	if err != nil {
		return r, err
	}
	now := footprintOf(r.txn)
	if key, clashes := done.clash(now, rank); clashes {
		return r, errorf(ErrConflict, "function %d of the draft now uses the key %q, as does a later one that has committed, so it cannot run in its turn: "+
			"if their order does not matter, put it in a new draft", rank+1, key)
	} else if _, clashes := waiting.clash(now, 0); clashes {
		return r, d.stuck
	}
	return r, nil
}

// Commit runs the draft as a fix, and then its rest as another, until nothing is left. It returns the records of those fixes,
// even with an error. That is ErrConflict if several fixes in a row commit nothing. A function that cannot be run again holds up
// only the later ones that share its keys, and its error comes once the others have committed.
//
// After an error, part of the draft may have been committed. Calling Commit again goes on from there, and repeats nothing.
// Put further transactions in a new draft.
func (d *Draft) Commit(ctx context.Context, reason string) (fixes []Rewind, err error) {
	const mostIdle = 3
	d.committing.Lock()
	defer d.committing.Unlock()
	for idle, tried := 0, false; ; tried = true {
		for ; d.rest != nil; d = d.rest {
			if err := d.checkNotGrown(); err != nil {
				return fixes, err
			}
		}
		var fix *Rewind
		if d.Len() > 0 {
			ran, err := d.runFix(ctx, reason)
			if fix = &ran; fix.ID != 0 {
				fixes = append(fixes, ran)
			}
			if err != nil {
				return fixes, d.explain(err)
			} else if idle++; fix.Fix.Account.Fixed > 0 {
				idle = 0
			}
			d.partly = d.partly || showsCommit(ran)
		}
		switch {
		case d.stuck == nil && (fix == nil || fix.Fix.Account.Kept == 0), fix == nil && tried:
			return fixes, d.explain(cmp.Or(d.stuck, d.lost))
		case idle == mostIdle:
			return fixes, d.explain(errorf(ErrConflict, "fix %d left out all %d transactions that remain of the draft; its conflicts say why", fix.ID, d.Len()))
		}
		rest, replaced, err := d.restOf(ctx, fix)
		if err != nil {
			return fixes, d.explain(err)
		}
		d.rest, d.replaced = rest, replaced
	}
}

// runFix runs the draft as a fix, or else follows the one whose outcome is unknown, so that Commit's records miss none.
func (d *Draft) runFix(ctx context.Context, reason string) (Rewind, error) {
	if n := d.Len(); n != d.planned {
		d.unsettled, d.planned = nil, n
	}
	plan := cmp.Or(d.unsettled, &FixPlan{Draft: d, Reason: reason, Token: "draft:" + strconv.FormatUint(d.c.rt.Uint64(), 36)})
	fix, err := d.c.Fixes().Run(ctx, *plan)
	if err == nil || fix.Ended() {
		d.unsettled = nil
	} else if errors.Is(err, ErrUnknownOutcome) {
		d.unsettled = plan
	}
	return fix, err
}

// explain keeps an error of Commit from saying that nothing was written, if something was or may have been.
func (d *Draft) explain(err error) error {
	own, isOwn := errors.AsType[*Error](err)
	if !isOwn || !d.partly && d.unsettled == nil {
		return err
	}
	whole := *own
	whole.Message = err.Error() + "; part of the draft may have been committed, so commit it again instead of drafting all of it anew"
	if errors.Is(own, ErrUnavailable) {
		whole.Kind = ErrUnknownOutcome
	} else if d.unsettled != nil {
		whole.doubt = ErrUnknownOutcome
	}
	return &whole
}
