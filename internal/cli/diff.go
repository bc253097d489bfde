package cli

import (
	"cmp"
	"context"

	"github.com/spf13/cobra"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/ui/result"
	"github.com/ebbkv/ebb/internal/ui/view"
)

func init() { register(groupRecover, diffCommand) }

type diffFlags struct {
	spans    spanFlags
	from, to timeFlag
	after    afterFlag
	limit    countFlag
	summary  bool
	exact    bool
	aggregateFlags
}

const exactUsage = "compare every key, however long that takes, as --json always does"

func diffCommand(a *app) *cobra.Command {
	var f diffFlags
	cmd := &cobra.Command{
		Use:   "diff SPANS --from T",
		Short: "List the keys changed, created and deleted between two times",
		Long: `List the keys whose value differs between two times: key, kind of change, value before,
value after, and the tag of the last write. With --summary, count them by tag instead.
In an expression, before is null for a key that was created, and after for one that was deleted.
With --after-rewind, --from may be left out, to list what that rewind would change.

` + spansHelp + "\n" + timeHelp + "\n" + exprHelp,
		Example: `  ebb diff --prefix invoice/ --from 14:01 --summary
  ebb diff --prefix invoice/ --from 14:01 --to 14:10 --json > damage.jsonl
  ebb diff --prefix invoice/ --from 14:01 --where 'before != null && after != null' --sum 'after.total - before.total'`,
		Args: arguments(0, 0),
		RunE: a.connected(func(ctx context.Context, _ []string) error { return a.diff(ctx, &f) }),
	}
	f.spans.add(cmd)
	f.from.add(cmd, "from", "the earlier time `T`")
	f.to.add(cmd, "to", "the later time `T` (default now)")
	f.after.add(cmd, "to")
	cmd.Flags().Var(&f.limit, "limit", "stop after this many keys")
	cmd.Flags().BoolVar(&f.summary, "summary", false, "count the changes by tag, with samples")
	cmd.Flags().BoolVar(&f.exact, "exact", false, "with --summary: "+exactUsage)
	f.add(cmd, overChanges, "limit", "summary")
	cmd.MarkFlagsMutuallyExclusive("limit", "summary")
	cmd.MarkFlagsMutuallyExclusive("count", "summary")
	return cmd
}

// interval returns the times that --from and --to name. If to is 0, it means now.
func (a *app) interval(ctx context.Context, fromFlag, toFlag timeFlag) (from, to client.Timestamp, err error) {
	if from, err = a.fixedInstant(ctx, fromFlag); err != nil {
		return 0, 0, err
	}
	if to, err = a.asOf(ctx, toFlag); err != nil {
		return 0, 0, err
	}
	if to = max(to, 0); to > 0 && to < from {
		return 0, 0, usagef("--from is %s, which is after --to, %s", a.describe(from), a.describe(to))
	}
	a.noteSince(ctx, from)
	return from, to, nil
}

func (a *app) diff(ctx context.Context, f *diffFlags) error {
	spans, err := a.spans(&f.spans)
	if err != nil {
		return err
	}
	if f.AfterRewind, err = a.openView(ctx, f.after); err != nil {
		return err
	}
	var from, to client.Timestamp
	switch {
	case f.from.given():
		from, to, err = a.interval(ctx, f.from, f.to)
	case f.AfterRewind != nil:
		from = f.AfterRewind.At()
	default:
		err = usagef("say since when, as in --from -10m or --from 14:01")
	}
	if err != nil {
		return err
	} else if f.AfterRewind != nil && from > f.AfterRewind.At() {
		return usagef("--from is %s, which is after the preview, %s", a.describe(from), a.describe(f.AfterRewind.At()))
	}
	opts := client.DiffOptions{From: from, To: to, AfterRewind: f.AfterRewind, Where: f.Where, Limit: int(f.limit), MayEstimate: !f.exact && !a.json}
	if f.summary {
		return a.diffSummary(ctx, spans, opts, f)
	}
	if f.wanted() {
		return a.aggregate(&f.aggregateFlags, f.limit, f.after.why(), func() (client.Totals, error) { return a.client.AggregateDiff(ctx, spans, from, to, f.Aggregate) })
	}
	changes := a.client.Diff(ctx, spans, opts)
	n, err := a.listChanges(changes.All(), changeStyle{})
	if err == nil {
		a.notef("%s between %s and %s%s", text.Count(n, "change"), a.describe(from), a.describe(changes.At()), f.after.why())
		err = a.checkUnjudged(changes.Unjudged(), "row", f.SkipUnjudged)
	}
	return err
}

func (a *app) diffSummary(ctx context.Context, spans []client.Span, opts client.DiffOptions, f *diffFlags) error {
	progress := a.busy("Comparing")
	summary, err := a.client.SummarizeDiff(ctx, spans, opts)
	progress.stop()
	if err != nil {
		return err
	}
	short := a.checkUnjudged(summary.Unjudged, "row", f.SkipUnjudged)
	if a.json {
		return cmp.Or(a.printJSON(result.DiffSummaryOf(opts.From, summary)), short)
	}
	a.printf("Changes in %s\n  from %s\n  to   %s%s", view.Spans(spans, len(spans)), a.describe(opts.From), a.describe(summary.At), f.after.why())
	if summary.Total.Keys() == 0 && !summary.Estimated {
		a.printf("\nNothing changed.")
	}
	a.printSummary(summary, changeStyle{})
	return short
}
