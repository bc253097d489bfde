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
)

// This file finds a table's header, and from that its delimiter and its format.

// column says where a header has a field's text and its base64; -1 for nowhere.
type column struct {
	name         string
	text, binary int
}

func findColumn(header []string, name string) column {
	lower := strings.ToLower(strings.TrimSpace(name))
	return column{name, slices.Index(header, lower), slices.Index(header, lower+"_base64")}
}

func (c column) last() int { return max(c.text, c.binary) }

// titleLines is how many lines may come before the header.
const titleLines = 19

func (o ReadOptions) delimiters() []rune {
	if o.Delimiter != 0 {
		return []rune{o.Delimiter}
	}
	return []rune{'\t', '|', ';', ','} // the rarest in text first
}

// findTable returns the table that a file's head begins, and the offset of its first row. It returns nil if no line names the columns.
func findTable(head []byte, opts ReadOptions) (_ *table, start int) {
	if opts.Columns != nil {
		return tableWithoutHeader(head, opts), 0
	}
	number := 0
	for line := range bytes.Lines(head) {
		above := head[:start]
		number, start = number+1, start+len(line)
		next, _, _ := bytes.Cut(head[start:], []byte("\n"))
		if t := tableUnder(line, next, opts); t != nil {
			if t.line, t.above, t.text = number, above, line; opts.mayBeList() && t.mayBeKeys() {
				break
			}
			return t, start
		}
		if number > titleLines {
			break
		}
	}
	return nil, 0
}

func tableWithoutHeader(head []byte, opts ReadOptions) *table {
	first, _, _ := bytes.Cut(bytes.TrimLeft(head, "\r\n"), []byte("\n"))
	candidates := opts.delimiters()
	fits := slices.IndexFunc(candidates, func(d rune) bool { return len(opts.Columns) > 1 && len(headerCells(first, d)) == len(opts.Columns) })
	if fits < 0 {
		fits = len(candidates) - 1
	}
	return newTable(opts.Columns, candidates[fits], opts)
}

// tableUnder returns the table that a line is the header of, or nil.
func tableUnder(line, next []byte, opts ReadOptions) *table {
	if opts.Format == Aligned || opts.Format == "" && isRule(next) {
		layout := layoutOf(line, next)
		if t := newTable(layout.cells(line), '|', opts); t != nil {
			t.format, t.layout = Aligned, layout
			return t
		}
	}
	for _, d := range opts.delimiters() {
		if d != '\t' && opts.mayBeList() && bytes.ContainsRune(line, '\t') { // a listing's values may hold any text
			break
		}
		if t := newTable(headerCells(line, d), d, opts); t != nil {
			if t.seal >= 0 || bytes.ContainsRune(line, '"') { // only CSV has quotes in a header
				t.format = cmp.Or(t.format, CSV)
			}
			return t
		}
	}
	return nil
}

func headerCells(line []byte, delimiter rune) []string {
	r := csv.NewReader(bytes.NewReader(line))
	r.Comma, r.LazyQuotes = delimiter, true
	cells, _ := r.Read() // a line that cannot be read names no column
	return cells
}

// newTable returns nil unless the names include the columns that are needed.
func newTable(names []string, delimiter rune, opts ReadOptions) *table {
	t := &table{format: opts.Format, delimiter: delimiter, value: column{text: -1, binary: -1}}
	for i, name := range names {
		if t.header = append(t.header, headerName(name)); t.header[i] != "" && t.header[i] != sealName {
			t.width = i + 1
		}
	}
	if t.key, t.seal = findColumn(t.header, opts.KeyColumn), slices.Index(t.header, sealName); !opts.KeysOnly || t.seal >= 0 { // a seal sums the values too
		t.value = findColumn(t.header, opts.ValueColumn)
	}
	if opts.Documents != nil {
		if t.documents = opts.Documents.columnsOf(names, t.header, opts.partition); t.documents == nil {
			return nil
		}
		t.key, t.value = column{text: t.documents.firstKeyCell, binary: -1}, column{text: len(names) - 1, binary: -1}
	}
	if t.key.last() < 0 || t.value.last() < 0 && !opts.KeysOnly {
		return nil
	}
	if len(names) == 1 && opts.Delimiter == 0 {
		t.delimiter = '\t'
	} else if delimiter != '\t' && delimiter != '|' { // SQL shells use those two, and quote only when they write CSV
		t.format = cmp.Or(t.format, CSV)
	}
	return t
}

// mayBeKeys reports whether the header and the lines above it could as well be a list, in which one key happens to have the word "key".
// Titles come from spreadsheets, which do not divide cells by bars. Over a single column, only their spaces tell them from keys.
func (t *table) mayBeKeys() bool {
	if t.seal >= 0 || t.format == Aligned || t.delimiter != '|' && len(t.header) > 1 {
		return false
	}
	for line := range bytes.Lines(t.above) {
		if line = bytes.TrimSpace(line); len(line) > 0 && !bytes.ContainsRune(line, ' ') && !bytes.HasPrefix(line, []byte("sep=")) {
			return true
		}
	}
	return false
}

