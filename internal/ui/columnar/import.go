package columnar

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"sync/atomic"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/parquet-go/parquet-go"

	"github.com/ebbkv/ebb/internal/base/inorder"
	"github.com/ebbkv/ebb/internal/ui/bulk"
)

// IsParquet reports whether a file begins as Parquet does.
func IsParquet(file io.ReaderAt) bool {
	var head [5]byte
	_, err := file.ReadAt(head[:], 0)
	return err == nil && bulk.StartsAsParquet(head[:])
}

// IsExport reports whether Ebb wrote a Parquet file.
func IsExport(file io.ReaderAt, size int64) bool {
	f, err := open(file, size)
	return err == nil && isExport(f)
}

// Decode writes a file's rows in the format bulk.Decoded, adding to count as it goes. Line N is row N.
// With keyed, the file must have a KeyColumn, which gives the keys.
func Decode(ctx context.Context, w io.Writer, file io.ReaderAt, size int64, keyed bool, count *atomic.Int64) (err error) {
	defer catchDamage(&err)
	f, err := open(file, size)
	if err != nil {
		return err
	}
	d, err := newDecoder(f.Schema(), keyed)
	if err != nil {
		return &bulk.InputError{Err: err}
	}
	for lines, err := range inorder.Map(batches(f), d.lines) {
		if err = cmp.Or(err, lines.err, ctx.Err()); err == nil {
			_, err = w.Write(lines.text)
		}
		if err != nil {
			return err
		}
		count.Add(lines.rows)
	}
	if f.NumRows() == 0 {
		_, err = io.WriteString(w, bulk.NoRows)
	}
	return err
}

func damaged(err error) error {
	return &bulk.InputError{Err: fmt.Errorf("the Parquet file is cut off or damaged: %w", err)}
}

// catchDamage is deferred, since the library panics at some.
func catchDamage(err *error) {
	if cause := recover(); cause != nil {
		*err = damaged(fmt.Errorf("%v", cause))
	}
}

// A batch ends at about so many cells or bytes. A dictionary lets a tiny page stand for gigabytes.
const batchCells, batchBytes = 1 << 14, 4 << 20

// batch is some rows, as a part of one page of each column, and the number of the first. Pages are left to the collector, since they are shared.
type batch struct {
	pages       []parquet.Page
	first, rows int64
}

func batches(f *parquet.File) iter.Seq2[batch, error] {
	return func(yield func(batch, error) bool) {
		var read int64
		for _, g := range f.RowGroups() {
			columns := make([]columnReader, len(g.ColumnChunks()))
			for i, chunk := range g.ColumnChunks() {
				columns[i].pages = chunk.Pages()
			}
			for end := read + g.NumRows(); read < end; {
				b, err := nextBatch(columns, read+1, end-read)
				if !yield(b, err) || err != nil {
					return
				}
				read += b.rows
			}
			for i := range columns {
				if err := columns[i].fill(); !errors.Is(err, io.EOF) {
					yield(batch{}, damaged(cmp.Or(err, errors.New("a column has more cells than there are rows"))))
					return
				}
				_ = columns[i].pages.Close() // it only gives back memory
			}
		}
		if read != f.NumRows() {
			yield(batch{}, damaged(fmt.Errorf("it has %d of its %d rows", read, f.NumRows())))
		}
	}
}

// columnReader goes through one column of a row group.
type columnReader struct {
	pages parquet.Pages
	rest  parquet.Page
	// cellBytes is the mean of the present page, or the most in its dictionary, which is longestEntry.
	cellBytes, longestEntry int64
}

// fill leaves some cells in rest.
func (c *columnReader) fill() (err error) {
	for err == nil && (c.rest == nil || c.rest.NumRows() == 0) {
		if c.rest, err = c.pages.ReadPage(); err == nil {
			c.measure()
		}
	}
	return err
}

// measure needs a whole page, since a slice reports the size of that.
func (c *columnReader) measure() {
	dictionary := c.rest.Dictionary()
	if dictionary == nil {
		c.cellBytes = c.rest.Size() / max(1, c.rest.NumRows())
		return
	}
	if c.longestEntry == 0 {
		for i := range int32(dictionary.Len()) {
			c.longestEntry = max(c.longestEntry, textBytes(dictionary.Index(i)))
		}
	}
	c.cellBytes = c.longestEntry
}

