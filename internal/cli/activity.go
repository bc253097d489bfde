package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/base/when"
	"github.com/ebbkv/ebb/internal/ui/result"
	"github.com/ebbkv/ebb/internal/ui/view"
)

func init() { register(groupRecover, activityCommand) }

const labelWidth = 24

type activityFlags struct {
	spans    spanFlags
	from, to timeFlag
	width    durationFlag
	tags     countFlag
	url      string
}

func activityCommand(a *app) *cobra.Command {
	f := activityFlags{tags: shownTags}
	cmd := &cobra.Command{
		Use:   "activity [SPANS]",
		Short: "Chart writes over time by tag, to find when a bad deploy began",
		Long: `Chart writes over time, a line for each tag, and give the exact time of each tag's first write and who wrote it.
By default it covers every key, and as much of the last hour as has writes.
With --backup it covers all the time that the backups hold, and also lists the largest deletions there.

` + spansHelp + "\n" + timeHelp,
		Example: `  ebb activity --prefix invoice/
  ebb activity --from 13:55 --to 14:10 --json
  ebb activity --prefix invoice/t07/ --backup /mnt/backups/billing`,
		Args: arguments(0, 0),
		RunE: a.connected(func(ctx context.Context, _ []string) error { return a.activity(ctx, &f) }),
	}
	f.spans.add(cmd)
	f.from.add(cmd, "from", "the time `T` to start at (default an hour before the end)")
	f.to.add(cmd, "to", "the time `T` to end at (default now)")
	cmd.Flags().Var(&f.width, "bucket", "the time that one column covers (default: to fit the screen)")
	cmd.Flags().Var(&f.tags, "tags", "how many of the busiest tags to chart")
	addBackupFlag(cmd, &f.url)
	return cmd
}

func (a *app) activity(ctx context.Context, f *activityFlags) error {
	spans, err := a.spansOrAll(&f.spans)
	if err != nil {
		return err
	}
	if f.url != "" {
		backups, err := searchBackups(ctx, a, f.url)
		if err != nil {
			return err
		}
		return backups.activity(ctx, spans, f)
	}
	progress := a.busy("Counting writes")
	activity, err := a.fetchActivity(ctx, spans, f)
	if err != nil {
		if progress.stop(); errors.Is(err, client.ErrTooOld) && len(spans) <= spelledSpans {
			err = fmt.Errorf("%w%s", err, offerBackups(ctx, a, append([]string{"activity"}, spanArgs(spans)...)...))
		}
		return err
	}
	earlier := view.FetchEarlier(ctx, a.client, spans, activity)
	progress.stop()
	if a.json {
		return a.printJSON(result.ActivityOf(activity, earlier))
	}
	newest := printActivity(a, spans, activity, earlier, int(f.tags))
	switch {
	case len(activity.Tags) == 0:
		a.printf("To look further back, add --from -6h, or --backup URL for what has left the window.")
	case len(newest) == 1 && newest[0].Tag == "":
		a.printf("\nThe writer that appeared last has no tag. To see what undoing its writes would change:")
	case len(newest) == 1:
		a.printf("\nThe tag that appeared last is %s. To see what undoing it would change:", view.Tag(newest[0].Tag))
	case len(newest) > 1:
		a.printf("\nThe deploy that appeared last has %s, of which %s came last. To see what undoing one would change:", text.Count(len(newest), "tag"), view.Tag(newest[0].Tag))
	}
	for _, tag := range newest[:min(len(newest), int(f.tags))] {
		a.printf("  %s", a.repairs().previewCommand(client.RewindPlan{Spans: spans, To: tag.FirstWrite - 1, Filter: view.OnlyTag(tag.Tag)}))
	}
	if view.UntaggedSince(activity, newest) {
		a.printf("There have also been writes without a tag since then, and a new writer among those cannot be told from the old ones.")
	}
	return nil
}

