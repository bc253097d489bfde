package check

import (
	"context"
	"errors"
	"time"

	"github.com/cockroachdb/apd/v3"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
	"github.com/ebbkv/ebb/internal/base/sched"
)

const (
	// A check that has caught up polls at pollInterval, or at hurriedInterval just after a break that brings a freeze nearer.
	pollInterval, hurriedInterval = 150 * time.Millisecond, 20 * time.Millisecond
	// saveEvery is how often a check that finds nothing says how far it has got.
	saveEvery = time.Second
	// retryPause follows an interval or a run that has failed.
	retryPause = 200 * time.Millisecond
	// surveyRest is how many times its own duration passes between two surveys that nothing waits for.
	surveyRest = 20
)

// run is one node's turn at a check.
type run struct {
	*Service
	ctx   context.Context
	tasks *sched.Group
	// saved is the check's records, as this run last read or wrote them, and savedAt is when.
	saved   *pb.CheckStatus
	savedAt time.Duration
	// checked is how far the run has got. It has found nothing since it last saved.
	checked int64
	pacer   pacer

	// sums is as of checked, or nil if it is not known. overflowed says that a survey is unlikely to find few enough.
	sums       *sums
	overflowed bool
	// survey is the one under way, and surveyDue when another may start. first is the one that has yet to be saved as the check's own.
	survey, first *survey
	surveyDue     time.Duration
}

// follow runs a check until ctx ends, or until its records are no longer as the run left them.
func (s *Service) follow(ctx context.Context, name string) error {
	r := &run{Service: s, tasks: sched.NewGroup(s.Runtime), pacer: newPacer()}
	ctx, cancel := s.Runtime.WithCancel(ctx)
	defer r.tasks.Wait()
	defer cancel()
	r.ctx = ctx
	if err := r.begin(name); err != nil {
		return err
	}
	for ctx.Err() == nil {
		began := s.Runtime.Mono()
		pause, err := r.step()
		if err != nil {
			return err
		}
		if pause -= s.Runtime.Mono() - began; pause > 0 {
			sched.Sleep(ctx, s.Runtime, pause)
		}
	}
	return ctx.Err()
}

func (r *run) hasSums() bool { return len(r.saved.Check.Rule.Terms) > 0 }

// step judges one interval. It returns how long after its start the next is due.
func (r *run) step() (time.Duration, error) {
	if err := r.finishFreezes(); err != nil {
		return 0, err
	}
	_ = r.tendSurvey() // one that has failed is tried again
	now := r.Clock.Now()
	w := &interval{Service: r.Service, check: r.saved.Check, from: r.checked, to: r.endOfInterval(now)}
	if w.to <= w.from {
		return pollInterval, nil
	}
	found, err := r.judge(w)
	if err != nil {
		return r.recover(w, err)
	}
	r.checked = w.to
	if len(found) > 0 || r.first != nil || r.Runtime.Mono()-r.savedAt >= saveEvery {
		if err := r.save(outcome{tallies: found}); err != nil {
			return 0, err
		}
	}
	switch {
	case w.to < now || r.isFreezing():
		return 0, nil
	case r.nearsFreeze(w.from):
		return hurriedInterval, nil
	}
	return pollInterval, nil
}

// recover goes on after an interval that could not be judged.
func (r *run) recover(w *interval, failure error) (time.Duration, error) {
	if skipTo := r.pacer.failed(w, failure); skipTo != 0 {
		r.Logger.Warn("a check has skipped changes whose history has gone", "check", w.check.Name, "after", w.from, "until", skipTo)
		r.forgetSums()
		r.checked = skipTo
		return 0, r.save(outcome{skippedAfter: w.from})
	}
	if errors.Is(failure, errTooWide) {
		return 0, nil
	}
	r.Logger.Debug("a check could not read its changes", "check", w.check.Name, "error", failure)
	sched.Sleep(r.ctx, r.Runtime, retryPause)
	if r.Runtime.Mono()-r.savedAt >= saveEvery { // which also notices that the check has been changed or removed
		return 0, r.save(outcome{})
	}
	return 0, nil
}

