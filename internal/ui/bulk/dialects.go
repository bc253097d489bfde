package bulk

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/ebbkv/ebb/internal/base/text"
)

// This file divides the lines of the tables that SQL shells write.
//
// Three formats share the tab and the bar, and nothing in a file says which it is. The cell "paid" has quotes from sqlite3 and
// none from a spreadsheet, and C:\\new has two backslashes from either but one from COPY. So unless the user names the format,
// a row is read only if every format that could have written it means the same by it. Each row is judged alone, so that a
// pipe needs no look ahead, and a row's meaning does not depend on its neighbours.

// split returns the cells of a line, in any format but CSV.
func (t *table) split(line []byte) ([]string, error) {
	if t.format == Aligned {
		return t.layout.cells(line), nil
	}
	if t.format == Copy {
		return t.splitCopy(string(line))
	}
	cells := strings.Split(string(line), string(t.delimiter))
	for i := 0; i < len(cells) && t.format == ""; i++ {
		switch cell, used := cells[i], t.uses(i); {
		case strings.HasPrefix(cell, `"`) && (used || !quotedCell.MatchString(cell)):
			return nil, fmt.Errorf("the quotes in %.60s may or may not be part of the text; "+
				"pass --input-format csv if a spreadsheet saved the file, or --input-format plain if a SQL shell wrote it", text.Message(cell))
		case used && strings.Contains(cell, `\`) && copyCell.MatchString(cell):
			return nil, fmt.Errorf("the backslashes in %.60s may or may not be escapes; "+
				"pass --input-format copy if the file is from COPY or mysql, or --input-format plain to keep them", text.Message(cell))
		}
	}
	return cells, nil
}

var (
	quotedCell = regexp.MustCompile(`^"([^"]|"")*"$`)
	// copyCell matches what COPY or mysql could have written. They escape nothing else.
	copyCell = regexp.MustCompile(`^(\\N|([^\\]|\\[\\bfnrtv0])*)$`)
	escapes  = map[byte]byte{'b': '\b', 'f': '\f', 'n': '\n', 'r': '\r', 't': '\t', 'v': '\v', '0': 0, '\\': '\\'}
)

func (t *table) splitCopy(line string) (cells []string, _ error) {
	if line == `\.` { // the end of the data in a dump
		return nil, nil
	}
	delimiter := string(t.delimiter)
	var cell []byte
	for line != "" {
		if rest, found := strings.CutPrefix(line, delimiter); found {
			cells, cell, line = append(cells, string(cell)), cell[:0], rest
			continue
		}
		if line[0] != '\\' {
			cell, line = append(cell, line[0]), line[1:]
			continue
		}
		if line = line[1:]; line == "" {
			return nil, errors.New("the line ends in a backslash")
		}
		switch meant, known := escapes[line[0]]; {
		case strings.HasPrefix(line, delimiter):
			cell, line = append(cell, delimiter...), line[len(delimiter):]
		case known, !t.uses(len(cells)):
			cell, line = append(cell, meant), line[1:]
		case line[0] == 'N' && t.documents != nil:
			cell, line = append(cell, null...), line[1:]
		case line[0] == 'N':
			return nil, fmt.Errorf(`%q is NULL (\N); use coalesce for an empty value, or leave the row out`, t.header[len(cells)])
		default:
			return nil, fmt.Errorf("COPY writes no backslash before %.1q; pass --input-format plain to keep backslashes", line)
		}
	}
	return append(cells, string(cell)), nil
}

// layout says how the lines of an Aligned table are divided.
type layout struct {
	// bar divides the cells, and if framed it also begins and ends each line. Empty means |.
	bar    string
	framed bool
	// starts, for a table without bars, has the character at which each column starts.
	starts []int
}

var (
	rule   = regexp.MustCompile(`^[-+|: \x{2500}-\x{257f}]*[-\x{2500}]{2}[-+|: \x{2500}-\x{257f}]*\s*$`)
	dashes = regexp.MustCompile(`-+`)
)

// isRule reports whether a line is one that is drawn under a header, or around a table.
func isRule(line []byte) bool { return rule.Match(line) }

func layoutOf(header, under []byte) (l layout) {
	for _, bar := range []string{"│", "|"} {
		if bytes.Contains(header, []byte(bar)) {
			return layout{bar: bar, framed: bytes.HasPrefix(bytes.TrimSpace(header), []byte(bar))}
		}
	}
	if !isRule(under) {
		return layout{starts: []int{0}}
	}
	for _, run := range dashes.FindAllIndex(under, -1) {
		l.starts = append(l.starts, run[0])
	}
	return l
}

// cells returns those of a line without their padding, or nil for a rule.
func (l layout) cells(line []byte) (cells []string) {
	switch row, bar := string(line), cmp.Or(l.bar, "|"); {
	case isRule(line):
	case footer.MatchString(row) || !utf8.ValidString(row) && l.starts != nil:
		cells = []string{row}
	case l.framed:
		// A line that was cut off has lost its last bar, and so comes out a cell short.
		cells = strings.Split(strings.TrimPrefix(strings.TrimSpace(row), bar), bar)
		cells = cells[:len(cells)-1]
	case l.starts == nil:
		cells = strings.Split(row, bar)
	default:
		rest := []rune(row)
		cells = make([]string, len(l.starts))
		for i, start := range slices.Backward(l.starts) {
			start = min(start, len(rest))
			cells[i], rest = string(rest[start:]), rest[:start]
		}
	}
	for i := range cells {
		cells[i] = strings.Trim(cells[i], " \r\n")
	}
	return cells
}
