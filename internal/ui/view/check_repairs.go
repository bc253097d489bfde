package view

import (
	"context"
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
	switch {
	case c.Require == "" && !w.FirstTransaction.Given():
		why := "The writes of %s came in batches, so those that broke it cannot be chosen. This takes back ALL its writes since its first break, sound ones too"
		return []CheckRepair{{FixAlternative{fmt.Sprintf(why, tag), since}, true, false}}
	case c.Require == "":
		return []CheckRepair{{FixAlternative{fmt.Sprintf("Take back the transactions of %s whose amounts did not cancel", tag), breaks}, true, true}}
	case createdFirstBreak(ctx, db, c, w): // such rows have no earlier value to go back to, and a revert would delete them
		return []CheckRepair{{FixAlternative{tag + " created rows that were wrong from the start. Compute their right values", set}, false, false}}
	}
	breaks.Revert = new(client.Revert)
	return []CheckRepair{
		{FixAlternative{fmt.Sprintf("Revert the transactions with which %s broke it, each whole", tag), breaks}, false, true},
		{FixAlternative{"If they also made changes that must stay, or the earlier values are not right either, compute the right ones", set}, false, false},
	}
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
