package view

import (
	"context"
	"errors"
	"fmt"

	"github.com/ebbkv/ebb/client"
)

// A writer that has broken a check may be a good service with one bad write. So what is offered chooses its breaks, and not its tag.

// CheckRepair is a repair of what one writer has done to a check.
type CheckRepair struct {
	FixAlternative
	// Rewind says that it is no fix, but the rewind of the plan's Choice.
	Rewind bool
	// OnlyBreaks says that Checks.Narrow must first narrow the plan. Without that it would choose the writer's sound writes too.
	OnlyBreaks bool
	// Withheld says that there is no plan. Why gives the reason, and the user must look at the writer's breaks.
	Withheld bool
}

// RepairsOfBreaks returns the repairs of what a writer has done to a check, the likeliest first. The writer must be no repair itself.
func RepairsOfBreaks(ctx context.Context, db *client.Client, c client.Check, w client.CheckWriter) []CheckRepair {
	ctx, cancel := context.WithTimeout(ctx, adviceTime)
	defer cancel()
	since, tag := FixOf(w.Choice()), Tag(w.Tag)
	if since.Spans = Repairable(ctx, db); !Covers(since.Spans, c.Spans) {
		since.Spans = c.Spans
	}
	breaks, set := since, since
	breaks.To, set.Spans, set.Set = 0, c.Spans, &client.Set{Where: "!(" + c.Require + ")"}
	back := CheckRepair{FixAlternative: FixAlternative{fmt.Sprintf("Take back the transactions of %s that have left a sum unbalanced", tag), breaks}, Rewind: true, OnlyBreaks: true}
	compute := CheckRepair{FixAlternative: FixAlternative{"If they also made changes that must stay, or the earlier values are not right either, compute the right ones", set}}
	if c.Require != "" {
		if createdFirstBreak(ctx, db, c, w) { // such rows have no earlier value to go back to
			compute.Why = tag + " created rows that were wrong from the start. Compute their right values"
			return []CheckRepair{compute}
		}
		back.Why, back.Rewind, back.Plan.Revert = fmt.Sprintf("Revert the transactions with which %s broke it, each whole", tag), false, new(client.Revert)
	}
	// If time runs out the offer stands, since it makes the same test when it is taken.
	_, err := client.ChecksOf(db).Narrow(ctx, c.Name, since.Choice())
	if errors.Is(err, client.ErrConflict) || errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrInvalid) {
		back = CheckRepair{FixAlternative: FixAlternative{Why: fmt.Sprintf("Taking back the breaks of %s is not offered, since %v. Look at them", tag, err)}, Withheld: true}
		compute.Why = "For the rows that still fail, compute the right values"
	}
	if c.Require == "" {
		return []CheckRepair{back}
	}
	return []CheckRepair{back, compute}
}

// Repairable returns all the keys that the user may repair. If it may repair none, or that cannot be told, it returns every key.
func Repairable(ctx context.Context, db *client.Client) []client.Span {
	if reach, _ := db.Reach(ctx); len(reach.Rewind) > 0 {
		return reach.Rewind
	}
	return []client.Span{client.All()}
}

func createdFirstBreak(ctx context.Context, db *client.Client, c client.Check, w client.CheckWriter) bool {
	for b, err := range client.ChecksOf(db).Breaks(ctx, c.Name, client.BreakOptions{From: w.First - 1, Until: w.First, Tag: w.Tag, Untagged: w.Tag == "", Limit: 1}) {
		if err == nil {
			before, _, err := db.GetMany(ctx, [][]byte{b.Key}, b.At-1)
			return err == nil && !before[0].Exists
		}
	}
	return false
}
