package cli

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/ui/result"
)

func init() { register(groupRecover, checkCommand) }

// checkCommands are `ebb check` and those beneath it.
type checkCommands struct{ *app }

func (a checkCommands) checks() client.Checks { return client.ChecksOf(a.client) }

func checkCommand(root *app) *cobra.Command {
	a := checkCommands{root}
	list := a.connected(a.list)
	cmd := &cobra.Command{
		Use:   "check",
		Short: "Have the cluster watch that the data is right, and freeze a deploy that breaks it",
		Example: `  ebb check add tax --prefix invoice/ --require 'value.total == value.net + value.tax' --freeze-after 3
  ebb check
  ebb check show tax`,
		Args: arguments(0, 0),
		RunE: list,
	}
	cmd.AddCommand(a.addCommand(), a.breaksCommand(), &cobra.Command{
		Use: "list", Short: "List the checks", Example: "  ebb check list", Args: arguments(0, 0), RunE: list,
	}, &cobra.Command{
		Use: "show NAME", Short: "Show who has broken a check, and how to repair that", Example: "  ebb check show tax", Args: arguments(1, 1), RunE: a.named(a.show),
	}, a.clearCommand(), a.changeCommand("remove", "End a check", "Removed", func(ctx context.Context, name string, _ client.Check) error {
		return a.checks().Remove(ctx, name)
	}))
	return cmd
}

func (a checkCommands) clearCommand() *cobra.Command {
	var until timeFlag
	cmd := a.changeCommand("clear", "Forget a check's breaks, which ends its alert", "Cleared", func(ctx context.Context, name string, c client.Check) error {
		seen, err := a.fixedInstant(ctx, until)
		switch {
		case err != nil:
			return err
		case seen != 0:
			return a.checks().ClearUntil(ctx, name, seen)
		case c.Checked == 0: // its user may not see it
			return a.checks().Clear(ctx, name)
		}
		if err := a.showBeforeClearing(ctx, c); err != nil {
			return err
		}
		return a.checks().ClearUntil(ctx, name, c.Checked)
	})
	until.add(cmd, "until", "refuse if it has found a break after time `T` (default: show the breaks first, and ask if on a terminal)")
	return cmd
}

func (a checkCommands) showBeforeClearing(ctx context.Context, c client.Check) error {
	if c.Breaks == 0 {
		return nil
	}
	out := checkCommands{a.aside()}
	out.printWriters(ctx, c)
	if _ = out.stdout.Flush(); !isTerminal(a.stdin) {
		return nil
	}
	return out.confirm(ctx, "Forget "+text.Count(c.Breaks, "break")+"?")
}

func (a checkCommands) changeCommand(verb, short, did string, change func(context.Context, string, client.Check) error) *cobra.Command {
	return &cobra.Command{
		Use: verb + " NAME", Short: short, Example: "  ebb check " + verb + " tax", Args: arguments(1, 1),
		RunE: a.named(func(ctx context.Context, args []string) error {
			c, err := a.checks().Get(ctx, args[0])
			if err != nil && !errors.Is(err, client.ErrDenied) { // its owner may change it without the right to see it
				return err
			}
			if err := change(ctx, args[0], c); err != nil {
				return err
			}
			if a.done(); a.json {
				return a.printJSON(result.ChangedCheck{Name: args[0]})
			}
			a.printf("%s %s.", did, text.Value(args[0]))
			for _, f := range a.freezesOf(ctx, c) {
				a.printf("Its freeze holds until %s. To release it: %s", a.showSecond(f.Expires), a.commandOn(f.Name, "freeze", "release"))
			}
			return nil
		}),
	}
}

// freezesOf returns those of a check's freezes that are still there, as far as the user can see them.
func (a checkCommands) freezesOf(ctx context.Context, c client.Check) []client.Freeze {
	if !slices.ContainsFunc(c.Writers, func(w client.CheckWriter) bool { return w.Freeze != "" }) {
		return nil
	}
	freezes, err := a.client.Freezes(ctx)
	if err != nil {
		a.notef("The freezes could not be listed: %v", err)
	}
	return slices.DeleteFunc(freezes, func(f client.Freeze) bool {
		return !slices.ContainsFunc(c.Writers, func(w client.CheckWriter) bool { return w.Freeze == f.Name })
	})
}

// checkFlags are those of `ebb check add`.
type checkFlags struct {
	client.CheckSettings
	spans        spanFlags
	terms, bys   []string
	zeroBy       string
	freezeAfter  countFlag
	freezeLength durationFlag
}

