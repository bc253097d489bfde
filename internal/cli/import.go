package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"slices"
	"sync"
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

// importGC is the collector's percentage while files are decoded or checked, which makes much garbage and keeps next to nothing.
const importGC = 400

type importFlags struct {
	read                         bulk.ReadOptions
	dryRun, resume, allowRepeats bool
	documents                    *bulk.Documents
	statesTypes                  bool
}

func importCommand(a *app) *cobra.Command {
	f := importFlags{documents: new(bulk.Documents)}
	cmd := &cobra.Command{
		Use:   "import [FILE...]",
		Short: "Load keys or whole tables from JSON, CSV, Parquet or the output of a SQL shell",
		Long: `Load keys from files or standard input: JSON with "key" and "value", or a table with those columns.
Other bytes go in "key_base64" and "value_base64". A key that appears twice is refused, unless you add --allow-repeats.

With --key, each row of a table is stored whole, as a JSON document. Numbers keep their digits, and NULLs are null.
The first rows decide each column's type, unless --type states it. A later cell that does not fit is refused.

A file that could be read in two ways is refused until --input-format says what it is:

  jsonl     an object on each line
  json      one array of objects
  csv       quoted cells, as a spreadsheet saves them with any delimiter
  plain     no quoting, as from sqlite3 -tabs or psql -A
  copy      backslash escapes, as from PostgreSQL's COPY, of a table or of JSON objects
  aligned   padded columns, as psql and sqlite3 -box print them

Files are checked before anything is written; a pipe is written as it comes. An import is not atomic,
but its writes share a tag, and it prints the rewind that takes them back. If it stops partway, the exit
code is 7. Importing the same rows again is safe, and the first try's rewind takes back both,
within the keys that the first could write. With --resume, the second try leaves out what the first wrote.

Files go quicker than a pipe, since many parts of them are written at once. Before a large import, an
administrator's command also splits the ranges that it will fill, so that all nodes share the work.`,
		Example: `  ebb import invoices.jsonl
  ebb import dump/*.csv --resume
  ebb import invoices.csv --key 'invoice/{tenant}/{number:08}' --type zip=string
  ebb import customers.csv --key-column id --value-column email
  psql -c 'copy invoices (id, body) to stdout' | ebb import --input-format copy --columns key,value
  gunzip < all.jsonl.gz | ebb import --tag restore-1`,
		Args: arguments(0, -1),
		ValidArgsFunction: func(*cobra.Command, []string, string) ([]string, cobra.ShellCompDirective) {
			return nil, cobra.ShellCompDirectiveDefault
		},
		RunE: a.connected(func(ctx context.Context, args []string) error {
			if len(args) == 0 && isTerminal(a.stdin) {
				return usagef("say what to import, as in ebb import invoices.jsonl")
			}
			if len(args) == 0 {
				args = []string{"-"}
			}
			if f.documents.Key != nil {
				f.read.Documents = f.documents
			} else if f.statesTypes {
				return usagef("--type needs --key")
			}
			f.read.Unique = !f.allowRepeats
			return a.importFiles(ctx, args, f)
		}),
	}
	flags := cmd.Flags()
	a.addForceFlag(cmd)
	flags.StringVar(&a.tag, "tag", "", "label the writes (default $EBB_TAG, or import: and a checksum of the file, or of a pipe's first rows)")
	addInputFlags(cmd, &f.read)
	flags.Var(flags.Lookup("input-format").Value, "format", "another `name` for --input-format")
	flags.StringVar(&f.read.ValueColumn, "value-column", "value", "the `name` of the column or member that holds the value")
	flags.Func("key", "store whole rows under keys made by a `template`, such as 'invoice/{tenant}/{number:08}', which pads to 8 digits", func(typed string) (err error) {
		f.documents.Key, err = bulk.ParseKeyTemplate(typed)
		return err
	})
	addTypeFlag(cmd, "with --key, the type of a table's column, as `column=type`: string, number, boolean or json", func(column, typed string) error {
		if f.statesTypes = true; !slices.Contains(bulk.CellTypes, bulk.CellType(typed)) {
			return errors.New("the type is string, number, boolean or json")
		}
		f.documents.State(column, bulk.CellType(typed))
		return nil
	})
	cmd.MarkFlagsMutuallyExclusive("key", "key-column")
	cmd.MarkFlagsMutuallyExclusive("key", "value-column")
	flags.BoolVar(&f.dryRun, "dry-run", false, "check the file and write nothing")
	flags.BoolVar(&f.allowRepeats, "allow-repeats", false, "if a key appears twice, let the later row or file win")
	flags.BoolVar(&f.resume, "resume", false, "go on from where an import of the same files stopped on this machine")
	return cmd
}

