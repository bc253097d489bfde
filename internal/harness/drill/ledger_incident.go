package drill

import (
	"context"
	"fmt"
	"slices"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/harness/drill/ledger"
	"github.com/ebbkv/ebb/internal/harness/drill/report"
	"github.com/ebbkv/ebb/internal/harness/drill/traffic"
)

// ledgerRewind is a committed rewind: what the drill meant by it, and what the store says that it did.
type ledgerRewind struct {
	ledger.Rewind
	job client.Rewind
	// listed has the commit timestamps of the transactions that the store lists, by their fate.
	listed map[client.Fate][]int64
}

// incident is the story on a ledger: a bad deploy, a freeze, a repair by tag, an undo, and the repair again.
func (l *ledgerDrill) incident(ctx context.Context) error {
	before, unpin, err := l.pin(ctx)
	if err != nil {
		return err
	}
	l.afterAudit = unpin
	defer func() { _ = l.Client.Unfreeze(context.WithoutCancel(ctx), l.freezeName()) }() // it expires anyway
	if err := l.deploy(ctx); err != nil {
		return err
	}
	plan, err := l.find(ctx, before)
	if err != nil {
		return err
	}
	r := &l.report.Repair
	preview, err := timed(&r.PreviewS, func() (*client.Preview, error) { return l.Client.Preview(ctx, plan) })
	if err != nil {
		return fmt.Errorf("preview: %w", err)
	}
	defer preview.Close()
	l.tell("The preview took %s: %s.", report.Duration(r.PreviewS), describeAccount(preview.Account))
	repair, err := l.rewind(ctx, report.Rewind, &r.RewindS, "Repaired it", preview.Plan)
	r.Filtered, r.DamagedRanges, r.DamagedSpans, r.RepairS = true, repair.Ranges, 1, r.PreviewS+r.RewindS
	if err != nil || l.RepairOnly {
		return err
	}
	if _, err = l.rewind(ctx, report.Undo, &r.UndoS, "Undid it", client.RewindPlan{Undo: repair.ID, Reason: "drill: undo the repair"}); err == nil {
		_, err = l.rewind(ctx, report.RewindAgain, &r.RewindAgainS, "Repaired it again, with no preview,", plan)
	}
	return err
}

// find returns the plan that support would make from the activity.
func (l *ledgerDrill) find(ctx context.Context, from client.Timestamp) (plan client.RewindPlan, err error) {
	l.enter(report.Find)
	plan = client.RewindPlan{
		Spans: []client.Span{l.everything()}, Filter: client.Filter{Tags: []string{ledger.BadTag}},
		Leave: []client.Span{client.Prefix(l.service.Counters())}, Dependents: l.Dependents, Reason: "drill: repair the bad deploy",
	}
	plan.NotCounters = plan.Spans // in a short drill, no balance may have fallen yet
	l.activity, err = l.activityOf(ctx, ledger.BadTag, plan.Spans, from)
	plan.To = l.activity.FirstWrite - 1
	return plan, err
}

// rewind runs a plan, and reads the books just below its timestamp and at it, before replicas can have settled much.
func (l *ledgerDrill) rewind(ctx context.Context, phase string, seconds *float64, verb string, plan client.RewindPlan) (client.Rewind, error) {
	l.enter(phase)
	job, err := l.timeRewind(ctx, l.Kill, seconds, plan, func(job client.Rewind) {
		l.tell("%s in %s: %s.", verb, report.Duration(*seconds), describeAccount(job.Account))
	})
	if err != nil {
		return job, fmt.Errorf("%s: %w", phase, err)
	}
	l.enter(report.Verify)
	for _, at := range []client.Timestamp{job.At, job.At - 1} {
		if err := l.readBooks(ctx, at); err != nil {
			return job, err
		}
	}
	done := ledgerRewind{
		Rewind: ledger.Rewind{At: int64(job.At), Undo: plan.Undo != 0, Dependents: plan.Dependents == client.UndoDependents},
		job:    job, listed: map[client.Fate][]int64{},
	}
	for t, err := range l.Client.RewindTransactions(ctx, job.ID, client.TransactionOptions{}) {
		if err != nil {
			return job, fmt.Errorf("listing the transactions of rewind %d: %w", job.ID, err)
		}
		done.listed[t.Fate] = append(done.listed[t.Fate], int64(t.At))
	}
	l.rewinds = append(l.rewinds, done)
	return job, nil
}

func describeAccount(a client.Account) string {
	return fmt.Sprintf("%s undone, %s kept, %s discarded, %s cut",
		text.Count(a.Undone, "transaction"), text.Number(a.Kept), text.Number(a.Discarded), text.Number(a.Cut))
}

func (l *ledgerDrill) readBooks(ctx context.Context, at client.Timestamp) error {
	return traffic.WhileBusy(ctx, func(context.Context) error {
		books, err := l.service.Books(ctx, at)
		if err == nil {
			l.books = append(l.books, books)
		}
		return classify(err)
	})
}

// audit judges everything against the service's journal, once traffic has stopped.
func (l *ledgerDrill) audit(ctx context.Context) error {
	l.tell("Auditing the books against the service's journal.")
	now, err := l.Client.Now(ctx)
	if err == nil {
		err = l.readBooks(ctx, now)
	}
	if err == nil {
		err = l.service.Resolve(ctx, l.Client)
	}
	if err != nil {
		return err
	}
	var rewinds []ledger.Rewind
	for _, r := range l.rewinds {
		rewinds = append(rewinds, r.Rewind)
	}
	v, out := l.service.Replay(rewinds, l.books), l.report.Ledger
	l.report.Corrupt, out.Reissued = v.Bad, v.Reissued
	for _, b := range l.books {
		out.Unbalanced += b.Unbalanced
	}
	if len(l.rewinds) == 0 {
		return nil
	}
	l.record.Check(v.LastBad <= int64(l.frozenAt), "a bad invoice committed at %d, after the freeze at %v", v.LastBad, l.frozenAt)
	l.record.Check(int64(l.activity.FirstWrite) == v.FirstBad && int64(l.activity.LastWrite) == v.LastBad,
		"the activity shows bad writes from %v to %v, want %d to %d", l.activity.FirstWrite, l.activity.LastWrite, v.FirstBad, v.LastBad)
	for i, r := range l.rewinds {
		want, got := v.Effects[i], r.job.Account
		l.record.Check(got.Undone == uint64(want.Undone) && got.Kept == uint64(len(want.Kept)) && got.Discarded == uint64(len(want.Discarded)) && got.Cut == 0,
			"rewind %d reports %s; the journal gives %d undone, %d kept and %d discarded", r.job.ID, describeAccount(got), want.Undone, len(want.Kept), len(want.Discarded))
		for fate, times := range map[client.Fate][]int64{client.Kept: want.Kept, client.Discarded: want.Discarded, client.Cut: nil} {
			l.record.Check(slices.Equal(r.listed[fate], times), "rewind %d lists %d transactions as %v, not the journal's %d", r.job.ID, len(r.listed[fate]), fate, len(times))
		}
		out.Cut += got.Cut
	}
	first := v.Effects[0]
	out.Undone, out.Kept, out.Discarded = first.Undone, len(first.Kept), len(first.Discarded)
	return nil
}
