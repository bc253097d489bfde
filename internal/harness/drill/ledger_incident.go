package drill

import (
	"context"
	"fmt"
	"strconv"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/harness/drill/ledger"
	"github.com/ebbkv/ebb/internal/harness/drill/report"
	"github.com/ebbkv/ebb/internal/harness/drill/team"
	"github.com/ebbkv/ebb/internal/harness/drill/traffic"
)

// ledgerRewind is a committed rewind: what the drill meant by it, and, on the leader, what the store says that it did.
type ledgerRewind struct {
	ledger.Rewind
	job client.Rewind
	// listed has the transactions that the store lists, by their fate.
	listed map[client.Fate]digest
}

// incident is the story on a ledger: a bad deploy, a freeze, a repair by tag, an undo, and the repair again.
// Support's steps are the leader's. All workers write the damage, and read the books.
func (l *ledgerDrill) incident(ctx context.Context) error {
	before, unpin, err := l.pin(ctx)
	if err != nil {
		return err
	}
	l.afterAudit = unpin
	if l.team.Leads() {
		defer func() { _ = l.Client.Unfreeze(context.WithoutCancel(ctx), l.freezeName()) }() // it expires anyway
	}
	if err := l.deploy(ctx); err != nil {
		return err
	}
	l.enter(report.Find)
	var plan, previewed client.RewindPlan
	var preview *client.Preview
	r := &l.report.Repair
	if l.team.Leads() {
		if plan, err = l.find(ctx, before); err != nil {
			return err
		}
		preview, err = timed(&r.PreviewS, func() (*client.Preview, error) { return l.Client.Preview(ctx, plan) })
		if err != nil {
			return fmt.Errorf("preview: %w", err)
		}
		defer preview.Close()
		previewed = preview.Plan
		l.tell("The preview took %s: %s.", report.Duration(r.PreviewS), describeAccount(preview.Account))
	}
	if l.Untagged {
		if previewed, err = l.auditPreview(ctx, preview); err != nil {
			return fmt.Errorf("auditing the preview: %w", err)
		}
	}
	// The preview's limit is twice what it found, but good payments go on building on the damage for as long as
	// the rewind takes. The audit checks each discarded transaction against the journal instead.
	previewed.MaxDiscards = nil
	repair, err := l.rewind(ctx, report.Rewind, &r.RewindS, "Repaired it", previewed)
	r.Filtered, r.DamagedRanges, r.DamagedSpans, r.RepairS = true, repair.Ranges, 1, r.PreviewS+r.RewindS
	if err == nil {
		err = l.readInvoices(ctx, l.books[len(l.books)-1])
	}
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
	plan = client.RewindPlan{
		Spans: []client.Span{l.everything()}, Filter: client.Filter{Tags: []string{ledger.BadTag}},
		Dependents: l.Dependents, Reason: "drill: repair the bad deploy",
	}
	if l.cluster == nil { // it does not change the settings of another's cluster, so it answers for itself
		plan.Leave, plan.NotCounters = []client.Span{client.Prefix(l.service.Counters())}, plan.Spans
	}
	if l.Untagged {
		plan.To, plan.Filter = from, client.Filter{}
		return l.narrow(ctx, plan)
	}
	l.activity, err = l.activityOf(ctx, ledger.BadTag, plan.Spans, from)
	plan.To = l.activity.FirstWrite - 1
	return plan, err
}

// rewind has the leader run a plan. All read the books at its timestamp and just below, before replicas can have settled much.
func (l *ledgerDrill) rewind(ctx context.Context, phase string, seconds *float64, verb string, plan client.RewindPlan) (job client.Rewind, _ error) {
	if err := l.team.Meet(ctx); err != nil {
		return job, err
	}
	l.enter(phase)
	at, err := team.Lead(ctx, l.team, func() (_ client.Timestamp, err error) {
		job, err = l.timeRewind(ctx, l.Kill, seconds, plan, func(job client.Rewind) {
			l.tell("%s in %s: %s.", verb, report.Duration(*seconds), describeAccount(job.Account))
		})
		return job.At, err
	})
	if err != nil {
		return job, fmt.Errorf("%s: %w", phase, err)
	}
	l.enter(report.Verify)
	for _, at := range []client.Timestamp{at, at - 1} {
		if err := l.readBooks(ctx, at); err != nil {
			return job, err
		}
	}
	done := ledgerRewind{Rewind: ledger.Rewind{At: int64(at), Undo: phase == report.Undo, Dependents: l.Dependents == client.UndoDependents}, job: job}
	done.Preview, l.previewed = l.previewed, nil
	if l.team.Leads() {
		done.listed, err = l.listed(ctx, job.ID)
	}
	l.rewinds = append(l.rewinds, done)
	return job, err
}

func (l *ledgerDrill) listed(ctx context.Context, rewind uint64) (map[client.Fate]digest, error) {
	byFate, last := map[client.Fate]digest{}, map[client.Fate]client.Timestamp{}
	for t, err := range l.Client.RewindTransactions(ctx, rewind, client.TransactionOptions{}) {
		if err != nil {
			return nil, fmt.Errorf("listing the transactions of rewind %d: %w", rewind, err)
		}
		if t.At < last[t.Fate] {
			l.record.Check(false, "rewind %d lists the transaction at %v after that at %v", rewind, t.At, last[t.Fate])
		}
		byFate[t.Fate], last[t.Fate] = byFate[t.Fate].plus(digestOf(int64(t.At))), t.At
	}
	return byFate, nil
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

// readInvoices has the leader sum all invoices on the nodes, and then read them all, as of a time at which each worker has read its books.
func (l *ledgerDrill) readInvoices(ctx context.Context, books *ledger.Books) error {
	all, err := team.Exchange(ctx, l.team, books)
	if err != nil {
		return err
	}
	var count, billed int64
	for _, b := range all {
		count, billed = count+b.Invoices, billed+b.Billed
	}
	l.enter(report.Read)
	defer l.enter(report.Verify)
	_, err = team.Lead(ctx, l.team, func() (bool, error) {
		out, at, spans := l.report.Ledger, client.Timestamp(books.At), []client.Span{client.Prefix(l.service.InvoiceTable())}
		totals, err := timed(&out.SumS, func() (client.Totals, error) {
			return l.Client.Aggregate(ctx, spans, at, client.Aggregate{Sum: "value.total"})
		})
		if err != nil {
			return false, fmt.Errorf("summing the invoices: %w", err)
		}
		sum := totals.Groups[0]
		l.record.Check(int64(sum.Count) == count && string(sum.Sum) == strconv.FormatInt(billed, 10),
			"the nodes sum %d invoices to %s, and the books %d to %d", sum.Count, sum.Sum, count, billed)
		_, err = timed(&out.ReadS, func() (int64, error) {
			return Store{Client: l.Client}.scan(ctx, spans, client.ScanOptions{At: at}, func(traffic.Row) { out.Summed++ })
		})
		if err != nil {
			return false, fmt.Errorf("reading the invoices: %w", err)
		}
		l.record.Check(out.Summed == count, "one scan has %d invoices, and the books %d", out.Summed, count)
		l.tell("Summed %s as they were in %s, and read them in %s.", text.Count(count, "invoice"), report.Duration(out.SumS), report.Duration(out.ReadS))
		return true, nil
	})
	return err
}
