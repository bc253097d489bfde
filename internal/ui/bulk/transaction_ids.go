package bulk

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"iter"

	"github.com/ebbkv/ebb/client"
)

// AppendTransactionIDs reads the ids in a file. That is a list with one on each line, a listing of transactions as text
// or JSON, or a table with a column named id. It stops as soon as there are more than a rewind takes.
func AppendTransactionIDs(ids []client.TransactionID, r io.Reader) ([]client.TransactionID, error) {
	in, err := Decode(r, "")
	if err != nil {
		return nil, err
	}
	head, err := peek(in)
	if err != nil {
		return nil, err
	}
	rows, before := Read(in, ReadOptions{KeyColumn: "id", KeysOnly: true}), len(ids)
	if first := bytes.TrimLeft(head, " \t\r\n\""); len(first) > 0 && '0' <= first[0] && first[0] <= '9' {
		rows = lastCells(in)
	} else if len(first) > 0 && !startsJSON(first) && checkIsText(head) == nil && !bytes.Contains(bytes.ToLower(head), []byte("id")) {
		return nil, &InputError{1, errors.New("this is neither the id of a transaction, nor JSON, nor a header with a column named id")}
	}
	for row, err := range rows {
		if err != nil {
			return nil, err
		}
		var id client.TransactionID
		if err := id.UnmarshalText(bytes.Trim(row.Key, ` "`)); err != nil {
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

// lastCells yields what follows the last tab of each line that is not blank.
func lastCells(in io.Reader) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		lines := bufio.NewScanner(in)
		lines.Buffer(nil, maxListedLine)
		for n := 1; lines.Scan(); n++ {
			line := bytes.TrimSpace(lines.Bytes())
			if len(line) > 0 && !yield(Row{Key: line[bytes.LastIndexByte(line, '\t')+1:], Line: n}, nil) {
				return
			}
		}
		if lines.Err() != nil {
			yield(Row{}, lines.Err())
		}
	}
}
