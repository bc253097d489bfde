package check

import (
	"fmt"
	"math"
	"slices"

	"github.com/ebbkv/ebb/internal/harness/eager"
	"github.com/ebbkv/ebb/test/blackbox/record"
)

// planOf returns the model's form of a Rewind or a Plan.
func (t *trial) planOf(op *record.Op) eager.Plan {
	p := eager.Plan{To: int64(op.Since), Filter: op.Filter, Leave: op.Leave, Dependents: op.Dependents, MaxDiscards: op.MaxDiscards, Undoes: t.jobs[op.Undoes]}
	for _, s := range op.Spans {
		p.Spans = append(p.Spans, s.Named())
	}
	return p
}

func (t *trial) preview(op *record.Op) *eager.Job {
	job, _ := t.model.Preview(t.planOf(op)) // the job has the refusal
	return job
}

// verify compares a report with a job. An undo that cuts may have had to do without the history of a later rewind.
func (t *trial) verify(job *eager.Job, op *record.Op, r eager.Report, same func(got, want eager.Version) bool) error {
	r.Gone = int64(t.horizon(op))
	err := job.Verify(r, same)
	if err == nil || job.Undoes == nil {
		return err
	}
	return job.VerifyUnchecked(r, int64(t.horizon(op)), same)
}

// applyRewind enters a rewind in the model, checks the account in its record, and returns the keys that it wrote.
func (t *trial) applyRewind(c *commit) (keys []record.Key) {
	job := t.preview(c.op)
	report := eager.Report{}
	if i := slices.IndexFunc(t.round.Jobs, func(j record.Job) bool { return j.ID == c.job }); i >= 0 {
		report.Counts = t.round.Jobs[i].Counts
	}
	if err := t.verify(job, c.op, report, nil); err != nil {
		t.violate(WrongAccount, c.op, firstKey(c.op), "it committed at %d: %v", c.at, err)
	}
	t.model.Apply(job, int64(c.at), record.RewindTag(c.job), "")
	t.jobs[c.job] = job
	for _, change := range job.Changes {
		keys = append(keys, record.KeyNamed(change.Key))
	}
	t.Tally["keys rewound"] += len(keys)
	if c.op.Filter.Given() || c.op.Undoes != 0 {
		t.Tally["rewinds' transactions undone"] += len(job.Undone)
		t.Tally["rewinds' transactions kept"] += len(job.Kept)
		t.Tally["rewinds' transactions discarded"] += len(job.Discarded)
		t.Tally["rewinds' transactions cut"] += len(job.Cut)
	}
	return keys
}

// checkReport compares a preview with the model as it is, or a listing with the job that committed.
func (t *trial) checkReport(op *record.Op) {
	t.Tally["previews and accounts"]++
	job := t.jobs[op.Job]
	if op.Job == 0 {
		job = t.preview(op)
	}
	if op.Report.View != nil {
		t.Tally["views of previews"]++
	}
	if err := t.verify(job, op, op.Report, func(got, want eager.Version) bool { return got == want || !want.Exists && got == eager.Version{} }); err != nil {
		t.violate(WrongAccount, op, firstKey(op), "as of %d: %s", op.At, fmt.Sprintf("%.2000v", err))
	}
}

// refusal is a rewind or a preview that was refused, or found nothing, in some state that it does not name.
type refusal struct {
	op    *record.Op
	right func(*eager.Job) bool
	// from and to bound the timestamp of that state. stale is set if the spans have changed since the last look.
	from, to record.Timestamp
	stale    bool
}

// refusals lists the refusals that the replay must find a reason for.
func (t *trial) refusals() (all []*refusal) {
	records := map[string]record.Job{}
	for _, job := range t.round.Jobs {
		records[job.Reason] = job
	}
	for _, op := range t.round.Ops {
		d := &refusal{op: op, from: op.Since + 1, to: math.MaxInt64 - 1, stale: true}
		switch ended := records[record.Mark(op.ID, true)]; {
		case op.Outcome == record.NotFound:
			d.right = (*eager.Job).Idle
		case op.Kind == record.Rewind && ended.Failed:
			// A client that did not wait for the end cannot tell a refusal from a job that found nothing.
			d.right = func(job *eager.Job) bool {
				gone := int64(t.horizon(op))
				return job.Refused() || job.Idle() && (op.Cancel || op.Outcome == record.Unknown) || job.LacksHistory(gone)
			}
		default:
			continue
		}
		for _, c := range t.commits { // which are in timestamp order
			switch {
			case !c.surelyWrites(op):
			case c.op.Outcome == record.OK && c.op.Return < op.Call:
				d.from = max(d.from, c.at)
			case op.Outcome != record.Unknown && c.op.Call > op.Return:
				d.to = min(d.to, c.at-1)
			}
		}
		all = append(all, d)
	}
	return all
}

// surelyWrites reports whether a transaction names a key that a rewind reaches.
func (c *commit) surelyWrites(rewind *record.Op) bool {
	return slices.ContainsFunc(c.op.Branch(c.succeeded), func(w record.Write) bool {
		return w.Action != record.DeleteSpan && !(eager.Plan{Leave: rewind.Leave}).Leaves(w.Span.From.Name()) &&
			slices.ContainsFunc(rewind.Spans, func(s record.Span) bool { return s.Has(w.Span.From) })
	})
}

// explainRefusals drops the refusals that the model explains as it is until the next commit, and those that it never can.
func (t *trial) explainRefusals(refusals []*refusal, next *commit) []*refusal {
	return slices.DeleteFunc(refusals, func(d *refusal) bool {
		if next.at <= d.from {
			return false
		}
		if d.stale && d.right(t.preview(d.op)) {
			t.Tally["rewinds refused, or that found nothing"]++
			return true
		}
		if next.at > d.to {
			t.violate(Groundless, d.op, firstKey(d.op), "the model agrees at no time from %d to %d: %s", d.from, d.to, d.op.Error)
			return true
		}
		d.stale = next.op.Kind != record.Txn || slices.ContainsFunc(d.op.Spans, func(s record.Span) bool {
			group := record.GroupSpan(firstKey(next.op).Group())
			return s.From < group.To && group.From < s.To
		})
		return false
	})
}
