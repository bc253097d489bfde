package view

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/text"
)

const (
	// adviceTime bounds what is looked up only for the sake of advice.
	adviceTime = 3 * time.Second
	// weighTime bounds the preview that counts what the offer to discard would lose. It is as long as a rewind's own.
	weighTime = time.Minute
	// Once a rewind has committed, that preview is made only if it kept at most so many transactions, so that it does not delay the report.
	mostWeighed = 10_000
)

// discardOffer begins the one offer that loses good writes. It is never made without saying which.
const discardOffer = "Take back those that stay too"

// WeighedAlternatives returns a preview's Alternatives. The one that discards good transactions says how many and whose, or is left out.
func WeighedAlternatives(ctx context.Context, db *client.Client, kept *client.Preview) []Alternative {
	all, _ := weigh(ctx, db, Outcome{Plan: kept.Plan, Account: kept.Account}.Alternatives(kept), weighTime)
	return all
}

// weigh completes the offer to discard, if there is one. It reports false if it has had to drop it.
func weigh(ctx context.Context, db *client.Client, all []Alternative, limit time.Duration) (_ []Alternative, whole bool) {
	i := slices.IndexFunc(all, func(alt Alternative) bool { return alt.Why == discardOffer })
	if i < 0 {
		return all, true
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	p, err := previewWhole(ctx, db, &all[i].Plan)
	if err != nil {
		return slices.Delete(all, i, i+1), false
	}
	if p.Account.Discarded == 0 {
		all[i].Why += ", which discards no good transaction"
	} else {
		writers := goodWriters(p)
		all[i].Why += ", which DISCARDS " + text.Count(p.Account.Discarded, "good transaction") + ", by " + cmp.Or(writers, "writers with the chosen tags")
	}
	return all, true
}

// previewWhole returns a plan's closed preview. The transactions that it discards may have written other keys, and it then widens the plan to those.
func previewWhole(ctx context.Context, db *client.Client, plan *client.RewindPlan) (*client.Preview, error) {
	for {
		estimated := *plan
		estimated.MayEstimate = true // the discarded writes are counted exactly all the same
		p, err := db.Preview(ctx, estimated)
		if err != nil {
			return nil, err
		}
		p.Close()
		switch outside := outsideSpans(p.Account); {
		case p.Refusal == nil || len(outside) == 0:
			return p, nil
		case Covers(plan.Spans, outside):
			return nil, p.Refusal
		default:
			plan.Spans = slices.Concat(plan.Spans, outside)
		}
	}
}

// goodWriters names the tags that a preview does not choose, and whose writes it discards.
func goodWriters(p *client.Preview) string {
	byTag := client.Filter{Tags: p.Filter.Tags, TagPrefixes: p.Filter.TagPrefixes, Untagged: p.Filter.Untagged}
	good := slices.DeleteFunc(slices.Clone(p.Tags), func(t client.TagCounts) bool {
		return t.Discarded == 0 || !byTag.Empty() && byTag.Matches(t.Tag, "", 0)
	})
	slices.SortStableFunc(good, func(a, b client.TagCounts) int { return cmp.Compare(b.Discarded, a.Discarded) })
	var names []string
	for _, t := range good[:min(len(good), shownNames)] {
		names = append(names, fmt.Sprintf("%s (%s)", Tag(t.Tag), text.Count(t.Discarded, "write")))
	}
	return some(names, len(good))
}

// FixesInstead returns the fixes that may lose less than a rewind or an undo, the likeliest first. The outcome's plan must have its To.
// p is its preview, or nil once it has committed. They are not previewed, which would take longer than the rewind.
func FixesInstead(ctx context.Context, db *client.Client, o Outcome, p *client.Preview) (all []FixAlternative) {
	switch refused := p != nil && p.Refusal != nil; {
	case o.Plan.Undo == 0 && o.Plan.Filter.Empty(), refused && (o.Plan.Undo != 0 || o.Account.Outside == 0):
		return nil
	case refused && p.Total.Deleted > 0: // it would also with the wider spans that it needs
		return []FixAlternative{keepCreated(o.Plan, p.Total.Deleted)}
	case refused:
		return nil
	}
	revert, reverts := revertInstead(ctx, db, o)
	if p != nil && o.Plan.Undo == 0 && p.Total.Deleted > 0 {
		all = append(all, keepCreated(o.Plan, p.Total.Deleted))
		if reverts && p.Total.Changed > 0 { // otherwise a revert would only delete them too
			all = append(all, revert)
		}
	} else if reverts {
		if all = append(all, revert); o.Plan.Undo == 0 {
			all = append(all, FixAlternative{"If the values were wrong from the start, compute the right ones", setOf(o.Plan)})
		}
	}
	return all
}

// keepCreated is the offer to correct the keys that taking back some writes would delete.
func keepCreated(r client.RewindPlan, deleted uint64) FixAlternative {
	const why = "It DELETES %s that those transactions created. If they must stay, as numbered invoices must, correct their values instead"
	return FixAlternative{fmt.Sprintf(why, text.Count(deleted, "key")), setOf(r)}
}

// setOf leaves the fields to a person, and in place of all keys the prefix too, since one expression fits only one kind of row.
func setOf(r client.RewindPlan) client.FixPlan {
	plan := FixOf(r)
	if plan.Set = new(client.Set); slices.ContainsFunc(plan.Spans, client.Span.IsAll) {
		plan.Spans = nil
	}
	return plan
}

// Spread follows the offer or the preview of a fix that computes fields.
const Spread = "That changes only those rows. If other keys were worked out from them, such as postings or balances, correct all together with a draft instead."

// FixOf returns a plan that chooses the same writes as a rewind, and has yet to say how to fix them.
func FixOf(r client.RewindPlan) client.FixPlan {
	return client.FixPlan{Spans: r.Spans, To: r.To, Filter: r.Filter, Leave: r.Leave, IgnoreAlwaysLeave: r.IgnoreAlwaysLeave, NoCounters: len(r.NotCounters) > 0}
}

// revertInstead returns the revert to try on what a rewind or an undo keeps, if there is one.
func revertInstead(ctx context.Context, db *client.Client, o Outcome) (_ FixAlternative, ok bool) {
	if o.Account.Kept == 0 {
		return FixAlternative{}, false
	}
	ctx, cancel := context.WithTimeout(ctx, adviceTime)
	defer cancel()
	r, plan := o.Plan, FixOf(o.Plan)
	if plan.Revert = new(client.Revert); r.Undo != 0 {
		undone, undos, err := origin(ctx, db, r)
		if err != nil || undone.Fix == nil || undos%2 == 0 {
			return FixAlternative{}, false
		}
		plan.Spans, plan.To, plan.Filter = undone.Spans, undone.At-1, client.Filter{Tags: []string{pb.FixTag(undone.ID)}}
		if undone.SpanCount > shownSpans { // the tag is on nothing else, so wider spans choose no more
			plan.Spans = Repairable(ctx, db)
		}
		if plan.NoCounters = undone.Fix.Plan.NoCounters; plan.NoCounters {
			plan.Leave = undone.Fix.Plan.Leave
		}
		if reverted := undone.Fix.Plan.Revert; reverted != nil {
			plan.Revert.Additive = reverted.Additive
		}
		if undone.Fix.Account.Adds > 0 && !slices.Contains(plan.Revert.Additive, "value") { // later writers may have put those sums
			plan.Revert.Additive = append(plan.Revert.Additive, "value")
		}
	}
	return FixAlternative{"If they overwrote fields of JSON values, revert only those fields", plan}, true
}
