package cli

import (
	"cmp"
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/ui/result"
	"github.com/ebbkv/ebb/internal/ui/view"
)

func init() { register(groupRecover, freezeCommand) }

func freezeCommand(a *app) *cobra.Command {
	list := a.connected(func(ctx context.Context, _ []string) error { return a.listFreezes(ctx) })
	cmd := &cobra.Command{
		Use:   "freeze",
		Short: "Stop a bad deploy's writes, or list what is stopped",
		Example: `  ebb freeze add INC-88 --all --only-tag deploy-4711
  ebb freeze
  ebb freeze release INC-88`,
		Args: arguments(0, 0),
		RunE: list,
	}
	cmd.AddCommand(freezeAddCommand(a), &cobra.Command{
		Use: "list", Short: "List the freezes", Example: "  ebb freeze list", Args: arguments(0, 0), RunE: list,
	}, releaseCommand(a, "freeze", "Accept the writes again", (*client.Client).Unfreeze))
	return cmd
}

func freezeAddCommand(a *app) *cobra.Command {
	selected := spanFlags{protects: true}
	var chosen filterFlags
	ttl := durationFlag(time.Hour)
	cmd := &cobra.Command{
		Use:   "add NAME SPANS [FILTER]",
		Short: "Refuse writes to some spans",
		Long: `Refuse the writes to some spans that a filter chooses, or with no filter all of them, until the freeze
expires or is released. Once the command has returned, no such write commits, even one that was already
on its way. A transaction with one such write is refused whole. Reads and rewinds pass.
Running the same command again can make the freeze last longer.

` + spansHelp,
		Example: `  ebb freeze add INC-88 --all --only-tag deploy-4711
  ebb freeze add INC-88 --prefix invoice/ --only-user billing --for 3h`,
		Args: arguments(1, 1),
		RunE: a.named(func(ctx context.Context, args []string) error {
			spans, err := a.spans(&selected)
			if err != nil {
				return err
			}
			filter, err := a.filter(ctx, &chosen)
			if err != nil {
				return err
			}
			f, err := a.client.Freeze(ctx, args[0], spans, filter, time.Duration(ttl))
			if err != nil {
				return err
			}
			a.done()
			if doubt := view.FreezeDoubt(ctx, a.client, spans, filter); doubt != "" {
				defer a.notef("WARNING: %s", doubt)
			}
			if a.json {
				return a.printJSON(result.FreezeOf(f))
			}
			a.printf("Froze %s\n  against %s\n  from    %s\n  until   %s", view.Spans(spans, len(spans)), view.Chosen(f.Filter, a.showTime), a.describe(f.At), a.describe(f.Expires))
			a.printf("To release it: %s", a.commandOn(f.Name, "freeze", "release"))
			return nil
		}),
	}
	selected.add(cmd)
	chosen.add(cmd)
	cmd.Flags().Var(&ttl, "for", "how long the freeze lasts")
	return cmd
}

func (a *app) listFreezes(ctx context.Context) error {
	freezes, err := a.client.Freezes(ctx)
	if err != nil {
		return err
	}
	if len(freezes) == 0 {
		a.notef("There are no freezes.")
		return nil
	}
	return printAll(a, freezes, result.FreezeOf, []any{"NAME", "STATE", "FROM", "EXPIRES", "OWNER", "SPANS", "REFUSES"}, func(f client.Freeze) []any {
		return []any{
			text.Value(f.Name), view.FreezeState(f), a.showTime(f.At), a.showSecond(f.Expires), cmp.Or(f.Owner, "-"),
			view.FreezeScope(f), view.Chosen(f.Filter, a.showTime),
		}
	})
}
