package bulk

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"iter"

	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/ebbkv/ebb/internal/keys"
)

// maxLine fits the largest key and value with every byte escaped.
const maxLine = 7 * keys.MaxValue

var (
	errLongLine = fmt.Errorf("the row is over %d MiB, and the limit for a value is %d MiB", maxLine>>20, keys.MaxValue>>20)
	errNotUTF8  = errors.New("the text is not UTF-8; save it as UTF-8 or name its encoding, as in --encoding windows-1252")
)

// Row is a key and value from a file. It owns its bytes.
type Row struct {
	Key, Value []byte
	Line       int
}

// InputError is a fault in the file, rather than in reading it.
type InputError struct {
	Line int // 0 if the fault is in the file as a whole
	Err  error
}

func (e *InputError) Error() string {
	if e.Line == 0 {
		return e.Err.Error()
	}
	return fmt.Sprintf("line %d: %v", e.Line, e.Err)
}

// ReadOptions describe a file. The zero value reads anything that Writer writes.
type ReadOptions struct {
	Format    Format
	Encoding  string // for a file without a byte order mark; empty for UTF-8
	Delimiter rune   // 0: whichever of , ; tab and | divides the header
	// The columns, or JSON members, to read; by default "key" and "value". Each may have a _base64 twin.
	KeyColumn, ValueColumn string
	NoVerify               bool         // skip the check of an export's seal
	Note                   func(string) // told of anything in the file that is left out; may be nil
}

// Decode turns a file into UTF-8 text. It obeys a byte order mark, and otherwise the named encoding.
func Decode(r io.Reader, encoding string) (io.Reader, error) {
	var fallback transform.Transformer = transform.Nop // unlike the UTF-8 decoder, it does not hide bad bytes
	if encoding != "" {
		enc, err := htmlindex.Get(encoding)
		if err != nil {
			return nil, &InputError{Err: fmt.Errorf("%q is not an encoding such as windows-1252 or utf-16le", encoding)}
		}
		if enc != unicode.UTF8 {
			fallback = enc.NewDecoder()
		}
	}
	return transform.NewReader(bufio.NewReaderSize(r, 1<<20), unicode.BOMOverride(fallback)), nil
}

// parser is one format's reader. next returns io.EOF after the last row.
type parser interface{ next() (Row, error) }

// Read yields the rows of a file in order. A failure is a last (Row{}, err).
func Read(r io.Reader, opts ReadOptions) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		var a audit
		p, err := newParser(r, opts, &a)
		for err == nil {
			var row Row
			if row, err = p.next(); err == nil {
				err = check(row)
			}
			if err == nil {
				a.read.add(row.Key, row.Value)
				if !yield(row, nil) {
					return
				}
			}
		}
		if errors.Is(err, io.EOF) {
			err = finish(&a, opts)
		}
		if err != nil {
			yield(Row{}, err)
		}
	}
}

func newParser(r io.Reader, opts ReadOptions, a *audit) (parser, error) {
	opts.KeyColumn, opts.ValueColumn = cmp.Or(opts.KeyColumn, "key"), cmp.Or(opts.ValueColumn, "value")
	if opts.Note == nil {
		opts.Note = func(string) {}
	}
	decoded, err := Decode(r, opts.Encoding)
	if err != nil {
		return nil, err
	}
	in := bufio.NewReaderSize(decoded, 64<<10)
	head, err := in.Peek(in.Size())
	if err != nil && (!errors.Is(err, io.EOF) || len(bytes.TrimSpace(head)) == 0) {
		return nil, err
	}
	first := bytes.TrimSpace(head)
	if opts.Format == JSONLines || opts.Format == "" && len(first) > 0 && (first[0] == '{' || first[0] == '[') {
		return newJSONParser(in, opts, a), nil
	}
	return newCSVParser(in, head, opts, a)
}

func check(row Row) error {
	var err error
	switch {
	case len(row.Key) == 0:
		err = errors.New("the key is empty")
	case len(row.Key) > keys.MaxKey:
		err = fmt.Errorf("the key has %d bytes, and the limit for a key is %d KiB", len(row.Key), keys.MaxKey>>10)
	case len(row.Value) > keys.MaxValue:
		err = fmt.Errorf("the value has %d bytes, and the limit for a value is %d MiB", len(row.Value), keys.MaxValue>>20)
	default:
		return nil
	}
	return &InputError{row.Line, err}
}

func finish(a *audit, opts ReadOptions) error {
	if err := a.verdict(); err != nil && !opts.NoVerify {
		return &InputError{Err: err}
	}
	// An export that failed before its first line leaves an empty file.
	if a.read.rows == 0 && a.ended == 0 {
		return &InputError{Err: errors.New("there are no rows in it")}
	}
	return nil
}

func decodeBase64(name string, b []byte) ([]byte, error) {
	decoded, err := base64.StdEncoding.AppendDecode([]byte{}, b)
	if err != nil {
		return nil, fmt.Errorf("%s_base64 is not base64: %w", name, err)
	}
	return decoded, nil
}