// textBytes is about what a cell takes as JSON.
func textBytes(v parquet.Value) int64 {
	if v.Kind() == parquet.ByteArray {
		return int64(len(v.ByteArray())) + 2
	}
	return 12
}

func nextBatch(columns []columnReader, first, most int64) (batch, error) {
	b := batch{first: first, rows: min(most, int64(1+batchCells/len(columns)))}
	rowBytes := int64(1)
	for i := range columns {
		if err := columns[i].fill(); err != nil {
			return b, damaged(err)
		}
		b.rows, rowBytes = min(b.rows, columns[i].rest.NumRows()), rowBytes+columns[i].cellBytes
	}
	b.rows = min(b.rows, 1+batchBytes/rowBytes)
	for i, c := range columns {
		b.pages, columns[i].rest = append(b.pages, c.rest.Slice(0, b.rows)), c.rest.Slice(b.rows, c.rest.NumRows())
	}
	return b, nil
}

// cells returns the values of each column.
func (b batch) cells() ([][]parquet.Value, error) {
	columns := slices.Collect(slices.Chunk(make([]parquet.Value, int(b.rows)*len(b.pages)), int(b.rows)))
	for i, page := range b.pages {
		for values, rest := page.Values(), columns[i]; len(rest) > 0; {
			n, err := values.ReadValues(rest)
			if rest = rest[n:]; n == 0 || err != nil && !errors.Is(err, io.EOF) {
				return nil, damaged(cmp.Or(err, io.ErrNoProgress))
			}
		}
	}
	return columns, nil
}

type decoder struct {
	names    []string
	prefixes [][]byte // each name as JSON, and a colon
	formats  []formatter
	key      int  // the KeyColumn, or -1
	keyed    bool // each line has that apart from the document
}

func newDecoder(schema *parquet.Schema, keyed bool) (*decoder, error) {
	d := &decoder{keyed: keyed}
	for _, f := range schema.Fields() {
		format, err := formatterOf(f)
		if err != nil {
			return nil, fmt.Errorf("the column %q %w", f.Name(), err)
		}
		quoted, err := jsontext.AppendQuote(nil, f.Name())
		if err != nil || slices.Contains(d.names, f.Name()) {
			return nil, fmt.Errorf("the name of the column %q is repeated, or is not text", f.Name())
		}
		d.names, d.prefixes, d.formats = append(d.names, f.Name()), append(d.prefixes, append(quoted, ':')), append(d.formats, format)
	}
	if d.key = slices.Index(d.names, KeyColumn); keyed && d.key < 0 {
		return nil, fmt.Errorf("say how its columns make a key, as in --key 'invoice/{%s}'", append(d.names, "id")[0])
	}
	return d, nil
}

type lines struct {
	text []byte
	rows int64
	err  error
}

func (d *decoder) lines(b batch) (out lines) {
	defer catchDamage(&out.err)
	columns, err := b.cells()
	if err != nil {
		return lines{err: err}
	}
	size := int64(0)
	for i, cells := range columns {
		for _, v := range cells {
			size += textBytes(v) + int64(len(d.prefixes[i])+4)
		}
	}
	out = lines{text: make([]byte, 0, size), rows: b.rows}
	for row := range b.rows {
		if out.text, err = d.appendLine(out.text, columns, row); err != nil {
			return lines{err: &bulk.InputError{Err: fmt.Errorf("row %d: %w", b.first+row, err)}}
		}
	}
	return out
}

func (d *decoder) appendLine(dst []byte, columns [][]parquet.Value, row int64) (_ []byte, err error) {
	if d.keyed {
		if dst, err = d.appendCell(dst, d.key, &columns[d.key][row]); err != nil {
			return nil, err
		}
	}
	dst = append(dst, "\t{"...)
	for i := range d.names {
		if i == d.key {
			continue
		}
		if dst, err = d.appendCell(append(dst, d.prefixes[i]...), i, &columns[i][row]); err != nil {
			return nil, err
		}
		dst = append(dst, ',')
	}
	return append(bytes.TrimSuffix(dst, []byte(",")), "}\n"...), nil
}

func (d *decoder) appendCell(dst []byte, column int, v *parquet.Value) ([]byte, error) {
	if v.IsNull() {
		return append(dst, "null"...), nil
	}
	dst, err := d.formats[column](dst, *v)
	if err != nil {
		return nil, fmt.Errorf("%q %w", d.names[column], err)
	}
	return dst, nil
}
