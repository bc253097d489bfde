package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/ui/bulk"
	"github.com/ebbkv/ebb/internal/ui/view"
)

func init() { register(groupData, lookupCommand) }

type lookupFlags struct {
	client.LookupOptions
	spans        spanFlags
	asOf         timeFlag
	after        afterFlag
	limit        countFlag
	skipUnjudged bool
}

// boundFlag is a bound of a lookup's range.
type boundFlag struct{ value *any }

func (boundFlag) String() string { return "" }
func (boundFlag) Type() string   { return "value" }

func (f boundFlag) Set(arg string) (err error) {
	*f.value, err = view.LookupValue(arg)
	return err
}

func lookupCommand(root *app) *cobra.Command {
	a := indexCommands{root}
	var f lookupFlags
	cmd := &cobra.Command{
		Use:   "lookup INDEX [VALUES] [SPANS]",
		Short: "Find rows by a secondary index, now or as of a past time",
		Long: `List the rows that a scan with the same filter would, in the order of the index's columns and then of the keys.
VALUES is a list in JSON of the values of the first columns, or one value alone. The bounds are on the column after those.
A value that is not JSON counts as a string. Without SPANS the lookup covers all of the index's keys, and asks each of their ranges.

` + spansHelp + "\n" + timeHelp,
		Example: `  ebb lookup by_due '["open"]' --prefix invoice/t7/ --as-of 14:01
  ebb lookup by_due open --at-least 2026-03-01 --below 2026-04-01 --limit 100
  ebb lookup by_due '["paid", "2026-03-31"]' --after-rewind p3f9c01d2ab47`,
		Args: arguments(1, 2),
		RunE: a.connected(func(ctx context.Context, args []string) (err error) {
			if len(args) == 2 {
				if f.Equal, err = view.LookupValues(args[1]); err != nil {
					return usagef("%w", err)
				}
			}
			return a.lookUp(ctx, args[0], &f)
		}),
	}
	f.spans.add(cmd)
	f.asOf.add(cmd, "as-of", "read as of time `T`")
	f.after.add(cmd, "as-of")
	flags := cmd.Flags()
	flags.Var(boundFlag{&f.AtLeast}, "at-least", "only the rows whose next column is `V` or more")
	flags.Var(boundFlag{&f.Above}, "above", "only those in which it is more than `V`")
	flags.Var(boundFlag{&f.AtMost}, "at-most", "only those in which it is `V` or less")
	flags.Var(boundFlag{&f.Below}, "below", "only those in which it is less than `V`")
	cmd.MarkFlagsMutuallyExclusive("at-least", "above")
	cmd.MarkFlagsMutuallyExclusive("at-most", "below")
	flags.Var(&f.limit, "limit", "stop after this many keys")
	flags.StringVar(&f.After, "cursor", "", "go on after the row whose `CURSOR` an earlier lookup printed")
	flags.BoolVar(&f.Reverse, "reverse", false, "start from the last row")
	flags.BoolVar(&f.KeysOnly, "keys-only", false, "leave the values out")
	addWhere(cmd, &f.Where, &f.skipUnjudged, "keys", overValues)
	return cmd
}

func (a indexCommands) lookUp(ctx context.Context, name string, f *lookupFlags) error {
	whole := !f.spans.some()
	f.spans.all = f.spans.all || whole
	s, err := a.snapshot(ctx, &f.spans, f.asOf, f.after, whole)
	if err != nil {
		return err
	}
	if f.At, f.AfterRewind, f.Limit = s.at, s.view, int(f.limit); !whole {
		f.Spans = s.spans
	}
	appendRow := a.appendRow
	if f.KeysOnly {
		appendRow = a.appendRowKey
	}
	found := a.indexes().Lookup(ctx, name, f.LookupOptions)
	var last client.IndexRow
	n, err := list(a.app, found.All(), func(row client.IndexRow) int {
		last = row
		return bulk.RowSize(row.Row)
	}, func(dst []byte, row client.IndexRow) []byte { return appendRow(dst, row.Row) })
	if err != nil {
		return err
	}
	a.notef("%s as of %s%s", text.Count(n, "key"), a.describe(found.At()), s.why)
	if n > 0 && n == f.Limit && (s.view != nil || view.LacksHistory(ctx, a.client, name, f.Spans)) {
		a.notef("For the next page add: --cursor %s", last.Cursor())
	} else if n > 0 && n == f.Limit {
		a.notef("For the next page add: --as-of %d --cursor %s", found.At(), last.Cursor())
	}
	const manyScanned = 100_000
	if found.Scanned() >= manyScanned {
		a.notef("The nodes had to scan %s. `ebb index list` shows whether the index is still being built.", text.Count(found.Scanned(), "row"))
	}
	return a.checkUnjudged(found.Unjudged(), "row", f.skipUnjudged)
}
