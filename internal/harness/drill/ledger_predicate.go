package drill

import (
	"context"
	"fmt"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/harness/drill/ledger"
	"github.com/ebbkv/ebb/internal/harness/drill/report"
	"github.com/ebbkv/ebb/internal/harness/drill/team"
)

// narrow chooses the damage of a deploy that has no tag of its own, by what it wrote.
func (l *ledgerDrill) narrow(ctx context.Context, plan client.RewindPlan) (client.RewindPlan, error) {
	var unjudged client.Unjudged
	plan, err := timed(&l.report.ChooseS, func() (narrowed client.RewindPlan, err error) {
		narrowed, unjudged, err = l.Client.Narrow(ctx, plan, client.NarrowOptions{Where: l.service.Inflated()})
		return narrowed, err
	})
	if err != nil {
		return plan, fmt.Errorf("choosing the bad transactions: %w", err)
	}
	l.record.Check(unjudged.Count == 0, "%s", unjudged.Describe("write"))
	l.tell("Chose the transactions where %s, in %s.", l.service.Inflated(), report.Duration(l.report.ChooseS))
	return plan, nil
}

// auditPreview has every worker read its books as the leader's preview would leave them. It returns the plan that applies that preview.
func (l *ledgerDrill) auditPreview(ctx context.Context, preview *client.Preview) (plan client.RewindPlan, _ error) {
	id, err := team.Lead(ctx, l.team, func() (string, error) { return preview.Save(ctx) })
	if err != nil {
		return plan, err
	}
	l.enter(report.Verify)
	view, err := l.Client.View(ctx, id)
	if err != nil {
		return plan, err
	}
	if l.previewed, err = timed(&l.report.AuditS, func() (*ledger.Books, error) { return l.service.BooksAfter(ctx, view) }); err != nil {
		return plan, err
	}
	l.tell("Read the books as preview %s would leave them, in %s: %s out of balance.", id, report.Duration(l.report.AuditS), text.Count(l.previewed.Unbalanced, "account"))
	if !l.team.Leads() {
		return plan, nil
	}
	saved, err := l.Client.SavedPreview(ctx, id)
	if err != nil {
		return plan, err
	}
	return saved.Plan, nil
}