// judge returns the tallies of an interval, and moves the sums to its end. After an error they are still as of its start.
func (r *run) judge(w *interval) ([]*pb.CheckTally, error) {
	found, versions, err := w.total(r.ctx, 0)
	if err != nil {
		return nil, err
	}
	unbalanced := len(found.GetBuckets()) > 0
	if !r.forgetIfErased(w) && (unbalanced || len(found.GetTallies()) > 0) {
		if err := r.awaitSurvey(); err != nil {
			return nil, err
		}
	}
	var tallies rows.Findings
	for _, t := range found.GetTallies() {
		tallies.AddTally(t)
	}
	if unbalanced {
		if err := r.judgeSums(w, &tallies); err != nil {
			return nil, err
		}
	}
	r.pacer.passed(w, versions)
	return tallies.Message().GetTallies(), nil
}

func (r *run) judgeSums(w *interval, tallies *rows.Findings) error {
	r.stopSurvey() // if one is still under way, its sums would be from before the interval
	found, _, err := w.total(r.ctx, keys.MaxBucketBits)
	if err != nil {
		return err
	}
	l := ledger{changed: map[string]*apd.Decimal{}, tallies: tallies}
	err = w.imbalances(r.ctx, found.GetBuckets(), func(steps []*pb.Break) error {
		if r.forgetIfErased(w); r.sums != nil && len(l.changed) > r.limits.sums/64 {
			r.sums, r.overflowed = nil, true
		}
		l.before = r.sums
		return l.judge(steps)
	})
	if r.forgetIfErased(w); err != nil || r.sums == nil {
		return err
	}
	for group, sum := range l.changed {
		r.sums.set(group, sum)
	}
	if r.sums.bytes > r.limits.sums {
		r.sums, r.overflowed = nil, true
	}
	return nil
}

// forgetIfErased drops the sums if the interval has brought news of an erasure, since that takes rows out of them.
func (r *run) forgetIfErased(w *interval) bool {
	erased := r.hasSums() && len(w.erased.Spans()) > 0
	if erased {
		r.forgetSums()
	}
	return erased
}

func (r *run) forgetSums() {
	if r.hasSums() {
		r.stopSurvey()
		r.sums = nil
	}
}

func (r *run) stopSurvey() {
	if r.survey != nil {
		r.survey.cancel()
		r.survey = nil
	}
}

func (r *run) lacksFirstSurvey() bool { return r.saved.Progress.Surveyed == 0 && r.first == nil }

func (r *run) lacksSurvey() bool { return r.lacksFirstSurvey() || r.hasSums() && r.sums == nil }

// tendSurvey takes the result of a survey that has ended, and starts one that is due. It returns the error of one that has failed.
func (r *run) tendSurvey() (err error) {
	if v := r.survey; v != nil && v.ended.Load() {
		r.survey, r.surveyDue, err = nil, r.Runtime.Mono()+max(surveyRest*v.took, saveEvery), v.err
		if err == nil && r.lacksFirstSurvey() {
			r.first = v
		}
		if err == nil {
			r.sums, r.overflowed = v.sums, v.sums == nil
		} else if r.lacksFirstSurvey() {
			r.surveyDue = r.Runtime.Mono() + saveEvery
		}
	}
	if r.survey == nil && r.lacksSurvey() && r.Runtime.Mono() >= r.surveyDue {
		r.survey = r.startSurvey(r.ctx, r.tasks, r.saved.Check, r.checked)
	}
	return err
}

// awaitSurvey returns once the check knows what it must know of the rows as of checked before it can blame anyone.
func (r *run) awaitSurvey() error {
	for r.lacksFirstSurvey() || r.lacksSurvey() && !r.overflowed {
		if r.survey == nil {
			r.survey = r.startSurvey(r.ctx, r.tasks, r.saved.Check, r.checked)
		}
		if !r.survey.ended.Load() && !r.survey.signal.Wait(r.ctx, sched.Forever) {
			return r.ctx.Err()
		}
		// One from before checked may have lost its history, though the interval has not.
		at := r.survey.at
		if err := r.tendSurvey(); err != nil && (at == r.checked || !pb.Is(err, pb.Code_TOO_OLD)) {
			return err
		}
	}
	return nil
}
