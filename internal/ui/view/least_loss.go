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

// adviceTime bounds a preview that is made only to advise. Past it, the advice is given without its figures.
const adviceTime = 3 * time.Second

// discardOffer begins the one offer that loses good writes.
const discardOffer = "Take back those that stay too, which DISCARDS "

// discardsIn words that offer from the account of the rewind that keeps those writes.
func discardsIn(a client.Account) string {
	where := ""
	if len(a.Holding) > 0 {
		where = " in " + Prefixes(a.Holding)
	}
	return discardOffer + "every good transaction that has since put or deleted their keys" + where + ", and all that built on those"
}

// NameDiscards has each alternative that discards good transactions say how many, and whose.
func NameDiscards(ctx context.Context, db *client.Client, kept client.RewindPlan, all []Alternative) []Alternative {
	ctx, cancel := context.WithTimeout(ctx, adviceTime)
	defer cancel()
	for i, alt := range all {
		if alt.Plan.Dependents != client.UndoDependents || kept.Dependents == client.UndoDependents {
			continue
		}
		p, err := db.Preview(ctx, alt.Plan)
		if err != nil {
			continue
		}
		p.Close()
		if n := p.Account.Discarded; n > 0 {
			all[i].Why = discardOffer + text.Count(n, "good transaction") + goodWriters(p)
		}
	}
	return all
}

// goodWriters names the tags whose writes a preview discards, other than those that it chooses.
func goodWriters(p *client.Preview) string {
	byTag := client.Filter{Tags: p.Filter.Tags, TagPrefixes: p.Filter.TagPrefixes, Untagged: p.Filter.Untagged}
	good := slices.DeleteFunc(slices.Clone(p.Tags), func(t client.TagCounts) bool {
		return t.Discarded == 0 || !byTag.Empty() && byTag.Matches(t.Tag, "", 0)
	})
	if len(good) == 0 {
		return ", which have the same tags as the chosen ones"
	}
	slices.SortStableFunc(good, func(a, b client.TagCounts) int { return cmp.Compare(b.Discarded, a.Discarded) })
	var names []string
	for _, t := range good[:min(len(good), shownNames)] {
		names = append(names, fmt.Sprintf("%s by %s", text.Count(t.Discarded, "write"), Tag(t.Tag)))
	}
	return ", with " + some(names, len(good))
}

// RevertInstead returns a fix that would take out some of what a rewind or an undo keeps, and lose no later write.
// It returns nil if it finds that there is none. The outcome's plan must have its To.
func RevertInstead(ctx context.Context, db *client.Client, o Outcome) *FixAlternative {
	if o.Account.Kept == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, adviceTime)
	defer cancel()
	r := o.Plan
	plan := client.FixPlan{Spans: r.Spans, To: r.To, Filter: r.Filter, Leave: r.Leave, IgnoreAlwaysLeave: r.IgnoreAlwaysLeave, NoCounters: len(r.NotCounters) > 0, Revert: &client.Revert{}}
	if r.Undo != 0 {
		undone, err := db.GetRewind(ctx, r.Undo)
		if err != nil || undone.Fix == nil {
			return nil
		}
		plan.Spans, plan.To, plan.Filter = undone.Spans, undone.Fix.Plan.At, client.Filter{Tags: []string{pb.FixTag(undone.ID)}}
		if reverted := undone.Fix.Plan.Revert; reverted != nil {
			plan.Revert.Additive = reverted.Additive
		}
		if undone.Fix.Account.Adds > 0 && !slices.Contains(plan.Revert.Additive, "value") { // later writers may have put those sums
			plan.Revert.Additive = append(plan.Revert.Additive, "value")
		}
	}
	const instead = "To lose no later write, revert only the fields that those transactions changed"
	p, err := db.Fixes().Preview(ctx, plan)
	if err != nil && ctx.Err() != nil {
		return &FixAlternative{instead, plan}
	} else if err != nil {
		return nil
	}
	p.Close()
	switch stay := p.Account.Kept; {
	case p.Account.Fixed == 0 || stay >= o.Account.Kept:
		return nil
	case stay == 0:
		return &FixAlternative{instead + ". None would then stay", plan}
	default:
		return &FixAlternative{fmt.Sprintf("%s. Only %s would then stay", instead, text.Number(stay)), plan}
	}
}
