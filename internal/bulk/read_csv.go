package bulk

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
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

type csvParser struct {
	records    *csv.Reader
	budget     *io.LimitedReader // renewed for each record, or a stray quote would pull the whole file into memory
	skipped    int               // lines above the header
	header     []string          // trimmed and in lower case
	key, value column
	seal       int // the column that marks an export, or -1
	audit      *audit
}

// newCSVParser reads in, which starts with head. The header is the first line that names both columns.
func newCSVParser(in *bufio.Reader, head []byte, opts ReadOptions, a *audit) (*csvParser, error) {
	delimiters := []rune{',', ';', '\t', '|'}
	if opts.Delimiter != 0 {
		delimiters = []rune{opts.Delimiter}
	}
	p := &csvParser{audit: a, budget: &io.LimitedReader{R: in}}
	offset := 0
	for line := range bytes.Lines(head) {
		if i := slices.IndexFunc(delimiters, func(d rune) bool { return p.takeHeader(line, d, opts) }); i >= 0 {
			if len(bytes.Trim(head[:offset], " \r\n"+string(delimiters[i]))) > 0 {
				opts.Note(fmt.Sprintf("leaving out what is above the header, which is on line %d", p.skipped+1))
			}
			_, _ = in.Discard(offset + len(line)) // it is all in the buffer
			p.records = csv.NewReader(p.budget)
			p.records.Comma, p.records.FieldsPerRecord, p.records.ReuseRecord = delimiters[i], -1, true
			return p, p.checkHeader(line, opts)
		}
		if offset, p.skipped = offset+len(line), p.skipped+1; p.skipped == 20 {
			break
		}
	}
	first, _, _ := bytes.Cut(bytes.TrimSpace(head), []byte("\n"))
	if first = bytes.TrimSpace(first); bytes.ContainsRune(first, 0) {
		return nil, &InputError{1, errNotUTF8}
	}
	if bytes.ContainsRune(first, '\r') {
		return nil, &InputError{1, errors.New("lines end in a lone carriage return; save it as CSV UTF-8, not Macintosh CSV")}
	}
	return nil, &InputError{1, fmt.Errorf("expected a header with the columns %q and %q, not %.80q; add one, or pass --key-column and --value-column",
		opts.KeyColumn, opts.ValueColumn, first)}
}

func (p *csvParser) takeHeader(line []byte, delimiter rune, opts ReadOptions) bool {
	r := csv.NewReader(bytes.NewReader(line))
	r.Comma = delimiter
	header, err := r.Read()
	for i := range header {
		header[i] = headerName(header[i])
	}
	p.header, p.seal = header, slices.Index(header, sealName)
	p.key, p.value = findColumn(header, opts.KeyColumn), findColumn(header, opts.ValueColumn)
	return err == nil && p.key.last() >= 0 && p.value.last() >= 0
}

func headerName(cell string) string {
	return strings.ToLower(strings.TrimSpace(strings.TrimPrefix(cell, "\ufeff")))
}

func (p *csvParser) checkHeader(line []byte, opts ReadOptions) error {
	if bytes.Contains(line, []byte(string(p.records.Comma)+" ")) && len(p.header) > 1 {
		return &InputError{p.skipped + 1, errors.New("the header has a space after a delimiter, so such spaces may or may not belong to the values; " +
			"remove them from the header if they do, and from every line if they do not")}
	}
	used := []int{p.key.text, p.key.binary, p.value.text, p.value.binary, p.seal}
	for i, name := range p.header {
		switch first := slices.Index(p.header, name); {
		case first < i && slices.Contains(used, first):
			return &InputError{p.skipped + 1, fmt.Errorf("two columns are named %q", name)}
		case name != "" && name != "at" && !slices.Contains(used, i):
			opts.Note(fmt.Sprintf("leaving out the column %.80q", name))
		}
	}
	if p.seal >= 0 {
		p.audit.begun++
	}
	return nil
}

func (p *csvParser) next() (Row, error) {
	for {
		p.budget.N = maxLine
		record, err := p.records.Read()
		if bad, ok := errors.AsType[*csv.ParseError](err); ok {
			return Row{}, &InputError{p.skipped + 1 + bad.StartLine, fmt.Errorf(`%w; a field with a quote in it goes in quotes, with that quote doubled`, bad.Err)}
		}
		if err != nil {
			return Row{}, err
		}
		line, _ := p.records.FieldPos(0)
		line += p.skipped + 1
		row, isRow, err := p.parse(record)
		if p.budget.N == 0 {
			err = errLongLine
		}
		if err != nil {
			return Row{}, &InputError{line, err}
		}
		if isRow {
			row.Line = line
			return row, nil
		}
	}
}

func (p *csvParser) parse(record []string) (row Row, isRow bool, err error) {
	if !slices.ContainsFunc(record, func(cell string) bool { return strings.TrimSpace(cell) != "" }) {
		return row, false, nil
	}
	if len(record) <= max(p.key.last(), p.value.last(), p.seal-1) {
		return row, false, fmt.Errorf("the row has %d of the header's %d fields; is the file cut off?", len(record), len(p.header))
	}
	for i, cell := range record {
		if cell != "" && i > 0 && (i >= len(p.header) || p.header[i] == "") {
			return row, false, fmt.Errorf("field %d has no name in the header; a value with %q in it goes in double quotes", i+1, p.records.Comma)
		}
	}
	if slices.EqualFunc(record, p.header, func(cell, name string) bool { return len(cell) < 100 && headerName(cell) == name }) {
		if p.seal < 0 {
			return row, false, errors.New("this repeats the header; remove the line, or if it is data give the columns other names")
		}
		p.audit.begun++
		return row, false, nil
	}
	if p.seal >= 0 && p.seal < len(record) && record[p.seal] != "" {
		return row, false, p.audit.end(record[p.seal])
	}
	if row.Key, err = p.field(record, p.key); err == nil {
		row.Value, err = p.field(record, p.value)
	}
	return row, true, err
}

func (p *csvParser) field(record []string, c column) ([]byte, error) {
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

func (p *csvParser) cell(record []string, i int) string {
	switch {
	case i < 0:
		return ""
	case p.seal >= 0:
		return strings.TrimPrefix(record[i], string(textMark))
	default:
		return record[i]
	}
}
