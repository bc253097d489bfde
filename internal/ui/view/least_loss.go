package view

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/text"
)

// The offer to discard is previewed only for a rewind of up to mostWeighed writes that has not committed, so that advice never
// slows a repair. Otherwise it is made without its figures.
const (
	mostWeighed = 10_000
	adviceTime  = 3 * time.Second
)

// discardOffer begins the one offer that loses good writes.
const discardOffer = "Take back those that stay too, which DISCARDS "

// discardsIn words that offer from what is known of the rewind that keeps those writes. p may be nil.
func discardsIn(a client.Account, p *client.Preview) string {
	words := discardOffer + "every good transaction that has since put or deleted their keys"
	if len(a.Holding) > 0 {
		words += " in " + Prefixes(a.Holding)
	}
	if words += ", and all that built on those"; p != nil {
		if writers := goodWriters(p, "key", func(c client.Counts) uint64 { return c.Conflicts }); writers != "" {
			words += ". The last to write their keys were " + writers
		}
	}
	return words
}

// WeighedAlternatives returns a preview's Alternatives. If it can, the one that discards good transactions says how many, and whose.
func WeighedAlternatives(ctx context.Context, db *client.Client, kept *client.Preview) []Alternative {
	ctx, cancel := context.WithTimeout(ctx, adviceTime)
	defer cancel()
	all := Outcome{Plan: kept.Plan, Account: kept.Account}.Alternatives(kept)
	for i, alt := range all {
		if kept.Total.Discarded+kept.Total.Conflicts+kept.Account.Kept > mostWeighed || !strings.HasPrefix(alt.Why, discardOffer) {
			continue
		}
		p, err := db.Preview(ctx, alt.Plan)
		if err != nil {
			continue
		}
		if p.Close(); p.Account.Discarded > 0 {
			writers := goodWriters(p, "write", func(c client.Counts) uint64 { return c.Discarded })
			all[i].Why = discardOffer + text.Count(p.Account.Discarded, "good transaction") + ", by " + cmp.Or(writers, "writers with the chosen tags")
		}
	}
	return all
}

// goodWriters names the tags that a preview does not choose, and of which it counts something.
func goodWriters(p *client.Preview, noun string, count func(client.Counts) uint64) string {
	byTag := client.Filter{Tags: p.Filter.Tags, TagPrefixes: p.Filter.TagPrefixes, Untagged: p.Filter.Untagged}
	good := slices.DeleteFunc(slices.Clone(p.Tags), func(t client.TagCounts) bool {
		return count(t.Counts) == 0 || !byTag.Empty() && byTag.Matches(t.Tag, "", 0)
	})
	slices.SortStableFunc(good, func(a, b client.TagCounts) int { return cmp.Compare(count(b.Counts), count(a.Counts)) })
	var names []string
	for _, t := range good[:min(len(good), shownNames)] {
		names = append(names, fmt.Sprintf("%s (%s)", Tag(t.Tag), text.Count(count(t.Counts), noun)))
	}
	return some(names, len(good))
}

// RevertInstead returns the fix to try on what a rewind or an undo keeps, or nil. The outcome's plan must have its To.
// It does not preview that fix, which would take longer than the rewind.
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
		plan.Spans, plan.To, plan.Filter = undone.Spans, undone.At-1, client.Filter{Tags: []string{pb.FixTag(undone.ID)}}
		if reverted := undone.Fix.Plan.Revert; reverted != nil {
			plan.Revert.Additive = reverted.Additive
		}
		if undone.Fix.Account.Adds > 0 && !slices.Contains(plan.Revert.Additive, "value") { // later writers may have put those sums
			plan.Revert.Additive = append(plan.Revert.Additive, "value")
		}
	}
	return &FixAlternative{"If the values are JSON objects, revert only the fields that those transactions changed, which loses no later write", plan}
}
