package cli

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/ui/result"
	"github.com/ebbkv/ebb/internal/ui/view"
)

func init() { register(groupData, indexCommand) }

// indexCommands are `ebb index`, those beneath it, and `ebb lookup`.
type indexCommands struct{ *app }

func (a indexCommands) indexes() client.Indexes { return client.IndexesOf(a.client) }

func indexCommand(root *app) *cobra.Command {
	a := indexCommands{root}
	list := a.connected(a.list)
	cmd := &cobra.Command{
		Use:   "index",
		Short: "Add, list and drop secondary indexes, which find rows by their fields",
		Example: `  ebb index add by_due --prefix invoice/ --on '[value.status, value.due]'
  ebb index
  ebb index drop by_due`,
		Args: arguments(0, 0),
		RunE: list,
	}
	cmd.AddCommand(a.addCommand(), &cobra.Command{
		Use: "list", Short: "List the indexes, with their progress and size", Example: "  ebb index list", Args: arguments(0, 0), RunE: list,
	}, &cobra.Command{
		Use: "drop NAME", Short: "Remove an index, and free its space", Example: "  ebb index drop by_due", Args: arguments(1, 1), RunE: a.connected(a.drop),
	})
	return cmd
}

func (a indexCommands) addCommand() *cobra.Command {
	var settings client.IndexSettings
	var noWait bool
	spans := spanFlags{protects: true}
	cmd := &cobra.Command{
		Use:   "add NAME SPANS --on COLUMNS",
		Short: "Add an index, and wait until it is built",
		Long: `Add an index, and wait until it is built. Writes go on meanwhile, and lookups are right but slow.
COLUMNS is a list of expressions over key and value, or one alone. Each gives a number, a string, true, false or null.
Running the command again changes nothing.

` + spansHelp,
		Example: `  ebb index add by_due --prefix invoice/ --on '[value.status, value.due]'
  ebb index add by_email --prefix customer/ --on 'value.?email.orValue(null)'`,
		Args: arguments(1, 1),
	}
	cmd.RunE = a.connected(func(ctx context.Context, args []string) (err error) {
		if settings.Name = args[0]; settings.On == "" {
			return usagef("say what to index: --on '[value.status, value.due]'")
		}
		if settings.Spans, err = a.spans(&spans); err != nil {
			return err
		}
		return a.add(ctx, settings, !noWait)
	})
	spans.add(cmd)
	cmd.Flags().StringVar(&settings.On, "on", "", "the `COLUMNS` to order the rows by")
	cmd.Flags().BoolVar(&noWait, "no-wait", false, "return once it is declared")
	return cmd
}

func (a indexCommands) add(ctx context.Context, settings client.IndexSettings, wait bool) error {
	if err := a.indexes().Add(ctx, settings); err != nil {
		return err
	}
	a.done()
	var state atomic.Value
	state.Store("building")
	waiting := a.startProgress(func(elapsed time.Duration) string {
		return fmt.Sprintf("%s is %s (%.0fs)", settings.Name, state.Load(), elapsed.Seconds())
	})
	x, err := a.indexes().Get(ctx, settings.Name)
	for pause := 20 * time.Millisecond; wait && err == nil && !x.Ready() && len(x.ShortOfRoom) == 0; pause = min(pause*3/2, 2*time.Second) {
		state.Store(view.IndexState(x))
		sched.Sleep(ctx, sched.Real, pause)
		x, err = a.indexes().Get(ctx, settings.Name)
	}
	if waiting.stop(); err != nil {
		return fmt.Errorf("the index was added, and is built in the background: %w", err)
	}
	if a.json {
		err = a.printJSON(result.IndexOf(x))
	} else {
		a.printf("The index %s is %s.", x.Name, view.IndexState(x))
	}
	if a.warnOf(x); err == nil && wait && !x.Ready() {
		return unfinished("the index was added, but is not built everywhere")
	}
	return err
}

func (a indexCommands) warnOf(x client.Index) {
	for _, problem := range view.IndexProblems(x) {
		a.notef("WARNING: %s.", problem)
	}
}

func (a indexCommands) list(ctx context.Context, _ []string) error {
	all, err := a.indexes().List(ctx)
	if err != nil {
		return err
	}
	if len(all) == 0 {
		a.notef("There are no indexes.")
		return nil
	}
	err = printAll(a.app, all, result.IndexOf, []any{"NAME", "STATE", "SIZE", "KEYS", "ON"}, func(x client.Index) []any {
		return []any{x.Name, view.IndexState(x), text.Bytes(x.Bytes), strings.Join(result.Each(x.Spans, view.Span), ", "), text.Message(strings.Join(strings.Fields(x.On), " "))}
	})
	for _, x := range all {
		a.warnOf(x)
	}
	return err
}

func (a indexCommands) drop(ctx context.Context, args []string) error {
	if err := a.indexes().Drop(ctx, args[0]); err != nil {
		return err
	}
	if a.done(); a.json {
		return a.printJSON(result.ChangedIndex{Name: args[0]})
	}
	a.printf("Dropped %s.", args[0])
	return nil
}
