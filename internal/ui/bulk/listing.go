package bulk

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strconv"
)

var keyColumn = ReadOptions{KeyColumn: "key", ValueColumn: "value", KeysOnly: true}

// IsTable reports whether a file is an export, or CSV whose first line names a column of keys. If not, it is a listing,
// whose columns are divided by tabs and whose rows can hold any text.
func IsTable(in *bufio.Reader) (bool, error) {
	head, err := peek(in)
	if err != nil {
		return false, err
	}
	start := bytes.TrimSpace(head)
	if bytes.HasPrefix(start, []byte("{")) {
		return bytes.HasPrefix(start, []byte(`{"`+sealName+`"`)) || bytes.Contains(start, []byte("\n{\""+sealName+`"`)), nil
	}
	p, above, line := findHeader(head, keyColumn)
	if p == nil {
		return false, nil
	}
	first := len(bytes.Trim(above, " \r\n"+string(p.delimiter))) == 0
	return p.seal >= 0 || first && !bytes.ContainsRune(line, '\t'), nil
}

var errMayBeHeader = errors.New("this may be a table's header or a key: " +
	`start a table with its header and divide it by commas, as in "key," for one column; or write the key in double quotes and key as "k\x65y"`)

// CheckListed refuses a line of a listing that could be a table's header, however far down it is. Ebb's listings have none.
func CheckListed(line []byte) error {
	cells := bytes.Split(line, []byte("\t"))
	if slices.ContainsFunc(cells, namesKeys) || len(cells) == 1 && LooksLikeHeader(line) {
		return errMayBeHeader
	}
	return nil
}

// namesKeys reports whether a cell, quoted or not, could be the name of a table's column of keys.
func namesKeys(cell []byte) bool {
	cell = bytes.Trim(cell, "\" \r\n")
	return bytes.EqualFold(cell, []byte("key")) || bytes.EqualFold(cell, []byte("key_base64"))
}

// Unmistakable rewrites the line of a listing that begins at dst[start], if CheckListed could take it for a header of tabs or of one column.
// It escapes a letter of each cell that could name the column of keys. Quotes would not do, since tables have them too.
func Unmistakable(dst []byte, start int) []byte {
	for cell := range bytes.SplitSeq(dst[start:], []byte("\t")) {
		if namesKeys(cell) {
			return append(dst[:start], escapeNames(dst[start:])...)
		}
	}
	return dst
}

func escapeNames(line []byte) []byte {
	cells := bytes.Split(line, []byte("\t"))
	for i, cell := range cells {
		if !namesKeys(cell) {
			continue
		}
		if cell[0] != '"' {
			cell = strconv.AppendQuote(nil, string(cell))
		}
		at := bytes.IndexAny(cell, "eE")
		cells[i] = fmt.Appendf(nil, `%s\x%x%s`, cell[:at], cell[at], cell[at+1:])
	}
	return bytes.Join(cells, []byte("\t"))
}

// LooksLikeHeader reports whether a key must be quoted in a listing, lest it be divided into a header's cells.
func LooksLikeHeader(key []byte) bool {
	if !bytes.ContainsAny(key, ",;|") || !bytes.Contains(bytes.ToLower(key), []byte("key")) {
		return false
	}
	p, _, _ := findHeader(key, keyColumn)
	return p != nil
}