func (a checkCommands) addCommand() *cobra.Command {
	f := checkFlags{spans: spanFlags{protects: true}}
	cmd := &cobra.Command{
		Use:   "add NAME (SPANS --require EXPR | --term PREFIX=EXPR...)",
		Short: "Declare what must hold",
		Long: `Declare what must hold. The cluster judges every write from now on, and counts each break under its tag.

  --require  Every row in the spans must pass. A write breaks the check if it makes a row fail that passed or was absent.
  --term     The terms must add up to zero in each group. A transaction breaks the check if it moves a sum away from
             zero, or across it.

A row for which an expression has no result fails. The command waits until the existing rows have been judged. If some
fail already, the check may be mistaken, so it freezes nobody without --accept-existing.
Running it again with the same rule changes only how the check freezes.

` + spansHelp,
		Example: `  ebb check add tax --prefix invoice/ --require 'value.tax == int(value.net / 5)' --freeze-after 3
  ebb check add books --zero-by value.account --term invoice/=value.total --term payment/=-value.amount \
    --term balance/=-value --term-by 'balance/=key.substring(8)'`,
		Args: arguments(1, 1),
	}
	cmd.RunE = a.named(func(ctx context.Context, args []string) (err error) {
		if f.Name, f.FreezeAfter, f.FreezeFor = args[0], uint64(f.freezeAfter), time.Duration(f.freezeLength); f.FreezeAfter == 0 && cmd.Flags().Changed("freeze-after") {
			return usagef("--freeze-after counts from 1; leave it out for a check that never freezes")
		}
		if err := a.readRule(&f); err != nil {
			return err
		}
		return a.add(ctx, f.CheckSettings)
	})
	f.spans.add(cmd)
	flags := cmd.Flags()
	flags.StringVar(&f.Require, "require", "", "the `expression` over key and value that every row must pass")
	flags.StringArrayVar(&f.terms, "term", nil, "`PREFIX=EXPR`: each row under the prefix adds that amount to its group")
	flags.StringVar(&f.zeroBy, "zero-by", "", "the `expression` that gives a row's group (default one group)")
	flags.StringArrayVar(&f.bys, "term-by", nil, "`PREFIX=EXPR`: the group of that prefix's term, in place of --zero-by; repeat it if the prefix has several")
	flags.Var(&f.freezeAfter, "freeze-after", "freeze a tag in the check's keys after `N` breaks")
	flags.Var(&f.freezeLength, "freeze-for", "how long such a freeze lasts (default 1h)")
	flags.BoolVar(&f.FreezeUntagged, "freeze-untagged", false, "freeze the writes without a tag too, which good writers may share")
	flags.BoolVar(&f.AcceptExisting, "accept-existing", false, "freeze even if the data breaks the check already")
	return cmd
}

func (a checkCommands) readRule(f *checkFlags) (err error) {
	switch {
	case (f.Require == "") == (len(f.terms) == 0):
		return usagef("say what must hold: either --require EXPR, or a --term PREFIX=EXPR for each kind of row in a sum")
	case f.Require != "" && (f.zeroBy != "" || len(f.bys) > 0):
		return usagef("--zero-by and --term-by go with --term")
	case f.Require != "":
		f.Spans, err = a.spans(&f.spans)
		return err
	case f.spans.all || f.spans.some():
		return usagef("each --term names its own prefix, so leave out the spans")
	}
	for _, arg := range f.terms {
		prefix, amount, err := a.parseTerm("term", arg)
		if err != nil {
			return err
		}
		f.Terms = append(f.Terms, client.CheckTerm{Prefix: prefix, Amount: amount})
	}
	for _, arg := range f.bys {
		prefix, group, err := a.parseTerm("term-by", arg)
		i := slices.IndexFunc(f.Terms, func(t client.CheckTerm) bool { return string(t.Prefix) == string(prefix) && t.Group == "" })
		if err != nil || i < 0 {
			return cmp.Or(err, usagef("--term-by %s has no --term of its own with that prefix", text.Value(arg)))
		}
		f.Terms[i].Group = group
	}
	for i := range f.Terms {
		f.Terms[i].Group = cmp.Or(f.Terms[i].Group, f.zeroBy)
	}
	return nil
}

// parseTerm reads PREFIX=EXPR. A prefix that has = in it is written in double quotes, with --quoted.
func (a checkCommands) parseTerm(flag, arg string) (prefix []byte, expression string, err error) {
	start := 0
	if quoted, err := strconv.QuotedPrefix(arg); a.quoted && err == nil {
		start = len(quoted)
	}
	rest, expression, _ := strings.Cut(arg[start:], "=")
	if name := arg[:start] + rest; name != "" && expression != "" {
		prefix, err = a.bytesOf(name)
		return prefix, expression, err
	}
	return nil, "", usagef("--%s takes PREFIX=EXPR, such as invoice/=value.total", flag)
}

func (a checkCommands) add(ctx context.Context, settings client.CheckSettings) error {
	c, err := a.checks().Add(ctx, settings)
	if err != nil {
		return err
	}
	a.done()
	waiting := a.busy("The check is running, and is judging the existing rows")
	for err == nil && c.Surveyed == 0 && !c.Suspended {
		sched.Sleep(ctx, sched.Real, 200*time.Millisecond)
		c, err = a.checks().Get(ctx, c.Name)
	}
	if waiting.stop(); err == nil {
		err = a.print(ctx, c)
	}
	if err == nil && c.Withheld {
		return unfinished("the check was declared, but freezes nobody")
	}
	return err
}

func (a checkCommands) show(ctx context.Context, args []string) error {
	c, err := a.checks().Get(ctx, args[0])
	if err != nil {
		return err
	}
	return a.print(ctx, c)
}
