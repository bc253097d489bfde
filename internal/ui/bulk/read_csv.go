package bulk

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"
)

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

// csvSyntax is what a file's header says of it.
type csvSyntax struct {
	delimiter  rune
	header     []string // trimmed and in lower case
	key, value column
	seal       int // the column that marks an export, or -1
}

// titleLines is how many lines may come before the header.
const titleLines = 19

// findHeader returns the first line of head that names the columns, and what comes above it. p is nil if none does.
func findHeader(head []byte, opts ReadOptions) (p *csvSyntax, above, header []byte) {
	delimiters := []rune{',', ';', '\t', '|'}
	if opts.Delimiter != 0 {
		delimiters = []rune{opts.Delimiter}
	}
	p = &csvSyntax{}
	titles := 0
	for line := range bytes.Lines(head) {
		if slices.ContainsFunc(delimiters, func(d rune) bool { return p.takeHeader(line, d, opts) }) {
			return p, above, line
		}
		if titles++; titles > titleLines {
			break
		}
		above = head[:len(above)+len(line)]
	}
	return nil, nil, nil
}

// readHeader reads in, which starts with head, through its header, and returns that line's number.
func readHeader(in *bufio.Reader, head []byte, opts ReadOptions) (p *csvSyntax, number int, err error) {
	p, above, line := findHeader(head, opts)
	if p == nil {
		return nil, 0, &InputError{1, explainNoHeader(head, opts)}
	}
	number = bytes.Count(above, []byte("\n")) + 1
	if len(bytes.Trim(above, " \r\n"+string(p.delimiter))) > 0 {
		opts.Note(fmt.Sprintf("leaving out what is above the header, which is on line %d", number))
	}
	if err := p.checkHeader(line, opts); err != nil {
		return nil, 0, &InputError{number, err}
	}
	_, err = in.Discard(len(above) + len(line))
	return p, number, err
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
	return fmt.Errorf("expected a header with the columns %q and %q, not %.80q; add one, or pass --key-column and --value-column",
		opts.KeyColumn, opts.ValueColumn, first)
}

func (p *csvSyntax) takeHeader(line []byte, delimiter rune, opts ReadOptions) bool {
	r := csv.NewReader(bytes.NewReader(line))
	r.Comma = delimiter
	header, err := r.Read()
	for i := range header {
		header[i] = headerName(header[i])
	}
	p.delimiter, p.header, p.seal = delimiter, header, slices.Index(header, sealName)
	p.key, p.value = findColumn(header, opts.KeyColumn), findColumn(header, opts.ValueColumn)
	return err == nil && p.key.last() >= 0 && (p.value.last() >= 0 || opts.KeysOnly && len(header) > 1)
}

func headerName(cell string) string {
	return strings.ToLower(strings.TrimSpace(strings.TrimPrefix(cell, "\ufeff")))
}

var quotedText = regexp.MustCompile(`"[^"]*"`)

func (p *csvSyntax) checkHeader(line []byte, opts ReadOptions) error {
	bare := quotedText.ReplaceAll(line, []byte("x"))
	if bytes.ContainsRune(bytes.TrimSpace(bare), '\r') { // so the rows are part of the header
		return errLoneReturn
	}
	if bytes.Contains(bare, []byte(string(p.delimiter)+" ")) && len(p.header) > 1 {
		return errors.New("the header has a space after a delimiter, so such spaces may or may not belong to the values; " +
			"remove them from the header if they do, and from every line if they do not")
	}
	used := []int{p.key.text, p.key.binary, p.value.text, p.value.binary, p.seal}
	for i, name := range p.header {
		switch first := slices.Index(p.header, name); {
		case first < i && slices.Contains(used, first):
			return fmt.Errorf("two columns are named %q", name)
		case name != "" && name != "at" && !slices.Contains(used, i):
			opts.Note(fmt.Sprintf("leaving out the column %.80q", name))
		}
	}
	return nil
}

// cut relies on quotes coming in pairs: a line feed ends a row if an even number of them precede it.
// If a quote is stray, the chunk that holds it still starts at a row, and parse reports it.
func (*csvSyntax) cut(text []byte) int {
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

func (p *csvSyntax) parse(c *chunk, text []byte, first int) error {
	records := csv.NewReader(bytes.NewReader(text))
	records.Comma, records.FieldsPerRecord, records.ReuseRecord = p.delimiter, -1, true
	for {
		record, err := records.Read()
		if bad, ok := errors.AsType[*csv.ParseError](err); ok {
			return &InputError{first + bad.StartLine - 1, fmt.Errorf(`%w; a field with a quote in it goes in quotes, with that quote doubled`, bad.Err)}
		}
		if err != nil { // the end, since text is in memory
			return nil
		}
		line, _ := records.FieldPos(0)
		if err := p.parseRecord(c, record, first+line-1); err != nil {
			return &InputError{first + line - 1, err}
		}
	}
}

func (p *csvSyntax) parseRecord(c *chunk, record []string, line int) (err error) {
	if !slices.ContainsFunc(record, func(cell string) bool { return strings.TrimSpace(cell) != "" }) {
		return nil
	}
	if len(record) <= max(p.key.last(), p.value.last(), p.seal-1) {
		return fmt.Errorf("the row has %d of the header's %d fields; is the file cut off?", len(record), len(p.header))
	}
	for i, cell := range record {
		if cell != "" && i > 0 && (i >= len(p.header) || p.header[i] == "") {
			return fmt.Errorf("field %d has no name in the header; a value with %q in it goes in double quotes", i+1, p.delimiter)
		}
	}
	if slices.EqualFunc(record, p.header, func(cell, name string) bool { return len(cell) < 100 && headerName(cell) == name }) {
		if p.seal < 0 {
			return errors.New("this repeats the header; remove the line, or if it is data give the columns other names")
		}
		c.audit.begun++
		return nil
	}
	if p.seal >= 0 && p.seal < len(record) && record[p.seal] != "" {
		return c.audit.end(record[p.seal])
	}
	row := Row{Line: line}
	if row.Key, err = p.field(record, p.key); err != nil {
		return err
	}
	if row.Value, err = p.field(record, p.value); err != nil {
		return err
	}
	return c.add(row)
}

func (p *csvSyntax) field(record []string, c column) ([]byte, error) {
	switch plain, binary := p.cell(record, c.text), p.cell(record, c.binary); {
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

func (p *csvSyntax) cell(record []string, i int) string {
	switch {
	case i < 0:
		return ""
	case p.seal >= 0:
		return strings.TrimPrefix(record[i], string(textMark))
	default:
		return record[i]
	}
}
