package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/bulk"
	"github.com/ebbkv/ebb/internal/text"
)

func init() { register(groupData, scanCommand) }

const asOfNowNote = " (--as-of now: it includes every acknowledged write)"

type scanFlags struct {
	spans                    spanFlags
	asOf                     timeFlag
	limit                    countFlag
	count, reverse, keysOnly bool
}

func scanCommand(a *app) *cobra.Command {
	var f scanFlags
	cmd := &cobra.Command{
		Use:   "scan SPANS",
		Short: "List keys and values in order, now or as of a past time",
		Long: `List keys and values in key order, all at one timestamp. If the scan cannot finish, the exit code is not 0.
A current scan covers at most 256 ranges. Past that use --as-of now, as --all does by itself.

` + spansHelp + "\n" + timeHelp,
		Example: `  ebb scan --prefix invoice/ --limit 20
  ebb scan --range invoice/100..invoice/200 --as-of -5m --json
  ebb scan --all --count`,
		Args: arguments(0, 0),
		RunE: a.connected(func(ctx context.Context, _ []string) error { return a.scan(ctx, &f) }),
	}
	f.spans.add(cmd)
	f.asOf.add(cmd, "as-of", "read as of time `T`")
	cmd.Flags().Var(&f.limit, "limit", "stop after this many keys")
	cmd.Flags().BoolVar(&f.count, "count", false, "print only how many keys there are")
	cmd.Flags().BoolVar(&f.reverse, "reverse", false, "start from the last key")
	cmd.Flags().BoolVar(&f.keysOnly, "keys-only", false, "leave the values out")
	return cmd
}

func (a *app) scan(ctx context.Context, f *scanFlags) error {
	spans, err := a.spans(&f.spans)
	if err != nil {
		return err
	}
	at, err := a.instant(ctx, f.asOf)
	if err != nil {
		return err
	}
	why := ""
	if f.spans.all && !f.asOf.given() {
		at, why = client.AsOfNow, asOfNowNote
	}
	if f.count {
		return a.count(ctx, spans, at, f.limit, why)
	}
	appendRow := a.appendRow
	if f.keysOnly {
		appendRow = a.appendRowKey
	}
	rows := a.client.Scan(ctx, spans, client.ScanOptions{At: at, Limit: int(f.limit), Reverse: f.reverse, KeysOnly: f.keysOnly})
	n, err := list(a, rows.All(), bulk.RowSize, appendRow)
	if err == nil {
		a.notef("%s as of %s%s", text.Count(n, "key"), a.describe(rows.At()), why)
	}
	return err
}

func (a *app) count(ctx context.Context, spans []client.Span, at client.Timestamp, limit countFlag, why string) error {
	n, readAt, err := a.client.Count(ctx, spans, at)
	if err != nil {
		return err
	}
	if limit > 0 {
		n = min(n, uint64(limit))
	}
	if a.json {
		err = a.printJSON(object{"count": n, "at": readAt})
	} else {
		a.printf("%d", n)
	}
	a.notef("Counted as of %s%s", a.describe(readAt), why)
	return err
}