func (a *app) importFiles(ctx context.Context, paths []string, f importFlags) error {
	files, pipe, err := a.importInputs(paths)
	if err != nil {
		return err
	}
	if pipe != nil {
		defer func() { _ = pipe.Close() }()
		if f.resume {
			return usagef("--resume needs files, and %s is a pipe", fileName(paths[0]))
		}
	}
	if pipe == nil {
		release, err := convertParquet(ctx, a, files, &f.read)
		defer release()
		if err != nil {
			return fmt.Errorf("%w\nNothing was written", err)
		}
	}
	var reach client.Reach
	if !f.dryRun && a.ca() != "" { // there are no logins without TLS
		if reach, err = a.client.Reach(ctx); err != nil {
			return err
		}
	}
	m := &importer{app: a, importFlags: f, files: files, pipe: pipe, pipeName: fileName(paths[0]), none: bulk.NewExtent(reach)}
	if m.contents = (&bulk.Contents{Keys: m.none}); pipe == nil || f.dryRun {
		err = m.check(ctx)
	}
	switch {
	case err != nil:
		return fmt.Errorf("%w\nNothing was written", err)
	case f.dryRun && a.json:
		return a.printJSON(object{"count": m.contents.Rows, "dry_run": true})
	case f.dryRun:
		a.printf("%s can be imported. Nothing was written.", text.Count(m.contents.Rows, "row"))
		return nil
	}
	return m.load(ctx)
}

// importer is one run of the command. It reads either files or a pipe.
type importer struct {
	*app
	importFlags
	files    []bulk.File
	pipe     io.Reader
	pipeName string
	// none is an extent of no keys.
	none bulk.Extent
	// contents has no rows for a pipe, except in a dry run.
	contents *bulk.Contents
}

func (m *importer) check(ctx context.Context) (err error) {
	m.refuseErased(ctx)
	var rows atomic.Int64
	progress := m.startProgress(func(elapsed time.Duration) string { return "Checked " + showRate(rows.Load(), elapsed) })
	defer progress.stop()
	var noted sync.Map
	m.read.Note = func(note string) {
		if _, again := noted.LoadOrStore(note, true); !again {
			progress.note(note)
		}
	}
	defer debug.SetGCPercent(debug.SetGCPercent(importGC))
	if m.pipe == nil {
		m.contents, err = bulk.Check(ctx, m.files, m.read, m.none, &rows)
		return err
	}
	for row, err := range bulk.Read(m.pipe, m.read) {
		if err = cmp.Or(err, m.none.Admit(row), ctx.Err()); err != nil {
			return fmt.Errorf("%s: %w", m.pipeName, err)
		}
		m.contents.Rows = rows.Add(1)
	}
	return nil
}

// refuseErased has the check refuse the rows of erased keys. A dry run needs no cluster, nor an import the meta range, so it may have to do without.
func (m *importer) refuseErased(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, m.timeout/4)
	defer cancel()
	erasures, err := m.client.Erasures(ctx)
	if err != nil {
		m.notef("The rows are not checked for erased keys: %v", err)
	}
	var erased []client.Span
	for _, e := range erasures {
		erased = append(erased, e.Spans...)
	}
	m.none.Refuse(erased)
}

// prepare readies the cluster for the files, and begins the record of what has been written of them.
func (m *importer) prepare(ctx context.Context, tag string, nodes int, now client.Timestamp) (*bulk.Progress, error) {
	cluster, err := m.client.ClusterID(ctx)
	if err != nil {
		return nil, err
	}
	record := bulk.NewProgress(cluster, tag, m.contents)
	if m.resume {
		if err := cmp.Or(record.Resume(), record.Verify(ctx, m.client, m.contents)); err != nil {
			return nil, err
		}
		if record.Before == 0 {
			m.notef("No import of these rows into this cluster was cut short on this machine, so all are written.")
		}
	}
	err = m.contents.SplitAhead(ctx, m.client, nodes, func(splits int) { m.notef("Making %s for the rows.", text.Count(splits, "range")) })
	if ctx.Err() != nil {
		return nil, ctx.Err()
	} else if err != nil {
		m.notef("The ranges could not be split and spread ahead, so the import may be slower: %v", err)
	}
	if err := record.Begin(now); err != nil && m.contents.Large() {
		m.notef("If this import is cut short, it cannot be resumed: %v", err)
	}
	return record, nil
}

