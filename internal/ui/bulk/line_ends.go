package bulk

import (
	"bytes"
	"errors"
	"strings"
)

// This file keeps the ends of a table's lines apart from its values. A list of keys needs little of that, since no key may end in a space.

var (
	errUnendedRow = errors.New("the last row has no line end, so it may be cut off: COPY and SQL shells end every row; " +
		"export it again, or if it is whole add the line end or pass --no-verify")
	errLastReturn = errors.New("the line ends in a carriage return, which may or may not be part of the value; " +
		"export the table as CSV, or if it is not, remove it from every line")
)

const noteUnendedCSV = "the last row has no line end, which CSV allows; if a database wrote the file, it is cut off"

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
	if t.crlf {
		line = bytes.TrimSuffix(line, []byte("\r"))
	}
	if t.format != Aligned && t.value.text == len(t.header)-1 && bytes.HasSuffix(line, []byte("\r")) {
		return errLastReturn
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
