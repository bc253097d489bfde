package sim

import (
	"errors"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

// rewind is a request for a rewind. The job's reason is the call's name, which finds it again in the list of jobs.
type rewind struct {
	check.Rewind
	id     uint64 // 0 until known
	undoes *rewind
}

func undoOf(r *rewind) *rewind { return &rewind{Rewind: check.Rewind{Undoes: &r.Rewind}, undoes: r} }

func rewindOf(spans []check.Span, to int64, onlyTag string) *rewind {
	return &rewind{Rewind: check.Rewind{Spans: spans, To: to, OnlyTag: onlyTag}}
}

func (r *rewind) plan() client.RewindPlan {
	if r.undoes != nil {
		return client.RewindPlan{Undo: r.undoes.id, Reason: r.Name}
	}
	return client.RewindPlan{Spans: spansOf(r.Spans), To: client.Timestamp(r.To), OnlyTag: r.OnlyTag, Reason: r.Name}
}

// rewind starts a rewind and waits for it.
func (a *actor) rewind(r *rewind) *rewind {
	if a.startRewind(r) {
		a.awaitRewind(r)
	}
	return r
}

// startRewind reports whether the job is known to have been recorded.
func (a *actor) startRewind(r *rewind) bool {
	ctx, cancel := a.context()
	defer cancel()
	a.begin(&r.Call)
	a.rewinds, a.record.Rewinds = append(a.rewinds, r), append(a.record.Rewinds, &r.Rewind)
	job, err := a.client.StartRewind(ctx, r.plan())
	if r.id = job.ID; err != nil {
		a.finish(&r.Call, err)
	}
	a.show(&r.Call, []any{job, err})
	return err == nil
}

func (a *actor) awaitRewind(r *rewind) {
	ctx, cancel := a.context()
	defer cancel()
	job, err := a.client.WaitRewind(ctx, r.id, nil)
	if a.finish(&r.Call, err); err == nil {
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
	if err == nil {
		a.counts["rewind cancelled"]++
		a.finish(&r.Call, client.ErrRewindCancelled)
	}
	if a.show(&r.Call, []any{job, err}); errors.Is(err, client.ErrConflict) {
		a.awaitRewind(r)
	}
}

// planRead begins the read of what a rewind changes.
func (a *actor) planRead(of *rewind) *check.Read {
	r := &check.Read{Query: check.Plan}
	r.Spans, r.Since, r.OnlyTag = of.Target()
	a.beginRead(r)
	return r
}

// preview lists what a rewind would change.
func (a *actor) preview(of *rewind) {
	ctx, cancel := a.context()
	defer cancel()
	r := a.planRead(of)
	preview, err := a.client.Preview(ctx, of.plan())
	if err == nil {
		defer preview.Close()
		err = collectChanges(r, preview.Changes(ctx, client.ChangeOptions{}))
	}
	r.AsOf = r.At
	a.finishRead(r, err)
}

// account lists what a committed rewind changed.
func (a *actor) account(of *rewind) {
	ctx, cancel := a.context()
	defer cancel()
	r := a.planRead(of)
	r.AsOf = of.Told - 1
	a.finishRead(r, collectChanges(r, a.client.RewindChanges(ctx, of.id, client.ChangeOptions{})))
}

// pin is a request for a pin, whose name is the call's.
type pin struct{ check.Pin }

func (a *actor) pin(spans []check.Span, at int64, ttl time.Duration) *pin {
	ctx, cancel := a.context()
	defer cancel()
	p := &pin{check.Pin{Spans: spans, At: at}}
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
