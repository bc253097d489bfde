package view

import (
	"context"
	"slices"
	"time"

	"github.com/ebbkv/ebb/client"
)

// SameWrites returns a plan with the times of a committed rewind, so that it chooses no write which that rewind did not.
// Whatever is offered after a rewind must go through it: the mended service may be writing good data under the same tag by now.
func SameWrites(r client.Rewind, plan client.RewindPlan) client.RewindPlan {
	if plan.Undo != 0 {
		return plan
	}
	if plan.To = r.To; !plan.Filter.Empty() && (plan.Filter.Until == 0 || plan.Filter.Until > r.At) {
		plan.Filter.Until = r.At
	}
	return plan
}

// FollowUps returns the plans that would repair what a committed rewind has left. plan is that rewind's, with all its spans.
func FollowUps(ctx context.Context, db *client.Client, r client.Rewind, plan client.RewindPlan) []Alternative {
	offers := Outcome{Plan: SameWrites(r, plan), Account: r.Account, Done: true}.Alternatives(nil)
	if len(offers) == 0 || !SeenWhole(r) || overtaken(ctx, db, r, plan.Spans) {
		return nil
	}
	limit := adviceTime
	if r.Account.Kept > mostWeighed {
		limit = 0
	}
	offers, whole := weigh(ctx, db, offers, limit)
	if !whole && len(offers) == 0 {
		same := SameWrites(r, plan)
		same.MaxDiscards = nil
		return []Alternative{{"See how those that stay could be repaired, and what each way would lose", same}}
	}
	return offers
}

// overtaken reports whether later rewinds are known to have undone one, or to have taken back all that it left.
func overtaken(ctx context.Context, db *client.Client, r client.Rewind, spans []client.Span) bool {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	later, _ := laterRewinds(ctx, db, r)
	if undos := undosAmong(later, r); len(undos) > 0 && !undos[len(undos)-1].Redoes {
		return true
	}
	if !slices.ContainsFunc(later, func(other client.Rewind) bool { return other.SpanCount > len(other.Spans) || Meet(other.Spans, spans) }) {
		return false
	}
	left, err := db.PlanChanges(ctx, Settling(r, spans), 0, client.ChangeOptions{Limit: 1}).Collect()
	return err == nil && len(left) == 0
}
