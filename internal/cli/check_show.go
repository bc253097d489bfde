package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/base/when"
	"github.com/ebbkv/ebb/internal/ui/result"
	"github.com/ebbkv/ebb/internal/ui/view"
)

// A check is shown with its first shownBreaks breaks, and with the repairs for its first shownRepairs writers.
const shownBreaks, shownRepairs = 3, 3

func (a checkCommands) list(ctx context.Context, _ []string) error {
	checks, err := a.checks().List(ctx)
	if err != nil {
		return err
	}
	if len(checks) == 0 {
		a.notef("There are no checks.")
		return nil
	}
	err = printAll(a.app, checks, result.CheckOf, []any{"NAME", "STATE", "BREAKS", "FIRST BY", "LAG", "FREEZES", "REQUIRES"}, func(c client.Check) []any {
		first := "-"
		if breakers := view.Breakers(c); len(breakers) > 0 {
			first = view.Tag(breakers[0].Tag)
		}
		return []any{text.Value(c.Name), view.CheckState(c), text.Number(c.Breaks), first, when.Duration(c.Lag.Round(time.Second)), view.CheckFreezing(c), view.CheckRule(c)}
	})
	for _, c := range checks {
		if !a.json && (c.Breaks > 0 || len(view.CheckProblems(c, a.showSecond)) > 0) {
			a.notef("%s needs attention: %s", text.Value(c.Name), a.commandOn(c.Name, "check", "show"))
		}
	}
	return err
}

func (a checkCommands) print(ctx context.Context, c client.Check) error {
	if a.json {
		return a.printJSON(result.CheckOf(c))
	}
	a.printf("The check %s is %s.\n  requires  %s\n  freezes   %s\n  judged to %s", text.Value(c.Name), view.CheckState(c), view.CheckRule(c), view.CheckFreezing(c), a.describe(c.Checked))
	if existing := view.CheckExisting(c); existing != "" && !c.Withheld {
		a.printf("Note that %s. Nobody is blamed for writing those.", existing)
	}
	for _, problem := range view.CheckProblems(c, a.showSecond) {
		a.printf("WARNING: %s.", problem)
	}
	if c.Existing > 0 && c.Require != "" {
		a.printf("To see the rows that fail: %s", a.command(slices.Concat([]string{"scan"}, spanArgs(c.Spans), []string{"--where", "!(" + c.Require + ")", "--limit", "10"})...))
	}
	if len(c.Writers) == 0 {
		return nil
	}
	a.printf("")
	a.printWriters(ctx, c)
	if c.Breaks > 0 {
		a.printFirstBreaks(ctx, c)
		a.printRepairs(ctx, c)
	}
	return nil
}

func (a checkCommands) printWriters(ctx context.Context, c client.Check) {
	freezes := a.freezesOf(ctx, c)
	t := a.table("TAG", "USER", "BREAKS", "MENDS", "FIRST", "LAST", "FIRST TRANSACTION", "FROZEN")
	for _, w := range c.Writers {
		frozen := "no"
		if i := slices.IndexFunc(freezes, func(f client.Freeze) bool { return f.Name == w.Freeze }); i >= 0 {
			frozen = fmt.Sprintf("until %s, as %s", a.showSecond(freezes[i].Expires), text.Value(w.Freeze))
		} else if w.FrozenAt != 0 {
			frozen = "at " + a.showSecond(w.FrozenAt)
		}
		t.row(view.Tag(w.Tag), cmp.Or(w.User, "-"), text.Number(w.Breaks), text.Number(w.Mends), a.showTime(w.First), a.showTime(w.Last), idOrDash(w.FirstTransaction), frozen)
	}
	t.flush()
}

func idOrDash(id client.TransactionID) string {
	if id.Given() {
		return id.String()
	}
	return "-"
}

func (a checkCommands) printFirstBreaks(ctx context.Context, c client.Check) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	a.printf("\nThe first breaks:")
	for b, err := range a.checks().Breaks(ctx, c.Name, client.BreakOptions{Until: c.Checked, Limit: shownBreaks}) {
		if err != nil {
			a.printf("  They could not be listed: %v", err)
		} else {
			a.printf("  %s", text.Message(view.BreakWords(b)))
		}
	}
	a.printf("To list them all: %s", a.commandOn(c.Name, "check", "breaks"))
}

