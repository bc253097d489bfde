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
	"github.com/ebbkv/ebb/internal/ui/columnar"
)

func init() { register(groupData, exportCommand) }

type exportFlags struct {
	spans        spanFlags
	asOf         timeFlag
	after        afterFlag
	format       bulk.Format
	columns      []columnar.Column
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
		Short: "Write a snapshot as JSON Lines, CSV or Parquet",
		Long: `Write one consistent snapshot, exact for any bytes. Every line is a row of data. The last also has a row count
and a checksum, so that import refuses a file that was cut off. CSV is safe to open in a spreadsheet.

Parquet has the key in ebb_key, and a typed column for each field of the JSON documents. The first rows decide
the types, unless --type states them. A row that does not fit stops the export, and is named.

` + spansHelp + "\n" + timeHelp + "\n" + exprHelp,
		Example: `  ebb export --prefix invoice/ --as-of 14:01 --output invoices.csv
  ebb export --prefix invoice/ --output invoices.parquet --type total=decimal:2
  ebb export --all | gzip > all.jsonl.gz`,
		Args: arguments(0, 0),
		RunE: a.connected(func(ctx context.Context, _ []string) error { return a.export(ctx, &f) }),
	}
	f.spans.add(cmd)
	f.asOf.add(cmd, "as-of", "export as of time `T` (default now)")
	f.after.add(cmd, "as-of")
	addWhere(cmd, &f.where, &f.skipUnjudged, "keys", overValues)
	addChoice(cmd, &f.format, "format", "the `format`: jsonl, csv or parquet (default as --output ends, otherwise jsonl)", bulk.JSONLines, bulk.CSV, bulk.Parquet)
	f.format, cmd.Flags().Lookup("format").DefValue = "", ""
	addTypeFlag(cmd, "the type of a Parquet column, as `field=type`: string, integer, decimal:PLACES, boolean or json", func(field, typed string) error {
		t, err := columnar.ParseType(typed)
		if f.columns = append(f.columns, columnar.Column{Name: field, Type: t}); field == columnar.KeyColumn {
			return errors.New("that column holds the keys")
		}
		return err
	})
	cmd.Flags().StringVarP(&f.output, "output", "o", "-", "the `file` to write, which appears only once it is whole")
	_ = cmd.MarkFlagFilename("output")
	return cmd
}

func (a *app) export(ctx context.Context, f *exportFlags) error {
	format := cmp.Or(f.format, bulk.FormatOf(f.output))
	if format != bulk.Parquet && len(f.columns) > 0 {
		return usagef("--type needs --format parquet")
	}
	if format == bulk.Parquet && f.output == "-" && isTerminal(a.rawStdout) {
		return usagef("Parquet is not text; name a file, as in --output invoices.parquet")
	}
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
		if isTerminal(w) && format != bulk.Parquet {
			return bulk.Export(w, format, snapshot, &count)
		}
		progress := a.startProgress(func(elapsed time.Duration) string { return "Exported " + showRate(count.Load(), elapsed) })
		defer progress.stop()
		if format == bulk.Parquet {
			return columnar.Export(w, snapshot, f.columns, progress.note, &count)
		}
		return bulk.Export(w, format, snapshot, &count)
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
