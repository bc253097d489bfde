package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/ui/view"
)

// changeFlags ask for a rewind's keys instead of its counts.
type changeFlags struct{ changes, conflicts bool }

func (f *changeFlags) add(cmd *cobra.Command, when string) {
	cmd.Flags().BoolVar(&f.changes, "changes", false, when+"list each key changed, with the values discarded")
	cmd.Flags().BoolVar(&f.conflicts, "conflicts", false, when+"list the keys left alone, in a form that --keys-from reads")
	cmd.MarkFlagsMutuallyExclusive("changes", "conflicts")
}

func (f *changeFlags) wanted() bool { return f.changes || f.conflicts }

func (a *app) listRewound(f changeFlags, listing func(client.ChangeOptions) *client.Listing[client.Change]) error {
	all := listing(client.ChangeOptions{ConflictsOnly: f.conflicts, Discarded: f.changes}).All()
	// Conflicts are not changes: whoever replays the list must not apply them.
	n, err := a.listChanges(func(yield func(client.Change, error) bool) {
		for c, err := range all {
			if (err != nil || c.Conflict == f.conflicts) && !yield(c, err) {
				return
			}
		}
	}, rewindStyle)
	if err == nil {
		a.notef("%s", text.Count(n, "key"))
	}
	return err
}

func (a *app) dryRun(ctx context.Context, p *client.Preview, f changeFlags) error {
	switch {
	case f.wanted():
		return a.listRewound(f, func(opts client.ChangeOptions) *client.Listing[client.Change] { return p.Changes(ctx, opts) })
	case a.json:
		return a.printJSON(rewindStyle.addSummary(object{
			"dry_run": true, "to": p.To, "as_of": p.At, "only_tag": p.OnlyTag, "warnings": warningsJSON(p),
		}, p.Summary))
	default:
		a.printPreview(p)
		a.printf("This was a dry run. Nothing was changed.")
		return nil
	}
}

// matchesNothing reports whether a plan names a tag that has neither changes nor conflicts, as a mistyped one has not.
func matchesNothing(p *client.Preview) bool {
	return p.Plan.OnlyTag != "" && p.Total.Keys()+p.Total.Conflicts == 0
}

func unmatchedTag(plan client.RewindPlan) error {
	return exitf(exitNotFound, "nothing matches: no write tagged %s after that time is in force in those keys, so no rewind was started. "+
		"`ebb activity` lists the tags", view.Tag(plan.OnlyTag))
}

// checkTag stands in for the preview in catching a mistyped tag. It looks for one match, and not for long:
// whoever skips the preview is in a hurry, and may not have the right to see it.
func (a *app) checkTag(ctx context.Context, plan client.RewindPlan) error {
	if plan.OnlyTag == "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	found, err := a.client.PlanChanges(ctx, plan, client.AsOfNow, client.ChangeOptions{Limit: 1, Unordered: true}).Collect()
	if err == nil && len(found) == 0 {
		return unmatchedTag(plan)
	}
	return nil
}

// approve shows a preview where the person will see it, and asks unless told not to.
func (a *app) approve(ctx context.Context, p *client.Preview, yes bool) (bool, error) {
	if matchesNothing(p) {
		return false, unmatchedTag(p.Plan)
	}
	out := a
	if a.json || !yes && !isTerminal(a.rawStdout) {
		out = a.aside()
	}
	if a.json && yes {
		out.printWarnings(p)
	} else {
		out.printPreview(p)
	}
	_ = out.stdout.Flush()
	switch {
	case yes:
		return true, nil
	case p.Total.Keys() == 0:
		return false, nil
	default:
		err := out.confirm(ctx, "Rewind "+text.Count(p.Total.Keys(), "key")+"?")
		return err == nil, err
	}
}

func (a *app) printPreview(p *client.Preview) {
	if p.Plan.Undo != 0 {
		a.printf("Undo rewind %d of %s", p.Plan.Undo, view.Spans(p.Spans, len(p.Spans)))
	} else {
		a.printf("Rewind %s", view.Spans(p.Spans, len(p.Spans)))
	}
	a.printf("  to %s", a.describe(p.To))
	if p.OnlyTag != "" {
		a.printf("  only the writes tagged %s", view.Tag(p.OnlyTag))
	}
	a.printSummary(p.Summary, rewindStyle)
	switch {
	case p.Total.Keys() > 0:
		a.printf("\nThis changes %s and discards %s.", view.Effect(p.Total), text.Count(p.Total.Discarded, "write"))
	case matchesNothing(p):
		a.printf("\nThere is nothing to change: no write with that tag is in force. `ebb activity` lists the tags.")
	default:
		a.printf("\nThere is nothing to change.")
	}
	if p.Total.Conflicts > 0 {
		a.printf("It leaves %s alone, because others have written since (conflicts).", text.Count(p.Total.Conflicts, "key"))
	}
	a.printWarnings(p)
}

func (a *app) printWarnings(p *client.Preview) {
	for _, w := range p.Warnings {
		a.printf("WARNING: %s", w.Message)
	}
}

func warningsJSON(p *client.Preview) []object {
	warnings := []object{}
	for _, w := range p.Warnings {
		warnings = append(warnings, object{"kind": w.Kind.String(), "message": w.Message})
	}
	return warnings
}
