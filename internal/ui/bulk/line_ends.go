package bulk

import (
	"bytes"
	"cmp"
	"errors"
	"strings"
)

// This file keeps the ends of a table's lines apart from its values. A list of keys needs little of that, since no key may end in a space.

var (
	errUnendedRow = errors.New("the last row has no line end, so it may be cut off; export it again, " +
		"or if it is whole, as some spreadsheets save it, add the line end or pass --no-verify")
	errLastReturn = errors.New("the line ends in a carriage return, which may or may not be part of the value; " +
		"export the table as CSV, or if it is not, remove it from every line")
	errFirstReturn = errors.New("the first row ends in a carriage return and this one does not, so it may be part of that row's value; " +
		"export the table as CSV, or if it is not, remove it from every line")
	errInnerReturn = errors.New("the carriage return before a line feed in the cell may be part of it, or have come with the file's line ends; " +
		"pass --input-format csv to keep it, or remove it from every line")
	errBlankLine = errors.New("the blank line may or may not be a line feed at the edge of a value; " +
		"export the table as CSV, or if it is not, remove the blank lines")
)

// endsInCRLF reports whether the first row of some text does.
func (t *table) endsInCRLF(text []byte) bool {
	quotes := 0
	for line := range bytes.Lines(text) {
		if quotes += bytes.Count(line, []byte(`"`)); t.format != CSV || quotes%2 == 0 {
			return bytes.HasSuffix(line, []byte("\r\n"))
		}
	}
	return false
}

// checkLineEnd refuses a row of a table without quoting, given with its line end, if that leaves its last value in doubt.
func (t *table) checkLineEnd(line []byte) error {
	line, ended := bytes.CutSuffix(line, []byte("\n"))
	if !ended && !t.mayBeUnended {
		return errUnendedRow
	}
	if t.format == Aligned || t.value.text != len(t.header)-1 {
		return nil
	}
	if t.crlf {
		var found bool
		if line, found = bytes.CutSuffix(line, []byte("\r")); !found && t.text == nil {
			return errFirstReturn
		}
	}
	if bytes.HasSuffix(line, []byte("\r")) {
		return errLastReturn
	}
	return nil
}

// checkBlankLine refuses a line of white space that a shell without quoting prints for a value that begins or ends with a line feed.
func (t *table) checkBlankLine(line []byte) error {
	atEdge := t.value.text == 0 || t.value.text == len(t.header)-1
	if atEdge && (t.format == Plain || t.format == "") && !bytes.ContainsRune(line, t.delimiter) {
		return errBlankLine
	}
	return nil
}

// checkRecordEnds refuses a record of CSV if its line ends leave it in doubt. raw ends with that record. An export's seal settles all such doubts.
func (t *table) checkRecordEnds(record []string, raw []byte) error {
	if t.seal >= 0 {
		return nil
	}
	// Even a closing quote may be the first of a doubled one.
	if !bytes.HasSuffix(raw, []byte("\n")) && !t.mayBeUnended {
		var trial chunk
		if err := t.parseRecord(&trial, record, 0); err != nil || len(trial.rows) > 0 {
			return cmp.Or(err, errUnendedRow)
		}
	}
	for i, cell := range record {
		if t.crlf && !t.formatIsNamed && t.uses(i) && strings.Contains(cell, "\r\n") {
			return errInnerReturn
		}
	}
	return nil
}

// restoreReturns puts back the carriage returns that package csv drops before the line feeds in a record's cells. raw ends with that record.
func restoreReturns(record []string, raw []byte) {
	raw = bytes.TrimSuffix(raw, []byte("\n"))
	for i := len(record) - 1; i >= 0; i-- {
		lines := strings.Split(record[i], "\n")
		for n := len(lines) - 2; n >= 0; n-- {
			if raw = raw[:bytes.LastIndexByte(raw, '\n')]; bytes.HasSuffix(raw, []byte("\r")) {
				lines[n] += "\r"
			}
		}
		record[i] = strings.Join(lines, "\n")
	}
}