func (a checkCommands) printRepairs(ctx context.Context, c client.Check) {
	a.printf("")
	breakers := view.Breakers(c)
	for _, w := range breakers[:min(len(breakers), shownRepairs)] {
		if id := view.RepairOfWriter(w); id != 0 {
			a.printf("To preview an undo of %s:\n  %s", w.Tag, a.command("undo", fmt.Sprint(id), "--dry-run"))
			continue
		}
		for _, repair := range view.RepairsOfBreaks(ctx, a.client, c, w) {
			a.offerRepair(c, repair)
		}
	}
	if more := len(breakers) - shownRepairs; more > 0 {
		a.printf("Those leave the breaks of %s. Repair each in the same way, with its own tag.", text.Count(more, "more writer"))
	}
	a.printf("Once it is repaired, end the alert:\n  %s", a.commandOn(c.Name, "check", "clear", "--until", c.Checked.String()))
}

func (a checkCommands) offerRepair(c client.Check, repair view.CheckRepair) {
	var only []string
	if repair.OnlyBreaks {
		only = []string{"--breaks-of", c.Name}
	}
	if repair.Withheld {
		a.printf("%s:\n  %s", text.Message(repair.Why), a.commandOn(c.Name, "check", "breaks"))
	} else if repair.Rewind {
		a.printf("%s:\n  %s", repair.Why, a.repairs().previewCommand(repair.Plan.Choice(), only...))
	} else {
		a.repairs().offerFix(repair.FixAlternative, only...)
	}
}

func (a checkCommands) breaksCommand() *cobra.Command {
	var opts client.BreakOptions
	var from, until timeFlag
	var limit countFlag
	cmd := &cobra.Command{
		Use:   "breaks NAME",
		Short: "List a check's breaks, each with its transaction",
		Long: `List a check's breaks since it was last cleared, oldest first. For a sum it lists every transaction whose
amounts did not cancel, even one that moved the sum towards zero. They are worked out again from the history, so
they can be listed only for as long as that is kept. --transactions-from takes the listing.

` + timeHelp,
		Example: `  ebb check breaks tax --limit 20
  ebb check breaks books --only-tag v42 --json > breaks.jsonl`,
		Args: arguments(1, 1),
		RunE: a.named(func(ctx context.Context, args []string) (err error) {
			if opts.From, err = a.instant(ctx, from); err == nil {
				opts.Until, err = a.instant(ctx, until)
			}
			if opts.Limit = int(limit); err != nil {
				return err
			}
			return a.printBreaks(ctx, args[0], opts)
		}),
	}
	cmd.Flags().StringVar(&opts.Tag, "only-tag", "", "only the breaks with this `tag`")
	cmd.Flags().BoolVar(&opts.Untagged, "untagged", false, "only those without a tag")
	from.add(cmd, "from", "only those after the time `T`")
	until.add(cmd, "until", "only those up to the time `T`")
	cmd.Flags().Var(&limit, "limit", "list at most `N`")
	return cmd
}

func (a checkCommands) printBreaks(ctx context.Context, name string, opts client.BreakOptions) error {
	none := true
	for b, err := range a.checks().Breaks(ctx, name, opts) {
		if errors.Is(err, client.ErrTooOld) {
			return fmt.Errorf("%w; to list the later breaks, give --from", err)
		} else if err == nil && a.json {
			err = a.printJSON(result.BreakOf(b))
		} else if err == nil {
			words := strings.ReplaceAll(text.Message(view.BreakWords(b)), "\n", `\n`)
			_, err = fmt.Fprintf(a.stdout, "%d\t%s\t%s\t%s\t%s\n", int64(b.At), a.showTime(b.At), view.Tag(b.Tag), words, idOrDash(b.Transaction))
		}
		if none = false; err != nil {
			return err
		}
	}
	if none {
		a.notef("There are no such breaks.")
	}
	return nil
}
