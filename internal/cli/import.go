package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/base/when"
	"github.com/ebbkv/ebb/internal/ui/bulk"
	"github.com/ebbkv/ebb/internal/ui/view"
)

func init() { register(groupData, importCommand) }

type importFlags struct {
	read   bulk.ReadOptions
	dryRun bool
}

func importCommand(a *app) *cobra.Command {
	var f importFlags
	cmd := &cobra.Command{
		Use:   "import [FILE]",
		Short: "Load keys from JSON, CSV or the output of a SQL shell",
		Long: `Load keys from a file or standard input: JSON with "key" and "value", or a table with those columns.
Other bytes go in "key_base64" and "value_base64". If a key appears twice, the later row wins.

A file that could be read in two ways is refused until --input-format says what it is:

  jsonl     an object on each line
  json      one array of objects
  csv       quoted cells, as a spreadsheet saves them with any delimiter
  plain     no quoting, as from sqlite3 -tabs or psql -A
  copy      backslash escapes, as from PostgreSQL's COPY
  aligned   padded columns, as psql and sqlite3 -box print them

A file is checked before anything is written; a pipe is written as it comes. An import is not atomic,
but its writes share a tag, and it prints the rewind that takes them back. If it stops partway, the exit
code is 7. Importing the same rows again is safe, and the first try's rewind takes back both,
within the keys that the first could write.`,
		Example: `  ebb import invoices.jsonl
  ebb import customers.csv --key-column id --value-column email
  psql -c 'copy invoices (id, body) to stdout' | ebb import --input-format copy --columns key,value
  gunzip < all.jsonl.gz | ebb import --tag restore-1`,
		Args: arguments(0, 1),
		ValidArgsFunction: func(*cobra.Command, []string, string) ([]string, cobra.ShellCompDirective) {
			return nil, cobra.ShellCompDirectiveDefault
		},
		RunE: a.connected(func(ctx context.Context, args []string) error {
			if len(args) == 0 && isTerminal(a.stdin) {
				return usagef("say what to import, as in ebb import invoices.jsonl")
			}
			return a.importFile(ctx, append(args, "-")[0], f)
		}),
	}
	flags := cmd.Flags()
	flags.StringVar(&a.tag, "tag", "", "label the writes (default $EBB_TAG, or import: and a checksum of the file, or of a pipe's first rows)")
	addInputFlags(cmd, &f.read)
	flags.Var(flags.Lookup("input-format").Value, "format", "another `name` for --input-format")
	flags.StringVar(&f.read.ValueColumn, "value-column", "value", "the `name` of the column or member that holds the value")
	flags.BoolVar(&f.dryRun, "dry-run", false, "check the file and write nothing")
	return cmd
}

func (a *app) importFile(ctx context.Context, path string, f importFlags) error {
	in := a.stdin
	if path != "-" {
		opened, err := a.open(path)
		if err != nil {
			return err
		}
		defer func() { _ = opened.Close() }()
		in = opened
	}
	var reach client.Reach
	if !f.dryRun && a.ca() != "" { // there are no logins without TLS
		var err error
		if reach, err = a.client.Reach(ctx); err != nil {
			return err
		}
	}
	none := bulk.NewExtent(reach)
	twice := rereader(in)
	if twice != nil {
		in = twice
	} else if !f.dryRun {
		return a.load(ctx, path, in, f.read, contents{keys: none}, none)
	}
	file, err := a.checkFile(ctx, in, f.read, none)
	switch {
	case err != nil:
		return fmt.Errorf("%s: %w\nNothing was written", fileName(path), err)
	case f.dryRun && a.json:
		return a.printJSON(object{"count": file.rows, "dry_run": true})
	case f.dryRun:
		a.printf("%s can be imported. Nothing was written.", text.Count(file.rows, "row"))
		return nil
	}
	if err := twice.Restart(); err != nil {
		return err
	}
	return a.load(ctx, path, in, f.read, file, none)
}

// rereader returns a reader that can read a regular file twice, or nil for a pipe.
func rereader(r io.Reader) *bulk.Rereader {
	f, ok := r.(*os.File)
	if !ok {
		return nil
	}
	info, statErr := f.Stat()
	twice, seekErr := bulk.NewRereader(f)
	if statErr != nil || seekErr != nil || !info.Mode().IsRegular() {
		return nil
	}
	return twice
}

// contents is what checking a file has shown. For a pipe it has no rows.
type contents struct {
	rows int64
	keys bulk.Extent
	sum  bulk.Checksum
}

