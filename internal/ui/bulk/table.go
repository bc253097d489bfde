package bulk

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"
)

// table reads the rows under a header.
type table struct {
	// format is empty if the file could be CSV, Plain or Copy. A row is then refused unless they agree on it.
	format    Format
	delimiter rune
	layout    layout   // of an Aligned table
	header    []string // trimmed and in lower case
	width     int      // how many cells a row must have

	key, value column
	seal       int // the column that marks an export, or -1
	// documents, if not nil, makes the rows. key is then the key's first column, and value the last of all.
	documents *documentColumns

	// crlf says that its rows end in CRLF, and mayBeUnended that the last one need not end at all.
	crlf, mayBeUnended bool
	formatIsNamed      bool // by the user
	// quotesText says that the header and the first rows have all their text in quotes, as from R.
	quotesText bool

	// The header's line number, its text, and the text above it. The texts are valid until the file is read further.
	line        int
	text, above []byte
}

func (t *table) uses(i int) bool {
	return t.documents != nil || i == t.key.text || i == t.key.binary || i == t.value.text || i == t.value.binary || i == t.seal
}

// cut relies on CSV's quotes coming in pairs: a line feed ends a row if an even number of them precede it.
// If a quote is stray, the chunk that holds it still starts at a row, and parse reports it.
func (t *table) cut(text []byte) int {
	if t.format != CSV {
		return wholeLines(text)
	}
	quotes := bytes.Count(text, []byte(`"`))
	for end := len(text); end > 0; {
		start := bytes.LastIndexByte(text[:end], '\n')
		if quotes -= bytes.Count(text[start+1:end], []byte(`"`)); quotes%2 == 0 {
			return start + 1
		}
		end = start
	}
	return 0
}

func (t *table) parse(c *chunk, text []byte, first int) error {
	if t.format == CSV {
		return t.parseCSV(c, text, first)
	}
	number := first
	for line := range bytes.Lines(text) {
		if err := t.parseLine(c, line, number); err != nil {
			return &InputError{number, err}
		}
		number++
	}
	return nil
}

// parseLine takes a line with its end.
func (t *table) parseLine(c *chunk, line []byte, number int) error {
	if len(bytes.TrimSpace(line)) == 0 {
		return t.checkBlankLine(line)
	}
	record, err := t.split(bytes.TrimRight(line, "\r\n"))
	if err == nil && len(record) >= t.width && (len(record) > 1 || !footer.MatchString(record[0])) {
		err = t.checkLineEnd(line)
	}
	if err == nil && t.documents != nil && t.format != Copy {
		err = t.markNulls(record, func(int) bool { return false })
	}
	if err != nil {
		return err
	}
	return t.parseRecord(c, record, number)
}

func (t *table) parseCSV(c *chunk, text []byte, first int) error {
	records := csv.NewReader(bytes.NewReader(text))
	records.Comma, records.FieldsPerRecord, records.ReuseRecord = t.delimiter, -1, true
	hasReturns := t.seal < 0 && bytes.Contains(text, []byte("\r\n"))
	atLine, lineStart := 1, 0 // a line of text, and its offset
	for {
		record, err := records.Read()
		if bad, ok := errors.AsType[*csv.ParseError](err); ok {
			return &InputError{first + bad.StartLine - 1, fmt.Errorf(`%w; a field with a quote in it goes in quotes, with that quote doubled, unless you pass --input-format plain`, bad.Err)}
		}
		if err != nil { // the end, since text is in memory
			return nil
		}
		raw := text[:records.InputOffset()]
		if hasReturns {
			restoreReturns(record, raw)
		}
		if t.documents != nil {
			err = t.markNulls(record, func(cell int) bool {
				line, column := records.FieldPos(cell)
				for ; atLine < line; atLine++ {
					lineStart += bytes.IndexByte(text[lineStart:], '\n') + 1
				}
				return bytes.HasPrefix(text[min(lineStart+column-1, len(text)):], []byte(`"`))
			})
		}
		line, _ := records.FieldPos(0)
		if err = cmp.Or(t.checkRecordEnds(record, raw), err); err == nil {
			err = t.parseRecord(c, record, first+line-1)
		}
		if err != nil {
			return &InputError{first + line - 1, err}
		}
	}
}

