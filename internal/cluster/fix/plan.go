package fix

import (
	"context"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Plan is what a fix would do as of a timestamp. It is never modified.
type Plan struct {
	Account *pb.FixAccount
	// Exceptions are the transactions that stay for other keys' sake. With those, each key's fate follows from its own history.
	Exceptions keys.TransactionSet

	env    *Env
	spec   Spec
	at     int64
	source *source
	// whys has, for each of a draft's transactions, why it stays.
	whys []*pb.FixConflict
}

// Preview works out a fix as of a timestamp.
func (e *Env) Preview(ctx context.Context, s Spec, at int64, t *Tally) (_ *Plan, err error) {
	plan := &Plan{env: e, spec: s, at: at, source: e.newSource(s)}
	p := &pass{Env: e, Spec: s, at: s.readAt(at), tally: t, source: plan.source}
	if s.Fix.GetDraft() != nil {
		return plan, plan.previewDraft(ctx, p)
	}
	l := &ledger{Env: e}
	defer l.close()
	if _, err = l.begin(ctx, p); pb.Is(err, pb.Code_ERASED) {
		err = pb.Errorf(pb.Code_UNAVAILABLE, "%v", err)
	} else if plan.source != nil && pb.Is(err, pb.Code_NOT_FOUND) { // as the backups said it
		err = pb.Errorf(pb.Code_CONFLICT, "%s", pb.AsError(err).Message)
	}
	plan.Account, plan.Exceptions = l.account(), sorted(l.exceptions)
	if err == nil && s.Fix.Job == 0 {
		err = plan.Account.CheckLaterWriters()
	}
	return plan, err
}

// Unsolved returns a plan without an account. It is enough to list the changes of a fix that is ByKey.
func (e *Env) Unsolved(s Spec, at int64) *Plan { return &Plan{env: e, spec: s, at: at} }

// Changes lists the first keys of a page that the fix changes or leaves in conflict. stored names its exceptions.
func (p *Plan) Changes(ctx context.Context, stored *pb.TransactionList, listing *pb.Page) (*pb.PageResult, error) {
	spans := keys.Common(listing.Spans, p.spec.named())
	if p.spec.Fix.GetDraft() != nil {
		return p.draftChanges(ctx, spans, listing)
	} else if len(spans) == 0 {
		return &pb.PageResult{At: p.at}, nil
	} else if p.source != nil {
		return p.restoredChanges(ctx, spans, listing)
	}
	q := p.spec.query()
	q.Listing, q.ConflictsOnly = true, listing.GetPlan().GetConflictsOnly()
	if stored.GetCount() > 0 {
		q.Exceptions = stored
	}
	return p.env.page(ctx, &pb.Page{Spans: spans, At: p.at, Limit: listing.Limit, Query: &pb.Page_Fix{Fix: q}})
}
