package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/base/when"
	"github.com/ebbkv/ebb/internal/ui/result"
	"github.com/ebbkv/ebb/internal/ui/view"
)

func init() { register(groupData, feedsCommand) }

func feedsCommand(a *app) *cobra.Command {
	listFeeds := a.connected(func(ctx context.Context, _ []string) error { return a.listFeeds(ctx) })
	cmd := &cobra.Command{
		Use:   "feeds",
		Short: "Have the cluster keep a change feed's place, or list such feeds and their lag",
		Example: `  ebb feeds add warehouse --prefix invoice/
  ebb feeds
  ebb feeds remove warehouse`,
		Args: arguments(0, 0),
		RunE: listFeeds,
	}
	cmd.AddCommand(feedsAddCommand(a), feedsSaveCommand(a), &cobra.Command{
		Use: "list", Short: "List the named feeds", Example: "  ebb feeds list", Args: arguments(0, 0), RunE: listFeeds,
	}, &cobra.Command{
		Use: "remove NAME", Short: "Forget a feed's place, and let the history that it holds expire", Example: "  ebb feeds remove warehouse", Args: arguments(1, 1),
		RunE: a.named(func(ctx context.Context, args []string) error { return a.removeFeed(ctx, args[0]) }),
	})
	return cmd
}

func feedsAddCommand(a *app) *cobra.Command {
	var selected spanFlags
	var from timeFlag
	var settings client.FeedSettings
	partitions, maxLag := countFlag(1), durationFlag(client.DefaultFeedMaxLag)
	cmd := &cobra.Command{
		Use:   "add NAME SPANS",
		Short: "Add a named feed",
		Long: `Add a named feed. The cluster keeps its cursor, and holds the history that it has yet to consume, even past
the retention window. That takes disk space, so it lets go once the feed is --max-lag behind.

Adding it again with the same settings, and without --from, changes nothing.

` + spansHelp + "\n" + timeHelp,
		Example: `  ebb feeds add warehouse --all --from -1h
  ebb feeds add cache --prefix account/ --partitions 4 --by-key`,
		Args: arguments(1, 1),
		RunE: a.named(func(ctx context.Context, args []string) (err error) {
			settings.Name, settings.Partitions, settings.MaxLag = args[0], int(partitions), time.Duration(maxLag)
			if settings.Spans, err = a.spans(&selected); err != nil {
				return err
			}
			return a.addFeed(ctx, settings, from)
		}),
	}
	selected.add(cmd)
	from.add(cmd, "from", "start with the changes after the time `T` (default now)")
	addPartitionFlags(cmd, &partitions, &settings.ByKey)
	cmd.Flags().Var(&maxLag, "max-lag", "how far behind the feed may fall and still hold history")
	return cmd
}

func (a *app) addFeed(ctx context.Context, settings client.FeedSettings, from timeFlag) error {
	start, err := a.instant(ctx, from)
	if err != nil {
		return err
	}
	f, err := a.client.AddFeed(ctx, settings, start)
	if err != nil {
		return err
	}
	a.done()
	if a.json {
		return a.printJSON(result.FeedOf(f))
	}
	a.printf("The feed %s has the changes in %s\n  after %s", text.Value(f.Name), view.Spans(f.Spans, len(f.Spans)), a.describe(f.Resolved))
	consume := []string{"feed", "--name", f.Name, "--json"}
	if f.Partitions == 1 {
		a.printf("To consume it: %s >> changes.jsonl", a.command(consume...))
	} else {
		a.printf("To consume the first of its %d partitions: %s >> changes.jsonl", f.Partitions, a.command(append(consume, "--partition", "0")...))
	}
	return nil
}

func feedsSaveCommand(a *app) *cobra.Command {
	var partition int
	cmd := &cobra.Command{
		Use:   "save NAME CURSOR",
		Short: "Say that a feed's changes up to a cursor have been handled",
		Long: `Move a named feed's place forward to a cursor, for a program that reads ebb feed --name NAME --no-save --json.
Like any new consumer, it makes the next save of a running one fail.`,
		Example: `  ebb feeds save mailer "$cursor"`,
		Args:    arguments(2, 2),
	}
	cmd.RunE = a.named(func(ctx context.Context, args []string) error {
		cursor, err := client.ParseFeedCursor(args[1])
		switch {
		case err != nil:
			return err
		case cursor.IsZero():
			return usagef("the cursor is empty")
		case partition < 0:
			return usagef("--partition counts from 0")
		case !cmd.Flags().Changed("partition"):
			partition = client.WholeFeed
		}
		consumer, err := a.client.OpenFeed(ctx, args[0], partition)
		if err == nil {
			err = consumer.Save(ctx, cursor)
		}
		if err != nil {
			return err
		}
		if a.done(); a.json {
			return a.printJSON(object{"name": args[0], "partition": consumer.Partition, "cursor": cursor})
		}
		a.printf("The feed %s has been consumed up to %s, or further.", text.Value(args[0]), a.describe(cursor.Resolved()))
		return nil
	})
	cmd.Flags().IntVar(&partition, "partition", 0, "the partition `I` that the cursor is from")
	return cmd
}

func (a *app) removeFeed(ctx context.Context, name string) error {
	if err := a.client.RemoveFeed(ctx, name); err != nil {
		return err
	}
	a.done()
	if a.json {
		return a.printJSON(result.RemovedFeed{Removed: name})
	}
	a.printf("Removed %s.", text.Value(name))
	return nil
}

func (a *app) listFeeds(ctx context.Context) error {
	feeds, err := a.client.Feeds(ctx)
	if err != nil {
		return err
	}
	if len(feeds) == 0 {
		a.notef("There are no named feeds.")
		return nil
	}
	return printAll(a, feeds, result.FeedOf, []any{"NAME", "LAG", "MAX LAG", "CONSUMED UP TO", "PARTITIONS", "OWNER", "SPANS"}, func(f client.NamedFeed) []any {
		partitions := fmt.Sprint(f.Partitions)
		if f.ByKey {
			partitions += " by key"
		}
		return []any{text.Value(f.Name), feedLag(f), when.Duration(f.MaxLag), a.showTime(f.Resolved), partitions, cmp.Or(f.Owner, "-"), view.Spans(f.Spans, len(f.Spans))}
	})
}

func feedLag(f client.NamedFeed) string { return when.Duration(f.Lag.Round(time.Second)) }

// feedsFor returns the named feeds to show with a status. That must come out promptly even while the meta range is down.
func (a *app) feedsFor(ctx context.Context, status client.Status) []client.NamedFeed {
	if status.MayBeStale() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	feeds, err := a.client.Feeds(ctx)
	if err != nil {
		a.notef("The named feeds could not be listed: %v", err)
	}
	return feeds
}

// feedsSummary is the line of `ebb status` about some named feeds.
func feedsSummary(feeds []client.NamedFeed) string {
	last := slices.MaxFunc(feeds, func(x, y client.NamedFeed) int { return cmp.Compare(x.Lag, y.Lag) })
	return fmt.Sprintf("%s; the furthest behind, %s, lags by %s", text.Number(len(feeds)), text.Value(last.Name), feedLag(last))
}