var footer = regexp.MustCompile(`^\((\d{1,18}) rows?\)$`)

func (t *table) parseRecord(c *chunk, record []string, line int) (err error) {
	switch {
	case !slices.ContainsFunc(record, func(cell string) bool { return (cell != null || t.format == Copy) && strings.TrimSpace(cell) != "" }):
		return nil
	case len(record) == 1 && footer.MatchString(record[0]):
		rows, _ := strconv.ParseUint(footer.FindStringSubmatch(record[0])[1], 10, 64)
		c.audit.merge(audit{footers: 1, footed: rows})
		return nil
	case len(record) < t.width:
		return fmt.Errorf("the row has %d of the header's %d fields; is the file cut off, or a cell broken over lines?", len(record), len(t.header))
	case t.seal >= 0 && slices.EqualFunc(record, t.header, isNamed):
		if !isEmptyExport(record[t.seal]) {
			c.audit.begun++
		}
		return nil
	case t.seal < 0 && t.isHeader(record):
		return errors.New("this repeats the header, as where two files were joined; give each file by itself, or if it is data give the columns other names")
	}
	for i, cell := range record {
		if i == 0 && t.header[0] == "" && t.documents != nil && cell != null && strings.Trim(cell, "0123456789") != "" {
			return errNotRowNumber(cell)
		}
		if cell != "" && cell != null && i > 0 && (i >= len(t.header) || t.header[i] == "") || i >= len(t.header) && t.format != CSV {
			return fmt.Errorf("field %d has no name in the header; a value with %q in it needs CSV, and double quotes", i+1, t.delimiter)
		}
	}
	if t.seal >= 0 && t.seal < len(record) && record[t.seal] != "" {
		// Until 0.6.0 the seal had a row to itself.
		if err := c.audit.mark(record[t.seal]); err != nil || t.cell(record, t.key.text)+t.cell(record, t.key.binary) == "" {
			return err
		}
	}
	if t.documents != nil {
		return t.documents.add(c, record, line)
	}
	row := Row{Line: line}
	if row.Key, err = t.field(record, t.key); err != nil {
		return err
	}
	if t.seal < 0 && t.cell(record, t.key.text) != "" {
		if err := checkVisible(row.Key); err != nil {
			return fmt.Errorf("%w; remove it, or if it belongs there give the key in a column %s_base64", err, t.key.name)
		}
	}
	if row.Value, err = t.field(record, t.value); err != nil {
		return err
	}
	return c.add(row)
}

func isNamed(cell, name string) bool {
	return strings.EqualFold(strings.TrimSpace(strings.TrimPrefix(cell, "\ufeff")), name) || name == sealName && isEmptyExport(cell)
}

func isEmptyExport(header string) bool { return strings.Contains(header, emptySealName) }

// isHeader reports whether a row names the column of keys and another of the header's, in any order. The rows under it may have theirs swapped.
func (t *table) isHeader(record []string) bool {
	names := func(name string) bool {
		return slices.ContainsFunc(record, func(cell string) bool { return isNamed(cell, name) })
	}
	key := t.header[t.key.last()]
	return names(key) && (t.width == 1 || slices.ContainsFunc(t.header, func(name string) bool { return name != key && name != "" && names(name) }))
}

func (t *table) field(record []string, c column) ([]byte, error) {
	switch plain, binary := t.cell(record, c.text), t.cell(record, c.binary); {
	case plain != "" && binary != "":
		return nil, fmt.Errorf("both %s and %s_base64 are filled in", c.name, c.name)
	case binary != "":
		return decodeBase64(c.name, []byte(binary))
	case !utf8.ValidString(plain):
		return nil, errNotUTF8
	default:
		return []byte(plain), nil
	}
}

func (t *table) cell(record []string, i int) string {
	switch {
	case i < 0:
		return ""
	case t.seal >= 0:
		return strings.TrimPrefix(record[i], string(textMark))
	default:
		return record[i]
	}
}
