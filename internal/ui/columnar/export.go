package columnar

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"
	"sync/atomic"
	"unicode/utf8"

	"github.com/parquet-go/parquet-go"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/document"
	"github.com/ebbkv/ebb/internal/base/inorder"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/ui/bulk"
)

// groupBytes is how much of the rows makes one row group. The first group decides the columns. It is a variable for tests.
var groupBytes = 8 << 20

// MisfitError names a row that the columns cannot hold.
type MisfitError struct {
	Key []byte
	Err error
}

func (e *MisfitError) Error() string { return fmt.Sprintf("%s: %v", text.Short(e.Key, 200), e.Err) }

var errNotDocument = errors.New("its value is not a JSON object, so it has no columns; export such keys as jsonl or csv")

// Export writes a snapshot, adding to count as it goes. The columns are those stated and those of the first rows, which it tells to note.
// If it fails, the output has no footer, and no program reads it.
func Export(w io.Writer, snapshot bulk.Snapshot, stated []Column, note func(string), count *atomic.Int64) error {
	e := exporter{out: w, snapshot: snapshot, stated: stated, note: note}
	for g, err := range inorder.Map(e.groups(), e.fill) {
		if err = cmp.Or(err, g.err); err != nil {
			return err
		}
		rows, err := g.writer.Commit()
		if err != nil {
			return err
		}
		count.Add(rows)
	}
	if e.file == nil {
		if err := e.begin(nil); err != nil {
			return err
		}
	}
	return e.file.Close()
}

type exporter struct {
	out      io.Writer
	snapshot bulk.Snapshot
	stated   []Column
	note     func(string)

	// These are set before the first group is filled.
	columns []Column
	place   map[string]int
	file    *parquet.GenericWriter[any]
}

type rowGroup struct {
	rows   []client.Row
	writer *parquet.ConcurrentRowGroupWriter
	err    error
}

func (e *exporter) groups() iter.Seq2[rowGroup, error] {
	return func(yield func(rowGroup, error) bool) {
		for rows, err := range inorder.Batches(e.snapshot.All(), groupBytes, bulk.RowSize) {
			if err == nil && e.file == nil {
				err = e.begin(rows)
			}
			if err != nil {
				yield(rowGroup{}, err)
				return
			}
			if !yield(rowGroup{rows: rows, writer: e.file.BeginRowGroup()}, nil) {
				return
			}
		}
	}
}

// begin chooses the columns.
func (e *exporter) begin(first []client.Row) error {
	e.place = map[string]int{}
	column := func(name string) *Column {
		if _, known := e.place[name]; !known {
			e.place[name], e.columns = len(e.columns), append(e.columns, Column{Name: name})
		}
		return &e.columns[e.place[name]]
	}
	for _, row := range first {
		if err := eachField(row.Value, func(name, value []byte) error {
			if len(e.columns) > mostColumns {
				return fmt.Errorf("the documents so far have over %d different fields; export them as jsonl", mostColumns)
			}
			c := column(string(name))
			c.Type = c.Type.widened(value)
			return nil
		}); err != nil {
			return &MisfitError{row.Key, err}
		}
	}
	// One number's places may leave a decimal no room for another's whole digits.
	for _, row := range first {
		_ = eachField(row.Value, func(name, value []byte) error { // the loop above has met any error
			if c := &e.columns[e.place[string(name)]]; c.Type.kind == decimal && value[0] != 'n' {
				if _, fits := c.Type.value(value); !fits {
					c.Type = Type{kind: json}
				}
			}
			return nil
		})
	}
	for _, c := range e.stated {
		*column(c.Name) = c
	}
	var chosen []string
	for i := range e.columns {
		c := &e.columns[i]
		if c.Type = cmp.Or(c.Type, Type{kind: str}); !slices.Contains(e.stated, *c) {
			chosen = append(chosen, fmt.Sprintf("%s=%s", text.Value(c.Name), c.Type))
		}
	}
	if len(chosen) > 0 {
		e.note("The first rows give these types, which --type changes: " + strings.Join(chosen, " "))
	}
	options := append(footerOptions(e.columns), schemaOf(e.columns), parquet.Compression(&parquet.Snappy), parquet.KeyValueMetadata("ebb_as_of", e.snapshot.At().String()))
	e.file = parquet.NewGenericWriter[any](e.out, options...)
	return nil
}

func eachField(object []byte, visit func(name, value []byte) error) (err error) {
	if object = document.Trim(object); len(object) == 0 || object[0] != '{' || !utf8.Valid(object) || !document.Split(object, func(quoted, value []byte) {
		if name, exact := document.Unquote(quoted); !exact || len(name) == 0 || string(name) == KeyColumn {
			err = fmt.Errorf("no column can have the name of its field %.80s; export it as jsonl", quoted)
		} else if err == nil {
			err = visit(name, value)
		}
	}) {
		return errNotDocument
	}
	return err
}

// fillRows is how many are converted at a time.
const fillRows = 256

func (e *exporter) fill(g rowGroup) rowGroup {
	cells := slices.Collect(slices.Chunk(make([]parquet.Value, fillRows*(1+len(e.columns))), fillRows))
	seen := make([]bool, len(e.columns))
	for some := range slices.Chunk(g.rows, fillRows) {
		for n, row := range some {
			if err := e.convert(cells, n, seen, row); err != nil {
				return rowGroup{err: &MisfitError{row.Key, err}}
			}
		}
		for i, column := range g.writer.ColumnWriters() {
			if _, err := column.WriteRowValues(cells[i][:len(some)]); err != nil {
				return rowGroup{err: err}
			}
		}
	}
	return rowGroup{writer: g.writer, err: g.writer.Flush()}
}

// convert fills in the nth cell of the keys' column and of each other.
func (e *exporter) convert(cells [][]parquet.Value, n int, seen []bool, row client.Row) error {
	if !utf8.Valid(row.Key) {
		return errors.New("its key is not text; export it as jsonl or csv")
	}
	cells[0][n] = parquet.ByteArrayValue(row.Key)
	for i := range e.columns {
		cells[i+1][n], seen[i] = parquet.Value{}, false
	}
	i := -1
	return eachField(row.Value, func(name, value []byte) error {
		known := true
		if i++; i >= len(e.columns) || e.columns[i].Name != string(name) { // most documents have their fields in one order
			i, known = e.place[string(name)]
		}
		switch {
		case known && seen[i]:
			return fmt.Errorf("it has the field %q twice", name)
		case value[0] == 'n':
		case !known:
			return fmt.Errorf("it has the field %q, and the first rows do not; add %s", name, typeFlag(name, Type{}.widened(value)))
		default:
			v, fits := e.columns[i].Type.value(value)
			if !fits || value[0] == '"' && e.columns[i].Type.isNumber() && !slices.Contains(e.stated, e.columns[i]) {
				return fmt.Errorf("its %q is %s, which the type %s cannot hold; correct it, or add %s",
					name, text.Short(value, 60), e.columns[i].Type, typeFlag(name, e.columns[i].Type.instead(value)))
			}
			cells[i+1][n] = v.Level(0, 1, i+1)
		}
		if known {
			seen[i] = true
		}
		return nil
	})
}

// instead returns a type to advise for a value that does not fit.
func (t Type) instead(value []byte) Type {
	if wider := t.widened(value); wider != t {
		return wider
	}
	return Type{kind: json}
}

func typeFlag(name []byte, t Type) string {
	return text.Command("--type", fmt.Sprintf("%s=%s", name, t))
}
