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
	"slices"
	"unicode"
	"unicode/utf8"

	"github.com/ebbkv/ebb/internal/base/keys"
)

// maxLine fits the largest key and value with every byte escaped.
const maxLine = 7 * keys.MaxValue

// maxListedLine fits a line of any of Ebb's listings, which may have several values.
const maxListedLine = 4 * keys.MaxTxnBytes

var errNotUTF8 = errors.New("the text is not UTF-8; save it as UTF-8 or name its encoding, as in --encoding windows-1252")

func errLongRow(limit int) error {
	return fmt.Errorf("the row is over %d MiB: it has a stray quote, or a value over the limit of %d MiB", limit>>20, keys.MaxValue>>20)
}

// Row is a key and value from a file. Its bytes are never reused.
type Row struct {
	Key, Value []byte
	Line       int
	// MayBeCells says that the file was taken for a List, and that this key could also be a row of a table.
	MayBeCells bool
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

// ReadOptions describe a file. The zero value reads anything that Export writes.
type ReadOptions struct {
	Format    Format
	Encoding  string // for a file without a byte order mark; empty for UTF-8
	Delimiter rune   // 0: whichever of , ; tab and | divides the header
	// Columns, if not nil, names the columns of a table that has no header.
	Columns []string
	// The columns, or JSON members, to read; by default "key" and "value". Each may have a _base64 twin.
	KeyColumn, ValueColumn string
	Documents              *Documents   // if not nil, whole rows are stored, in place of those columns
	NoVerify               bool         // skip the checks of an export's seal, and of the last row's end
	Unique                 bool         // refuse a key that two rows have
	KeysOnly               bool         // the file is a list of keys, and any values are passed over
	Note                   func(string) // told of anything in the file that is left out; may be nil
	// isRow, if set, tells a row from a title by the text of its line.
	isRow     func(line []byte) bool
	partition Partition
}

func (o ReadOptions) quiet() ReadOptions {
	o.Note = nil
	return o
}

// Read yields the rows of a file in order. A failure is a last (Row{}, err).
func Read(r io.Reader, opts ReadOptions) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		seen := newRepeats(opts, nil)
		defer seen.close()
		readRows(r, opts, seen)(yield)
	}
}

// readRows adds the rows to seen. It may yield one whose repeat it finds only at the end.
func readRows(r io.Reader, opts ReadOptions, seen *repeats) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		var repeat error
		wanted := true
		err := readChunks(r, opts, func(c *chunk) bool {
			var n int
			n, repeat = seen.add(0, c.rows)
			for _, row := range c.rows[:n] {
				if wanted = yield(row, nil); !wanted {
					return false
				}
			}
			return repeat == nil
		})
		if err = cmp.Or(repeat, err); err == nil && wanted {
			err = seen.search()
		}
		if err != nil && wanted {
			yield(Row{}, err)
		}
	}
}

func readChunks(r io.Reader, opts ReadOptions, each func(*chunk) bool) error {
	opts.KeyColumn, opts.ValueColumn = cmp.Or(opts.KeyColumn, "key"), cmp.Or(opts.ValueColumn, "value")
	if opts.Note == nil {
		opts.Note = func(string) {}
	}
	var total audit
	parts, err := open(r, opts, &total)
	if err != nil {
		return err
	}
	var ignored []string
	for c, err := range parts {
		if err != nil {
			return err
		}
		total.merge(c.audit)
		for _, name := range c.ignored {
			if !opts.KeysOnly && addName(&ignored, name) {
				opts.Note(fmt.Sprintf("leaving out the member %.80q", name))
			}
		}
		if !each(c) {
			return nil
		}
		if bad, ok := errors.AsType[*InputError](c.err); ok && errors.Is(bad.Err, errOpenObject) && total.begun > total.ended {
			bad.Err = errors.New("the export is cut off in the middle of a row")
		}
		if c.err != nil {
			return c.err
		}
	}
	return finish(&total, opts)
}

// addName adds to a short list of distinct names, and reports whether it did.
func addName(names *[]string, name string) bool {
	if len(*names) == 10 || slices.Contains(*names, name) {
		return false
	}
	*names = append(*names, name)
	return true
}

