package sim

import (
	"errors"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/eager"
	"github.com/ebbkv/ebb/internal/harness/eager/ask"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

// rewind is a request for a rewind. The job's reason is the call's name, which finds it again in the list of jobs.
type rewind struct {
	check.Rewind
	id     uint64 // 0 until known
	undoes *rewind
	// list has the ids of the transactions that the plan's filter names.
	list *client.TransactionList
	// preview is the id of the saved preview that it applies, if any.
	preview string
}

func undoOf(r *rewind) *rewind { return &rewind{Rewind: check.Rewind{Undoes: &r.Rewind}, undoes: r} }

func rewindOf(spans []check.Span, to int64, onlyTag string) *rewind {
	r := &rewind{Rewind: check.Rewind{Plan: eager.Plan{Spans: spans, To: to}}}
	if onlyTag != "" {
		r.Tags = []string{onlyTag}
	}
	return r
}

func (a *actor) asker() ask.Client { return ask.Client{Client: a.client} }

func (a *actor) planOf(r *rewind) (plan client.RewindPlan) {
	if r.undoes != nil {
		plan = a.asker().Plan(r.Plan, r.undoes.id, r.Name)
	} else {
		plan = a.asker().Plan(r.Plan, 0, r.Name)
		plan.Filter.List = r.list
	}
	if r.preview != "" {
		plan.Audit = &client.Audit{Preview: r.preview, At: client.Timestamp(r.Audit.At)}
	}
	return plan
}

// finishRewind records how a request for a rewind ended.
func (a *actor) finishRewind(call *check.Call, err error) {
	if errors.Is(err, client.ErrNotFound) {
		a.finish(call, client.ErrUnavailable)
		call.Outcome, call.Err = check.NotFound, err
	} else {
		a.finish(call, err)
	}
}

// learn notes what a job's record says.
func (r *rewind) learn(job client.Rewind) {
	if r.id = job.ID; r.FindsTo {
		r.To = int64(job.To)
	}
}

// rewind starts a rewind and waits for it.
func (a *actor) rewind(r *rewind) *rewind {
	if a.startRewind(r) {
		a.awaitRewind(r)
	}
	return r
}

// rewindAll rewinds every key by some microseconds. A store that has been emptied has nothing to rewind,
// so it then writes a key for the next try.
func (a *actor) rewindAll(by int64) error {
	r := a.rewind(rewindOf(everything, a.witness.clock-by, ""))
	if r.Outcome == check.NotFound {
		a.put("", keySpace[0])
	}
	return r.Err
}

// startRewind reports whether the job is known to have been recorded.
func (a *actor) startRewind(r *rewind) bool {
	ctx, cancel := a.context()
	defer cancel()
	a.begin(&r.Call)
	a.rewinds, a.record.Rewinds = append(a.rewinds, r), append(a.record.Rewinds, &r.Rewind)
	job, err := a.client.StartRewind(ctx, a.planOf(r))
	if r.learn(job); err != nil {
		a.finishRewind(&r.Call, err)
	}
	a.show(&r.Call, []any{job, err})
	return err == nil
}

func (a *actor) awaitRewind(r *rewind) {
	ctx, cancel := a.context()
	defer cancel()
	job, err := a.client.WaitRewind(ctx, r.id, nil)
	if a.finishRewind(&r.Call, err); err == nil {
		r.learn(job)
		r.Told, r.Tag = int64(job.At), job.Tag()
		a.commits, a.committed = append(a.commits, r.Told), append(a.committed, r)
	}
	a.show(&r.Call, []any{job, err})
}

// cancelRewind cancels a started rewind, or learns that it is too late.
func (a *actor) cancelRewind(r *rewind) {
	ctx, cancel := a.context()
	defer cancel()
	job, err := a.client.CancelRewind(ctx, r.id)
	if err == nil && job.Phase != client.Failed {
		a.counts["rewind cancelled"]++
		a.finish(&r.Call, client.ErrRewindCancelled)
	}
	if a.show(&r.Call, []any{job, err}); errors.Is(err, client.ErrConflict) || job.Phase == client.Failed {
		a.awaitRewind(r)
	}
}

// planRead begins the read of what a rewind changes.
func (a *actor) planRead(of *rewind) *check.Read {
	r := &check.Read{Query: check.Plan, Of: &of.Rewind}
	r.Spans, r.Since = of.Target()
	a.beginRead(r)
	return r
}

// preview lists what a rewind would change. The rewind must name its To.
func (a *actor) preview(of *rewind) {
	ctx, cancel := a.context()
	defer cancel()
	r, asked := a.planRead(of), *of
	r.Of = &asked.Rewind
	var err error
	r.Report, r.At, err = a.asker().Previewed(ctx, a.planOf(of))
	r.AsOf = r.At
	a.finishRewind(&r.Call, err)
	a.show(&r.Call, *r)
}

// account lists what a committed rewind changed.
func (a *actor) account(of *rewind) {
	ctx, cancel := a.context()
	defer cancel()
	r := a.planRead(of)
	var err error
	r.AsOf, r.At = of.Told, of.Told
	r.Report, err = a.asker().Accounted(ctx, of.id, of.undoes == nil && !of.Given())
	a.finishRead(r, err)
}

// pin is a request for a pin, whose name is the call's.
type pin struct{ check.Pin }

func (a *actor) pin(spans []check.Span, at int64, ttl time.Duration) *pin {
	ctx, cancel := a.context()
	defer cancel()
	p := &pin{check.Pin{Spans: spans, At: at}}
	a.record.Pins = append(a.record.Pins, &p.Pin)
	a.begin(&p.Call)
	held, err := a.client.Pin(ctx, p.Name, spansOf(spans), client.Timestamp(at), ttl)
	if a.finish(&p.Call, err); err == nil {
		p.Expires, a.pins = int64(held.Expires), append(a.pins, p)
		a.counts["pin taken"]++
	}
	a.show(&p.Call, p.Pin)
	return p
}

func (a *actor) unpin(p *pin) {
	ctx, cancel := a.context()
	defer cancel()
	if p.Dropped == 0 {
		p.Dropped = a.moment()
	}
	err := a.client.Unpin(ctx, p.Name)
	a.logf(a.address, "unpin %s: %v", p.Name, err)
}