func (a *app) checkFile(ctx context.Context, in io.Reader, opts bulk.ReadOptions, none bulk.Extent) (contents, error) {
	file := contents{keys: none}
	var rows atomic.Int64
	progress := a.startProgress(func(elapsed time.Duration) string { return "Checked " + showRate(rows.Load(), elapsed) })
	defer progress.stop()
	opts.Note = progress.note
	for row, err := range bulk.Read(in, opts) {
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return file, err
		}
		file.rows = rows.Add(1)
		file.keys.Add(row.Key)
		file.sum.Add(row)
	}
	return file, nil
}

// load writes the rows of in.
func (a *app) load(ctx context.Context, path string, in io.Reader, opts bulk.ReadOptions, file contents, none bulk.Extent) error {
	before, err := a.syncClock(ctx) // a client's writes are stamped above every time it has seen
	if err != nil {
		return err
	}
	loader := bulk.NewLoader(a.client)
	loader.Keys = none
	if loader.Tag = cmp.Or(a.tag, os.Getenv("EBB_TAG")); file.rows > 0 {
		loader.File = &file.sum
	}
	spans := func(keys bulk.Extent) []client.Span {
		if loader.Keys.Unwritable { // the user's rights have grown meanwhile
			return []client.Span{keys.Span()}
		}
		return keys.Spans()
	}
	rewind := func(keys bulk.Extent, filter client.Filter) string {
		return a.command(slices.Concat([]string{"rewind"}, spanArgs(spans(keys)), filterArgs(filter), []string{"--to", before.String()})...)
	}
	// rewindTries is for a second try too, which gets further. Of a pipe, that may be to any key.
	rewindTries := func() string {
		if loader.Tries != "" {
			return rewind(file.keys, client.Filter{TagPrefixes: []string{loader.Tries}})
		}
		return rewind(file.keys, client.Filter{Tags: []string{loader.Tag}})
	}
	progress := a.startProgress(func(elapsed time.Duration) string {
		done := loader.Rows.Load()
		if file.rows == 0 {
			return "Imported " + showRate(done, elapsed)
		}
		return fmt.Sprintf("Imported %d%%: %s", 100*done/file.rows, showRate(done, elapsed))
	})
	// A process that is killed has no last word.
	loader.Starting = func() { progress.note("Importing. If it is cut short, take it back with: " + rewindTries()) }
	if file.rows == 0 {
		opts.Note = progress.note
	}
	start := time.Now()
	err = loader.Load(ctx, bulk.Read(in, opts))
	progress.stop()
	if err != nil {
		partial := file.keys.Unwritable || file.rows == 0 && !spans(file.keys)[0].IsAll()
		return importFailure(fmt.Errorf("%s: %w", fileName(path), err), loader, rewindTries(), partial)
	}
	written := client.Filter{Tags: []string{loader.Tag}}
	if loader.File == nil || loader.Tries == "" { // only a whole file's checksum is a tag that no other rows will get
		written.Until = loader.At
	}
	a.done()
	switch rows := loader.Rows.Load(); {
	case rows == 0 && a.json:
		return a.printJSON(object{"count": 0, "tag": loader.Tag, "before": before, "at": before, "rewind": ""})
	case rows == 0:
		a.printf("The export has no rows. Nothing was written.")
	case a.json:
		return a.printJSON(object{"count": rows, "tag": loader.Tag, "before": before, "at": loader.At, "rewind": rewind(loader.Keys, written)})
	default:
		a.printf("Imported %s in %s, tagged %s", text.Count(rows, "row"), when.Rough(time.Since(start)), view.Tag(loader.Tag))
		a.printf("To take them back: %s", rewind(loader.Keys, written))
	}
	return nil
}

// importFailure says what a failed import has left behind. If partial, a try with more rights could write outside the rewind's spans.
func importFailure(err error, l *bulk.Loader, rewind string, partial bool) error {
	if l.Tried == 0 || l.Rows.Load() == 0 && !l.InDoubt.Load() {
		return fmt.Errorf("%w\nNothing was written", err)
	}
	var written string
	switch l.Done {
	case l.Tried:
		written = fmt.Sprintf("The %s up to line %d were written, and no others.", text.Count(l.Rows.Load(), "row"), l.Done)
	case 0:
		written = fmt.Sprintf("Some rows up to line %d may have been written, and no others.", l.Tried)
	default:
		written = fmt.Sprintf("All rows up to line %d were written, and perhaps some up to line %d.", l.Done, l.Tried)
	}
	what := "them back, now or after that"
	if l.Tries == "" { // nothing tells a second try from the tag's other writes
		what = "back all that has the tag " + view.Tag(l.Tag) + " from this import on"
	}
	if partial {
		what += ", within the keys that you may write now"
	}
	return unfinished("%w\n%s Importing again is safe. To take %s:\n  %s", err, written, what, rewind)
}