// open finds a file's format, and reads its header if it has one.
func open(r io.Reader, opts ReadOptions, total *audit) (iter.Seq2[*chunk, error], error) {
	in, err := Decode(r, opts.Encoding)
	if err != nil {
		return nil, err
	}
	head, err := peek(in)
	if err != nil {
		return nil, err
	}
	if err := checkIsText(head); err != nil {
		return nil, &InputError{Err: err}
	}
	limit := maxLine
	if opts.KeysOnly {
		limit = maxListedLine
	}
	first := bytes.TrimSpace(head)
	total.empty = string(head) == NoRows
	switch guess := opts.Format == "" && opts.Columns == nil; {
	case opts.Format == Decoded:
		return chunks(in, decodedSyntax{opts.Documents, opts.partition}, 1, limit), nil
	case opts.Format == JSONLines || len(first) == 0 && !opts.mayBeList() && opts.Format != List ||
		(guess || opts.Format == Copy && opts.Columns == nil) && bytes.HasPrefix(first, []byte("{")):
		return chunks(in, newJSONSyntax(opts, head, errDoubledInLines), 1, limit), nil
	case opts.Format == JSONArray || guess && startsArray(first):
		if bytes.ContainsRune(first, '\n') { // COPY would have escaped that
			opts.Format = JSONArray
		}
		return newJSONSyntax(opts, head, errDoubledInArray).array(in, limit), nil
	case opts.Format == List && !opts.KeysOnly:
		return nil, &InputError{Err: errors.New("a list has only keys, and an import needs values too")}
	case opts.Format == List:
		return chunks(in, listSyntax{}, 1, limit), nil
	}
	t, start := findTable(head, opts)
	if t == nil && opts.mayBeList() {
		return chunks(in, listSyntax{guessed: true}, 1, limit), nil
	} else if t == nil {
		return nil, &InputError{1, explainNoHeader(head, opts)}
	}
	if err := t.checkTitles(opts); err != nil {
		return nil, err
	}
	if err := t.checkHeader(opts); err != nil {
		return nil, &InputError{t.line, err}
	}
	// Without a header, only quotes or escapes show that a carriage return is no part of a value.
	t.crlf = t.endsInCRLF(t.text) || t.text == nil && (t.format == CSV || t.format == Copy) && t.endsInCRLF(head)
	t.mayBeUnended, t.formatIsNamed = opts.NoVerify || opts.KeysOnly && t.format != Copy, opts.Format != ""
	if t.documents != nil {
		rows := head[start:]
		if len(head) == in.Size() {
			rows = rows[:t.cut(rows)]
		}
		if err := opts.Documents.chooseTypes(t, rows, opts.Note); err != nil {
			return nil, &InputError{t.line, err}
		}
	}
	if isEmptyExport(string(t.text)) {
		total.empty = true
	} else if t.seal >= 0 {
		total.begun++
	}
	firstLine := bytes.Count(head[:start], []byte("\n")) + 1
	_, err = in.Discard(start)
	return chunks(in, t, firstLine, limit), err
}

// mayBeList reports whether a file without a header can be taken for a List, since nothing has said that it is a table.
func (o ReadOptions) mayBeList() bool {
	return o.KeysOnly && o.Format == "" && o.Delimiter == 0 && o.Columns == nil && o.KeyColumn == "key"
}

// checkIsText names the usual files that are not, for which "not UTF-8" would be no help.
func checkIsText(head []byte) error {
	switch {
	case bytes.HasPrefix(head, []byte("\x1f\x8b")):
		return errors.New("it is compressed with gzip; pipe it through gunzip")
	case bytes.HasPrefix(head, []byte("PK\x03\x04")), bytes.HasPrefix(head, []byte("\xd0\xcf\x11\xe0")):
		return errors.New("it is a workbook or an archive; save the sheet as CSV UTF-8")
	case StartsAsParquet(head):
		return errors.New("it is Parquet, which only ebb import reads, and not from a pipe or beside other formats")
	}
	return nil
}

// peek returns the start of a file, which shows its format.
func peek(in *bufio.Reader) ([]byte, error) {
	head, err := in.Peek(in.Size())
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return head, err
}

func check(row Row) error {
	switch {
	case len(row.Key) == 0:
		return errors.New("the key is empty")
	case len(row.Key) > keys.MaxKey:
		return fmt.Errorf("the key has %d bytes, and the limit for a key is %d KiB", len(row.Key), keys.MaxKey>>10)
	case len(row.Value) > keys.MaxValue:
		return fmt.Errorf("the value has %d bytes, and the limit for a value is %d MiB", len(row.Value), keys.MaxValue>>20)
	default:
		return nil
	}
}

// checkVisible refuses a key that is not what a person who looks at the file would take it for. It would name another key.
func checkVisible(key []byte) error {
	first, _ := utf8.DecodeRune(key)
	last, _ := utf8.DecodeLastRune(key)
	switch {
	case unicode.IsSpace(first) || unicode.IsSpace(last):
		return fmt.Errorf("the key %.80q starts or ends with a space", key)
	case unicode.Is(unicode.Join_Control, first) || unicode.Is(unicode.Join_Control, last) || bytes.ContainsFunc(key, isStray):
		return fmt.Errorf("the key %.80q has an invisible character", key)
	}
	return nil
}

// isStray reports whether a character shows nothing, other than those that emoji and some scripts are spelt with.
func isStray(r rune) bool {
	const firstTag = 0xe0000
	return unicode.IsControl(r) && !unicode.IsSpace(r) || r > unicode.MaxASCII && r < firstTag && unicode.Is(unicode.Cf, r) && !unicode.Is(unicode.Join_Control, r)
}

func finish(a *audit, opts ReadOptions) error {
	if err := a.verdict(); err != nil && !opts.NoVerify {
		return &InputError{Err: err}
	}
	// An export that failed before its first line leaves an empty file.
	if a.read.rows == 0 && a.ended == 0 && !a.empty && !opts.KeysOnly {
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
