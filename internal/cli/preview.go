package cli

import (
	"cmp"
	"context"
	"fmt"
	"hash/crc32"
	"iter"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/ui/result"
	"github.com/ebbkv/ebb/internal/ui/view"
)

// changeFlags ask for a rewind's keys or transactions instead of its counts.
type changeFlags struct{ changes, conflicts, doubtful, transactions, takenBack bool }

func (f *changeFlags) add(cmd *cobra.Command, when string) {
	cmd.Flags().BoolVar(&f.changes, "changes", false, when+"list each key changed, with the values discarded")
	cmd.Flags().BoolVar(&f.conflicts, "conflicts", false, when+"list the keys in which a chosen write stays, in a form that --keys-from reads")
	cmd.Flags().BoolVar(&f.doubtful, "doubtful", false, when+"list the good transactions whose conditions would now fail, and the keys left below zero or only through adds")
	cmd.Flags().BoolVar(&f.transactions, "transactions", false, when+"list the transactions kept, discarded or cut, with their writes")
	cmd.Flags().BoolVar(&f.takenBack, "taken-back", false, when+"list the transactions taken back, with their writes")
	cmd.MarkFlagsMutuallyExclusive("changes", "conflicts", "doubtful", "transactions", "taken-back")
}

// name returns the flag that was given, or "".
func (f *changeFlags) name() string {
	for name, given := range map[string]bool{"changes": f.changes, "conflicts": f.conflicts, "doubtful": f.doubtful, "transactions": f.transactions, "taken-back": f.takenBack} {
		if given {
			return name
		}
	}
	return ""
}

func (f *changeFlags) wanted() bool { return f.name() != "" }

// fit refuses a list that a plan does not have, and that would pass for an empty one.
func (f *changeFlags) fit(plan client.RewindPlan) error {
	if (f.transactions || f.doubtful) && plan.Undo == 0 && plan.Filter.Empty() {
		return usagef("a rewind without a filter discards every write, and has no list for --%s; --changes lists those writes", f.name())
	}
	return nil
}

// listRewound lists what the flags ask for, other than conflicts.
func (a repairCommands) listRewound(f changeFlags, changes func(client.ChangeOptions) *client.Listing[client.Change], transactions iter.Seq2[client.Transaction, error],
	doubts func() (client.Doubts, error),
) error {
	if f.transactions || f.takenBack {
		return a.listTransactions(transactions)
	}
	var unsearched error // the keys are listed all the same
	if f.doubtful {
		unsearched = a.listDoubts(doubts)
	}
	all := changes(client.ChangeOptions{DoubtfulOnly: f.doubtful, Discarded: f.changes}).All()
	n, err := a.listChanges(func(yield func(client.Change, error) bool) {
		for c, err := range all {
			if c, listed := view.Rewound(c); listed && !yield(c, err) {
				return
			}
		}
	}, rewindStyle)
	if err == nil {
		a.notef("%s", text.Count(n, "key"))
	}
	return cmp.Or(err, unsearched)
}

func (a repairCommands) listDoubts(find func() (client.Doubts, error)) error {
	progress := a.busy("Checking the conditions of good transactions")
	doubts, err := find()
	if progress.stop(); err == nil {
		err = a.listTransactions(view.Doubted(doubts, 0))
		a.notef("%s", strings.Join(doubts.Unseen(), "\n"))
	}
	if err == nil && a.json && doubts.Short() {
		return a.printJSON(object{"unseen": doubts.Unseen()})
	}
	return err
}

func (a repairCommands) dryRun(ctx context.Context, p *client.Preview, f changeFlags) (err error) {
	switch {
	case f.conflicts:
		err = a.listConflicts(view.PlanConflicts(ctx, a.client, p.Plan, p.At, p.Changes(ctx, client.ChangeOptions{ConflictsOnly: true}).All()))
	case f.wanted():
		changes := func(opts client.ChangeOptions) *client.Listing[client.Change] { return p.Changes(ctx, opts) }
		err = a.listRewound(f, changes, p.Transactions(ctx, client.TransactionOptions{TakenBack: f.takenBack}), func() (client.Doubts, error) { return p.Doubts(ctx) })
	case a.json:
		err = a.printJSON(result.PreviewOf(p, a.savePreview(ctx, p)))
	default:
		a.printPreview(ctx, p)
		a.printf("")
		a.printAdvice(ctx, p)
		a.printSaved(a.savePreview(ctx, p))
		a.printf("This was a dry run. Nothing was changed.")
	}
	return cmp.Or(err, p.Refusal)
}

// approve shows a preview where the person will see it, and asks unless told not to.
func (a repairCommands) approve(ctx context.Context, p *client.Preview, yes bool) (bool, error) {
	out := a
	if a.json || !yes && !isTerminal(a.rawStdout) {
		out = a.aside().repairs()
	}
	defer func() { _ = out.stdout.Flush() }()
	if a.json && yes {
		out.printWarnings(p.Warnings)
	} else {
		out.printPreview(ctx, p)
		out.printf("")
	}
	if !yes || p.Refusal != nil {
		out.printAdvice(ctx, p)
	}
	switch {
	case p.Refusal != nil:
		return false, p.Refusal
	case yes:
		return true, nil
	case view.Extent(p) == "":
		return false, nil
	}
	question := "Rewind " + view.Extent(p)
	if n := p.Account.Discarded; n > 0 {
		question += ", and discard " + text.Count(n, "other transaction")
	}
	err := out.confirm(ctx, question+"?")
	return err == nil, err
}

