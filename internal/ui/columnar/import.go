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

// ToJSONLines writes an object for each row, adding to count as it goes. Line N is row N.
// With keyed, the file must have a KeyColumn, and the object has a "key" and a "value".
func ToJSONLines(ctx context.Context, w io.Writer, file io.ReaderAt, size int64, keyed bool, count *atomic.Int64) (err error) {
	defer func() {
		if cause := recover(); cause != nil { // the library panics at some damage
			err = damaged(fmt.Errorf("%v", cause))
		}
	}()
	f, err := parquet.OpenFile(file, size, parquet.SkipBloomFilters(true), parquet.SkipPageIndex(true), parquet.ReadBufferSize(64<<10))
	if err != nil {
		return damaged(err)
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
		count.Add(int64(lines.rows))
	}
	if f.NumRows() == 0 {
		_, err = io.WriteString(w, bulk.NoRows)
	}
	return err
}

func damaged(err error) error {
	return &bulk.InputError{Err: fmt.Errorf("the Parquet file is cut off or damaged: %w", err)}
}

// batch is some rows, and the number of the first.
type batch struct {
	rows  []parquet.Row
	first int
}

func batches(f *parquet.File) iter.Seq2[batch, error] {
	return func(yield func(batch, error) bool) {
		const batchRows = 512
		read, buffer := 0, make([]parquet.Row, batchRows)
		for _, g := range f.RowGroups() {
			rows := g.Rows()
			for err := error(nil); !errors.Is(err, io.EOF); {
				var n int
				if n, err = rows.ReadRows(buffer); err != nil && !errors.Is(err, io.EOF) {
					yield(batch{}, errors.Join(damaged(err), rows.Close()))
					return
				}
				if !yield(batch{detached(buffer[:n]), read + 1}, nil) {
					_ = rows.Close()
					return
				}
				read += n
			}
			_ = rows.Close() // it only gives back memory
		}
		if int64(read) != f.NumRows() {
			yield(batch{}, damaged(fmt.Errorf("it has %d of its %d rows", read, f.NumRows())))
		}
	}
}

// detached copies rows out of the pages that the next read reuses.
func detached(rows []parquet.Row) []parquet.Row {
	count, size := 0, 0
	for _, row := range rows {
		for _, v := range row {
			if count++; v.Kind() == parquet.ByteArray || v.Kind() == parquet.FixedLenByteArray {
				size += len(v.ByteArray())
			}
		}
	}
	copies, values, data := make([]parquet.Row, len(rows)), make([]parquet.Value, 0, count), make([]byte, 0, size)
	for i, row := range rows {
		for _, v := range row {
			if v.Kind() == parquet.ByteArray || v.Kind() == parquet.FixedLenByteArray {
				data = append(data, v.ByteArray()...)
				v = parquet.ByteArrayValue(data[len(data)-len(v.ByteArray()):])
			}
			values = append(values, v)
		}
		copies[i] = values[len(values)-len(row):]
	}
	return copies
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
	rows int
	err  error
}

func (d *decoder) lines(b batch) (out lines) {
	for n, row := range b.rows {
		if out.text, out.err = d.appendLine(out.text, row); out.err != nil {
			return lines{err: &bulk.InputError{Err: fmt.Errorf("row %d: %w", b.first+n, out.err)}}
		}
		if n == 0 {
			out.text = slices.Grow(out.text, len(out.text)*len(b.rows)*9/8)
		}
	}
	out.rows = len(b.rows)
	return out
}

func (d *decoder) appendLine(dst []byte, row parquet.Row) (_ []byte, err error) {
	if len(row) != len(d.names) {
		return nil, errors.New("it is damaged")
	}
	if d.keyed {
		if dst, err = d.appendCell(append(dst, `{"key":`...), row, d.key); err != nil {
			return nil, err
		}
		dst = append(dst, `,"value":`...)
	}
	dst = append(dst, '{')
	for i := range row {
		if i == d.key {
			continue
		}
		if dst, err = d.appendCell(append(dst, d.prefixes[i]...), row, i); err != nil {
			return nil, err
		}
		dst = append(dst, ',')
	}
	if dst = append(bytes.TrimSuffix(dst, []byte(",")), '}'); d.keyed {
		dst = append(dst, '}')
	}
	return append(dst, '\n'), nil
}

func (d *decoder) appendCell(dst []byte, row parquet.Row, i int) ([]byte, error) {
	if row[i].IsNull() {
		return append(dst, "null"...), nil
	}
	dst, err := d.formats[i](dst, row[i])
	if err != nil {
		return nil, fmt.Errorf("%q %w", d.names[i], err)
	}
	return dst, nil
}