// load writes the rows.
func (m *importer) load(ctx context.Context) error {
	a, file := m.app, m.contents
	before, err := a.syncClock(ctx) // a client's writes are stamped above every time it has seen
	if err != nil {
		return err
	}
	registry, err := a.client.Nodes(ctx)
	if err != nil {
		return err
	}
	nodes := max(1, len(slices.DeleteFunc(registry, func(n client.Node) bool { return n.State != client.Active })))
	loader, start := bulk.NewLoader(a.client, nodes), time.Now()
	loader.Keys, loader.At, loader.Tag = m.none, before, cmp.Or(a.tag, os.Getenv("EBB_TAG"))
	var record *bulk.Progress
	if m.pipe == nil {
		if record, err = m.prepare(ctx, loader.Tag, nodes, before); err != nil {
			return fmt.Errorf("%w\nNothing was written", err)
		}
		before = record.Before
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
			return rewind(file.Keys, client.Filter{TagPrefixes: []string{loader.Tries}})
		}
		return rewind(file.Keys, client.Filter{Tags: []string{loader.Tag}})
	}
	progress := a.startProgress(func(elapsed time.Duration) string {
		done := loader.Rows.Load()
		if file.Rows == 0 {
			return "Imported " + showRate(done, elapsed)
		}
		return fmt.Sprintf("Imported %d%%: %s", 100*done/file.Rows, showRate(done, elapsed))
	})
	// A process that is killed has no last word.
	loader.Starting = func() { progress.note("Importing. If it is cut short, take it back with: " + rewindTries()) }
	again := "Importing again is safe."
	if m.pipe != nil {
		m.read.Note = progress.note
		if err = loader.Load(ctx, bulk.ReadPipe(m.pipe, m.read)); err != nil {
			err = fmt.Errorf("%s: %w", m.pipeName, err)
		}
	} else if err = loader.LoadFiles(ctx, file, record); record.Close() && err != nil && loader.Rows.Load() > 0 {
		again = "Importing again is safe, and --resume goes on from here."
	} else {
		record.Remove()
	}
	progress.stop()
	if err != nil {
		partial := file.Keys.Unwritable || file.Rows == 0 && !spans(file.Keys)[0].IsAll()
		return importFailure(err, loader, file.Rows, again, rewindTries(), partial)
	}
	if loader.Ahead.Count > 0 {
		return countersAhead(loader, rewindTries())
	}
	written := client.Filter{Tags: []string{loader.Tag}}
	if m.pipe != nil || loader.Tries == "" { // only a whole file's checksum is a tag that no other rows will get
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

// countersAhead ends an import that has written all that it may.
func countersAhead(l *bulk.Loader, rewind string) error {
	left := fmt.Sprintf("%.200q is a counter, and is past the number in its row. The import left %s like that, since numbers could be issued twice; an administrator can force the write.",
		l.Ahead.First, text.Count(l.Ahead.Count, "counter"))
	if l.Rows.Load() == l.Ahead.Count {
		return usagef("%s\nNothing was written", left)
	}
	return unfinished("%s\nAll other rows were written, so there is no need to import again. To take them back:\n  %s", left, rewind)
}

// importFailure says what a failed import has left behind. If partial, a try with more rights could write outside the rewind's spans.
func importFailure(err error, l *bulk.Loader, checked int64, again, rewind string, partial bool) error {
	if l.Rows.Load() == 0 && !l.InDoubt.Load() {
		return fmt.Errorf("%w\nNothing was written", err)
	}
	var written string
	switch {
	case checked > 0:
		written = fmt.Sprintf("Of the %s, at least %d%% were written, in no particular order.", text.Count(checked, "row"), 100*l.Rows.Load()/checked)
	case l.Done == l.Tried:
		written = fmt.Sprintf("The %s up to line %d were written, and no others.", text.Count(l.Rows.Load(), "row"), l.Done)
	case l.Done == 0:
		written = fmt.Sprintf("Some rows up to line %d may have been written, and no others.", l.Tried)
	default:
		written = fmt.Sprintf("All rows up to line %d were written, and perhaps some up to line %d.", l.Done, l.Tried)
	}
	what := "them back, now or after that"
	if errors.Is(err, client.ErrErased) {
		again, what = "Take the erased keys out of the rows before you import again.", "back what was written"
	} else if errors.Is(err, client.ErrInvalid) {
		again = "That row will be refused each time, so correct it or take it out before you import again."
	}
	if l.Tries == "" { // nothing tells a second try from the tag's other writes
		what = "back all that has the tag " + view.Tag(l.Tag) + " from this import on"
	}
	if partial {
		what += ", within the keys that you may write now"
	}
	return unfinished("%w\n%s %s To take %s:\n  %s", err, written, again, what, rewind)
}