var errLoneReturn = errors.New("lines end in a lone carriage return; save it as CSV UTF-8, not Macintosh CSV")

func explainNoHeader(head []byte, opts ReadOptions) error {
	first, _, _ := bytes.Cut(bytes.TrimSpace(head), []byte("\n"))
	if first = bytes.TrimSpace(first); bytes.ContainsRune(first, 0) {
		return errNotUTF8
	}
	if bytes.ContainsRune(first, '\r') {
		return errLoneReturn
	}
	columns, flags, example := fmt.Sprintf("the columns %q and %q", opts.KeyColumn, opts.ValueColumn), "--key-column and --value-column", "key,value"
	if opts.KeysOnly {
		columns, flags, example = fmt.Sprintf("the column %q", opts.KeyColumn), "--key-column", "key,reason"
	}
	if opts.Documents != nil {
		var names []string
		for _, f := range opts.Documents.Key.fields {
			names = append(names, strconv.Quote(f.column))
		}
		columns, flags, example = "the key's "+strings.Join(names, " and "), "another --key", "tenant,number,total"
	} else if !opts.KeysOnly {
		flags += ", or --key to store whole rows"
	}
	if opts.Columns != nil {
		return fmt.Errorf("--columns must name %s", columns)
	}
	return fmt.Errorf("expected a header with %s, not %.80q; pass %s, or if there is no header name every column, as in --columns %s", columns, first, flags, example)
}

func headerName(cell string) string {
	if isEmptyExport(cell) {
		return sealName
	}
	return strings.ToLower(strings.TrimSpace(strings.TrimPrefix(cell, "\ufeff")))
}

// checkTitles refuses a line above the header that could be one of its rows, as after sort.
func (t *table) checkTitles(opts ReadOptions) error {
	isRow, number := opts.isRow, 0
	if isRow == nil {
		isRow = func(line []byte) bool { return t.couldBeRow(line, opts.KeysOnly) }
	}
	for line := range bytes.Lines(t.above) {
		if number++; isRow(bytes.TrimRight(line, "\r\n")) {
			return &InputError{number, fmt.Errorf("this could be a row, and it is above the header on line %d; "+
				"if the file was sorted, move the header to the top, and if this is a title, delete it", t.line)}
		}
	}
	return nil
}

// couldBeRow does not parse the line, since a row that would be refused must not pass for a title either.
func (t *table) couldBeRow(line []byte, keysOnly bool) bool {
	cells := strings.Split(string(line), string(t.delimiter))
	switch {
	case isRule(line) && t.format == Aligned, string(line) == "sep="+string(t.delimiter), t.width == 1 && bytes.HasPrefix(line, []byte("sep=")):
		return false
	case t.format == Aligned:
		cells = t.layout.cells(line)
	case t.format == CSV && bytes.Count(line, []byte(`"`))%2 == 1: // a cell goes on in the next line
		return true
	case t.format == CSV:
		cells = headerCells(line, t.delimiter)
	}
	// A short row has all that is read of it. A title that gets as far is told by its spaces.
	short := len(cells) > t.key.text && (keysOnly || len(cells) > t.value.text) && t.key.text >= 0 && !strings.Contains(strings.TrimSpace(cells[t.key.text]), " ")
	return (short || len(cells) >= t.width) && strings.Trim(strings.Join(cells, ""), ` "`) != ""
}

var quotedText = regexp.MustCompile(`"[^"]*"`)

// checkHeader refuses a header that leaves the rows' meaning open, and notes what is left out.
func (t *table) checkHeader(opts ReadOptions) error {
	bare := quotedText.ReplaceAll(t.text, []byte("x"))
	switch {
	case bytes.ContainsRune(bytes.TrimSpace(bare), '\r'): // so the rows are part of the header
		return errLoneReturn
	case t.format == Aligned && opts.Format == "" && !opts.KeysOnly:
		return errors.New("the table is padded into columns, which hides NULLs and any spaces around a value; " +
			"write it as CSV (psql --csv, sqlite3 -csv -header), or pass --input-format aligned to read it as it looks")
	case t.format != Aligned && len(t.header) > 1 && bytes.Contains(bare, []byte(string(t.delimiter)+" ")):
		return errors.New("the header has a space after a delimiter, so such spaces may or may not belong to the values; " +
			"remove them from the header if they do, and from every line if they do not")
	}
	if title := bytes.Trim(t.above, " \r\n"+string(t.delimiter)); len(title) > 0 && !isRule(title) {
		opts.Note(fmt.Sprintf("leaving out what is above the header, which is on line %d", t.line))
	}
	for i, name := range t.header {
		switch first := slices.Index(t.header, name); {
		case first < i && t.uses(first) && name != "":
			return fmt.Errorf("two columns are named %q", name)
		case name == "" && i == 0 && t.documents != nil:
			opts.Note("leaving out the first column, which has no name, as where pandas and R number the rows")
		case name != "" && name != "at" && !t.uses(i) && !opts.KeysOnly:
			opts.Note(fmt.Sprintf("leaving out the column %.80q", name))
		}
	}
	return nil
}