// printActivity charts up to n tags, and returns the newest as view.Shown does.
func printActivity(a *app, spans []client.Span, activity client.Activity, earlier view.Earlier, n int) []client.TagActivity {
	a.printf("Writes to %s\n  from %s\n  to   %s\n", view.Spans(spans, len(spans)), a.describe(activity.From), a.describe(activity.To))
	total := len(activity.Tags)
	if total == 0 {
		a.printf("There were none.")
		return nil
	}
	shown, newest := view.Shown(activity, earlier, n)
	activity.Tags = shown
	a.printChart(activity)
	a.printOnsets(shown, earlier)
	if total > len(shown) {
		a.printf("Not shown: %s, of repairs or with fewer writes. Add --tags %d.", text.Count(total-len(shown), "tag"), total)
	}
	return newest
}

func chartColumns(a *app) int { return min(max(columns(a.rawStdout)-labelWidth-4, 20), 90) }

func (a *app) fetchActivity(ctx context.Context, spans []client.Span, f *activityFlags) (client.Activity, error) {
	from, to, err := a.interval(ctx, f.from, f.to)
	if err != nil {
		return client.Activity{}, err
	}
	now, err := a.syncClock(ctx)
	if err != nil {
		return client.Activity{}, err
	}
	chart := view.Chart{Spans: spans, From: from, To: to, Width: time.Duration(f.width), Columns: chartColumns(a)}
	return chart.Fetch(ctx, a.client, now)
}

// printChart draws all tags to one scale, so that a burst stands out. Any write at all leaves a mark.
func (a *app) printChart(activity client.Activity) {
	var peak uint64
	indent := 0
	label := func(t client.TagActivity) string {
		return text.Short([]byte(cmp.Or(t.Tag, view.Tag(""))), labelWidth-1)
	}
	for _, t := range activity.Tags {
		peak, indent = max(peak, slices.Max(t.Writes)), max(indent, utf8.RuneCountInString(label(t)))
	}
	blocks := []rune(" ▁▂▃▄▅▆▇█")
	for _, t := range activity.Tags {
		line := make([]rune, len(t.Writes))
		for i, n := range t.Writes {
			line[i] = blocks[(n*8+peak-1)/peak]
		}
		a.printf("%-*s │%s│", indent, label(t), string(line))
	}
	layout, tickEvery := time.TimeOnly, 10
	if activity.Width < 100*time.Millisecond {
		layout, tickEvery = layout+".0", 20
	}
	var axis strings.Builder
	for i := 0; i < activity.Buckets; i += tickEvery {
		fmt.Fprintf(&axis, "└%-*s", tickEvery-1, activity.From.Time().Add(time.Duration(i)*activity.Width).In(a.location()).Format(layout))
	}
	a.printf("%*s  %s", indent, "", strings.TrimSpace(axis.String()))
	a.printf("%*s  A column is %s, and a full one is %s.\n", indent, "", when.Duration(activity.Width), text.Count(peak, "write"))
}

// printOnsets lists the tags with their first writes, which may lie before the chart.
func (a *app) printOnsets(tags []client.TagActivity, earlier view.Earlier) {
	logins := slices.ContainsFunc(tags, func(tag client.TagActivity) bool { return view.Users(tag) != "" })
	header := []any{"TAG", "WRITES", "FIRST WRITE", "AS A TIMESTAMP", "LAST WRITE"}
	if logins {
		header = append(header, "USERS")
	}
	t := a.table(header...)
	for _, tag := range tags {
		writes, first := text.Number(tag.Total), earlier.FirstWrite(tag)
		if n := earlier.Tags[tag.Tag].Total; n > 0 {
			writes += fmt.Sprintf(", and %s earlier", text.Number(n))
		}
		age := max(a.clock().Sub(tag.LastWrite.Time()), 0).Round(100 * time.Millisecond)
		t.row(view.Tag(tag.Tag), writes, a.showTime(first), first, when.Rough(age)+" ago", view.Users(tag))
	}
	t.flush()
	if earlier.Unknown {
		a.printf("These are the first writes within the chart. Those before it were not counted: to see them, add an earlier --from.")
	}
}