func (a repairCommands) printPreview(ctx context.Context, p *client.Preview) {
	if p.Plan.Undo != 0 && pb.FixOfTag(p.OnlyTag) == p.Plan.Undo {
		a.printf("Undo fix %d, by taking back its transactions", p.Plan.Undo)
	} else if p.Plan.Undo != 0 {
		a.printf("Undo rewind %d of %s", p.Plan.Undo, view.Spans(p.Spans, len(p.Spans)))
	} else {
		a.printf("Rewind %s", view.Spans(p.Plan.Spans, len(p.Plan.Spans)))
	}
	if leave := p.Plan.Leave; len(leave) > 0 {
		a.printf("  but not %s", view.Spans(leave, len(leave)))
	}
	if left := p.AlwaysLeft; len(left) > 0 {
		a.printf("  leaving %s, as ebb settings says to always do", view.Spans(left, len(left)))
	}
	a.printf("  to %s", a.describe(p.To))
	if !p.Plan.Filter.Empty() {
		a.printf("  only %s\n  %s", view.Chosen(p.Plan.Filter, a.describe), view.Dependents(p.Plan.Dependents))
	}
	a.printf("")
	if p.Refusal != nil {
		a.printf("IT WOULD BE REFUSED: %v.\nOtherwise:", p.Refusal)
	}
	if outcome := a.outcomeOf(ctx, p.Plan, p.Account, false); outcome.Counted() {
		a.printf("%s", strings.Join(slices.Concat([]string{outcome.Result()}, outcome.Exceptions(), outcome.Doubts()), "\n"))
		a.printRediscarded(outcome)
	}
	switch {
	case p.Estimated:
		a.printf("This changes about %s and discards %s.", view.Effect(p.Total), text.Count(p.Total.Discarded, "write"))
	case p.Total.Keys() > 0:
		a.printf("This changes %s and discards %s.", view.Effect(p.Total), text.Count(p.Total.Discarded, "write"))
	case p.Total.Discarded > 0:
		a.printf("No key changes now, but later repairs go by the result. It discards %s.", text.Count(p.Total.Discarded, "write"))
	case view.Extent(p) != "":
		a.printf("No key changes now, but later repairs go by the result.")
	default:
		a.printf("There is nothing to change.")
	}
	a.printSummary(p.Summary, rewindStyle)
	if cautions := view.Cautions(p); len(cautions) > 0 {
		a.printf("")
		a.printWarnings(cautions)
	}
}

// printAdvice prints the commands that answer what a preview has found.
func (a repairCommands) printAdvice(ctx context.Context, p *client.Preview) {
	outcome := view.Outcome{Plan: p.Plan, Account: p.Account}
	if filter, ok := view.WorthFreezing(p); ok && len(p.Plan.Spans) <= spelledSpans {
		// A name stands for one choice of keys and writers, so it is made from them.
		chosen := slices.Concat(spanArgs(p.Plan.Spans), filterArgs(filter))
		name := fmt.Sprintf("repair-%08x", crc32.ChecksumIEEE([]byte(strings.Join(chosen, "\x00"))))
		a.printf("Stop those writes first:\n  %s", a.command(slices.Concat([]string{"freeze", "add", name}, chosen)...))
	}
	a.offerFixes(view.FixesInstead(ctx, a.client, outcome, p))
	if outcome.Listed() > 0 && p.Refusal == nil {
		a.printf("List the %s:\n  %s --transactions", text.Count(outcome.Listed(), "transaction"), a.previewCommand(p.Plan))
	}
	a.printNotLookedFor(p, outcome)
	a.printLowered(p)
	_ = a.stdout.Flush()
	progress := a.busy("Counting what other ways would lose")
	alternatives := view.WeighedAlternatives(ctx, a.client, p)
	progress.stop()
	a.printAlternatives(alternatives)
}

// printNotLookedFor points to the list of good writes that relied on the damage. Only a rewind with a filter has one.
func (a repairCommands) printNotLookedFor(p *client.Preview, outcome view.Outcome) {
	plan, unseen := p.Plan, outcome.NotLookedFor()
	if plan.Undo == 0 && plan.Filter.Empty() {
		plan.Filter.Until, plan.Dependents, unseen = p.At, client.CutTransactions, ""
		if p.Total.Discarded > 0 && !view.Covers(plan.Spans, []client.Span{client.All()}) {
			unseen = "Writes to other keys that relied on what it changes stay, and were not looked for."
		}
	}
	if unseen != "" && p.Refusal == nil {
		a.printf("%s To list those that checked a condition:\n  %s --doubtful", unseen, a.previewCommand(plan))
	}
}

func (a repairCommands) printWarnings(warnings []client.Warning) {
	for _, w := range warnings {
		a.printf("WARNING: %s", w.Message)
	}
}
