package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/base/when"
	"github.com/ebbkv/ebb/internal/ui/bulk"
)

func init() { register(groupData, exportCommand) }

// formatFlag is --format.
type formatFlag bulk.Format

func (f *formatFlag) Type() string   { return "jsonl|csv" }
func (f *formatFlag) String() string { return string(*f) }

func (f *formatFlag) Set(arg string) error {
	if format := bulk.Format(arg); format != bulk.JSONLines && format != bulk.CSV {
		return errors.New("type jsonl or csv")
	}
	*f = formatFlag(arg)
	return nil
}

func (f *formatFlag) add(cmd *cobra.Command, usage string) {
	cmd.Flags().Var(f, "format", usage)
	_ = cmd.RegisterFlagCompletionFunc("format", cobra.FixedCompletions([]string{"jsonl", "csv"}, cobra.ShellCompDirectiveNoFileComp))
}

type exportFlags struct {
	spans        spanFlags
	asOf         timeFlag
	after        afterFlag
	format       formatFlag
	output       string
	where        string
	skipUnjudged bool
}

// checkedRows ends a snapshot with the error of a last check, so that the export gets no seal.
type checkedRows struct {
	bulk.Snapshot
	check func() error
}

func (r checkedRows) All() iter.Seq2[client.Row, error] {
	return func(yield func(client.Row, error) bool) {
		for row, err := range r.Snapshot.All() {
			if !yield(row, err) || err != nil {
				return
			}
		}
		if err := r.check(); err != nil {
			yield(client.Row{}, err)
		}
	}
}

func exportCommand(a *app) *cobra.Command {
	var f exportFlags
	cmd := &cobra.Command{
		Use:   "export SPANS",
		Short: "Write a snapshot as JSON Lines or CSV",
		Long: `Write one consistent snapshot, exact for any bytes. Its last line has a row count and a checksum,
so that import refuses a file that was cut off. CSV is safe to open in a spreadsheet.

` + spansHelp + "\n" + timeHelp + "\n" + exprHelp,
		Example: `  ebb export --prefix invoice/ --as-of 14:01 --output invoices.csv
  ebb export --all | gzip > all.jsonl.gz`,
		Args: arguments(0, 0),
		RunE: a.connected(func(ctx context.Context, _ []string) error { return a.export(ctx, &f) }),
	}
	f.spans.add(cmd)
	f.asOf.add(cmd, "as-of", "export as of time `T` (default now)")
	f.after.add(cmd, "as-of")
	addWhere(cmd, &f.where, &f.skipUnjudged, "keys", overValues)
	f.format.add(cmd, "the format (default csv if --output ends in .csv, otherwise jsonl)")
	cmd.Flags().StringVarP(&f.output, "output", "o", "-", "the `file` to write, which appears only once it is whole")
	_ = cmd.MarkFlagFilename("output")
	return cmd
}

func (a *app) export(ctx context.Context, f *exportFlags) error {
	s, err := a.snapshot(ctx, &f.spans, f.asOf, f.after, true)
	if err != nil {
		return err
	}
	rows := a.client.Scan(ctx, s.spans, client.ScanOptions{At: s.at, AfterRewind: s.view, Where: f.where})
	var snapshot bulk.Snapshot = rows
	if !f.skipUnjudged && f.where != "" {
		snapshot = checkedRows{rows, func() error { return a.checkUnjudged(rows.Unjudged(), "row", false) }}
	}
	var count atomic.Int64
	write := func(w io.Writer) error {
		if !isTerminal(w) {
			defer a.startProgress(func(elapsed time.Duration) string { return "Exported " + showRate(count.Load(), elapsed) }).stop()
		}
		return bulk.Export(w, cmp.Or(bulk.Format(f.format), bulk.FormatOf(f.output)), snapshot, &count)
	}
	start := time.Now()
	target := followLinks(f.output)
	fd, _ := ownDescriptor(target)
	toStdout := f.output == "-" || fd == syscall.Stdout
	if toStdout {
		err = write(a.rawStdout)
	} else if err = writeFile(target, write); err == nil {
		a.done()
	}
	if err != nil {
		return fmt.Errorf("the export failed after %s: %w", text.Count(count.Load(), "row"), err)
	}
	a.notef("Exported %s in %s, as of %s%s", text.Count(count.Load(), "row"), when.Rough(time.Since(start)), a.describe(rows.At()), s.why)
	if a.json && !toStdout {
		err = a.printJSON(object{"count": count.Load(), "at": rows.At(), "unjudged": rows.Unjudged().Count})
	}
	return cmp.Or(err, a.checkUnjudged(rows.Unjudged(), "row", f.skipUnjudged))
}

func showRate(rows int64, elapsed time.Duration) string {
	return fmt.Sprintf("%s, %s a second", text.Count(rows, "row"), text.Number(int64(float64(rows)/elapsed.Seconds())))
}
