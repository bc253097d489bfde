package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/ui/bulk"
)

func init() { register(groupData, scanCommand) }

type scanFlags struct {
	spans             spanFlags
	asOf              timeFlag
	after             afterFlag
	limit             countFlag
	reverse, keysOnly bool
	aggregateFlags
}

func scanCommand(a *app) *cobra.Command {
	var f scanFlags
	cmd := &cobra.Command{
		Use:   "scan SPANS",
		Short: "List keys and values in order, now or as of a past time",
		Long: `List keys and values in key order, all at one timestamp. If the scan cannot finish, the exit code is not 0.
A current scan may cross any number of idle ranges, but at most 256 that are being written.
Past that use --as-of now, as --all and any EXPR do by themselves.

` + spansHelp + "\n" + timeHelp + "\n" + exprHelp,
		Example: `  ebb scan --prefix invoice/ --limit 20
  ebb scan --range invoice/100..invoice/200 --as-of -5m --json
  ebb scan --all --count
  ebb scan --prefix invoice/ --where 'value.total == 0'
  ebb scan --prefix invoice/ --as-of 14:01 --where 'value.currency == "EUR"' --sum value.total --group-by value.tenant
  ebb scan --prefix account/ --after-rewind p3f9c01d2ab47 --sum value`,
		Args: arguments(0, 0),
		RunE: a.connected(func(ctx context.Context, _ []string) error { return a.scan(ctx, &f) }),
	}
	f.spans.add(cmd)
	f.asOf.add(cmd, "as-of", "read as of time `T`")
	f.after.add(cmd, "as-of")
	cmd.Flags().Var(&f.limit, "limit", "stop after this many keys")
	cmd.Flags().BoolVar(&f.reverse, "reverse", false, "start from the last key")
	cmd.Flags().BoolVar(&f.keysOnly, "keys-only", false, "leave the values out")
	f.add(cmd, overValues, "limit", "reverse", "keys-only")
	return cmd
}

// snapshot is some keys at one time.
type snapshot struct {
	spans []client.Span
	at    client.Timestamp
	view  *client.View
	why   string // explains a time that was not asked for
}

// snapshot reads the flags. Without a time, a wide read is as of now, which unlike a current one may cover any number of ranges.
func (a *app) snapshot(ctx context.Context, spans *spanFlags, asOf timeFlag, after afterFlag, wide bool) (s snapshot, err error) {
	if s.spans, err = a.spans(spans); err != nil {
		return s, err
	}
	if s.view, err = a.openView(ctx, after); s.view != nil || err != nil {
		s.why = after.why()
		return s, err
	}
	if wide && !asOf.given() {
		s.at, s.why = client.AsOfNow, " (--as-of now: it includes every acknowledged write)"
		return s, nil
	}
	s.at, err = a.asOf(ctx, asOf)
	return s, err
}

func (a *app) scan(ctx context.Context, f *scanFlags) error {
	s, err := a.snapshot(ctx, &f.spans, f.asOf, f.after, f.spans.all || f.Aggregate != client.Aggregate{})
	if err != nil {
		return err
	}
	if f.AfterRewind = s.view; f.wanted() {
		return a.aggregate(&f.aggregateFlags, f.limit, s.why, func() (client.Totals, error) { return a.client.Aggregate(ctx, s.spans, s.at, f.Aggregate) })
	}
	appendRow := a.appendRow
	if f.keysOnly {
		appendRow = a.appendRowKey
	}
	rows := a.client.Scan(ctx, s.spans, client.ScanOptions{At: s.at, AfterRewind: s.view, Where: f.Where, Limit: int(f.limit), Reverse: f.reverse, KeysOnly: f.keysOnly})
	n, err := list(a, rows.All(), bulk.RowSize, appendRow)
	if err == nil {
		a.notef("%s as of %s%s", text.Count(n, "key"), a.describe(rows.At()), s.why)
		err = a.checkUnjudged(rows.Unjudged(), "row", f.SkipUnjudged)
	}
	return err
}
