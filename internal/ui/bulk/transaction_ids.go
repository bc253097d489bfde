package bulk

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"iter"
	"regexp"

	"github.com/ebbkv/ebb/client"
)

// AppendTransactionIDs reads the ids in a file. That is a list with one on each line, a listing of transactions as text
// or JSON, or a table with a column named id. It stops as soon as there are more than a rewind takes.
// The options may name another column. Its lines may have a title above them, which has no id.
func AppendTransactionIDs(ids []client.TransactionID, r io.Reader, opts ReadOptions) ([]client.TransactionID, error) {
	in, err := Decode(r, opts.Encoding)
	if err != nil {
		return nil, err
	}
	in = bufio.NewReaderSize(&withoutDoubtfulKeys{in: in}, in.Size())
	head, err := peek(in)
	if err != nil {
		return nil, err
	}
	described := opts.Columns != nil || opts.KeyColumn != ""
	opts.KeyColumn, opts.KeysOnly, opts.Encoding, opts.isRow = cmp.Or(opts.KeyColumn, "id"), true, "", idPattern.Match
	rows, before := Read(in, opts), len(ids)
	first := bytes.TrimLeft(head, " \t\r\n\",;")
	headless := !described && lacksHeader(first, opts)
	if headless {
		rows = idsWithoutHeader(in)
	} else if !described && bytes.HasPrefix(first, []byte("{")) && bytes.Contains(first, []byte("}\n")) && !bytes.Contains(bytes.ToLower(first), []byte(`"id"`)) {
		return nil, &InputError{1, errors.New(`there is no member "id"; for a history, jq -r .transaction gives the ids`)}
	} else if !described && len(first) > 0 && !startsJSON(first) && checkIsText(head) == nil && !bytes.Contains(bytes.ToLower(head), []byte("id")) {
		return nil, &InputError{1, errors.New("this is neither the id of a transaction, nor JSON, nor a header with a column named id")}
	}
	for row, err := range rows {
		if err != nil {
			return nil, err
		}
		var id client.TransactionID
		if err := id.UnmarshalText(bytes.Trim(row.Key, ` "`)); err != nil {
			if headless && len(ids) > before {
				err = fmt.Errorf("%w; if this line is a header, move it to the top", err)
			}
			return nil, &InputError{row.Line, err}
		}
		if ids = append(ids, id); len(ids) > client.MaxListedTransactions {
			return nil, &InputError{row.Line, fmt.Errorf("a rewind takes at most %d transactions", client.MaxListedTransactions)}
		}
	}
	if len(ids) == before {
		return nil, &InputError{Err: errors.New("it lists no transactions")}
	}
	return ids, nil
}

// lacksHeader reports whether a file starts with a row. One that starts with a digit and has no header has a malformed id there.
func lacksHeader(head []byte, opts ReadOptions) bool {
	line, _, _ := bytes.Cut(head, []byte("\n"))
	if len(line) == 0 || startsJSON(head) {
		return false
	}
	t, _ := findTable(head, opts)
	return idPattern.Match(line) || t == nil && '0' <= line[0] && line[0] <= '9'
}

// idsWithoutHeader yields the id on each line that is not blank.
func idsWithoutHeader(in io.Reader) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		lines := bufio.NewScanner(in)
		lines.Buffer(nil, maxListedLine)
		for n := 1; lines.Scan(); n++ {
			id, err := idCell(bytes.Trim(lines.Bytes(), " \t\r,;|\"")) // spreadsheets pad rows with empty cells
			if err != nil {
				yield(Row{}, &InputError{n, err})
				return
			} else if len(id) > 0 && !yield(Row{Key: id, Line: n}, nil) {
				return
			}
		}
		if lines.Err() != nil {
			yield(Row{}, lines.Err())
		}
	}
}

// idCell returns a line's first cell if that is an id, and otherwise its last. It refuses a line with several ids, since
// a repair that took only one would look complete.
func idCell(line []byte) ([]byte, error) {
	const delimiters = "\t,;|"
	end := bytes.IndexAny(line, delimiters)
	if bytes.IndexByte(line, '\r') >= 0 {
		return nil, errLoneReturn
	} else if end < 0 {
		return line, nil
	}
	// A listing's line starts with the timestamp that its id starts with. Its tag and values may hold anything, even other ids.
	first, last := bytes.Trim(line[:end], ` "`), bytes.Trim(line[bytes.LastIndexAny(line, delimiters)+1:], ` "`)
	if at, _, _ := bytes.Cut(last, []byte("-")); bytes.Equal(at, first) {
		return last, nil
	}
	if len(idPattern.FindAllIndex(line, 2)) > 1 {
		return nil, errors.New("there are several ids; put one on each line, or add a header that names their column id")
	} else if idPattern.Match(first) {
		return first, nil
	}
	return last, nil
}

var idPattern = regexp.MustCompile(`[0-9]-[0-9a-fA-F]{16}`)
