package bulk

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
)

// jsonParser uses jsontext because encoding/json would accept a repeated member, and would
// replace bad UTF-8 and lone surrogates without a word.
type jsonParser struct {
	in      *bufio.Reader
	text    []byte
	line    int
	buf     bytes.Buffer
	dec     jsontext.Decoder
	name    []byte
	opts    ReadOptions
	audit   *audit
	ignored map[string]bool
}

func newJSONParser(in *bufio.Reader, opts ReadOptions, a *audit) *jsonParser {
	return &jsonParser{in: in, opts: opts, audit: a, ignored: map[string]bool{"at": true, "as_of": true}}
}

func (p *jsonParser) next() (Row, error) {
	for {
		line, err := p.readLine()
		if err != nil {
			return Row{}, err
		}
		if line = bytes.TrimSpace(line); len(line) == 0 {
			continue
		}
		row, isRow, err := p.parse(line)
		if err != nil {
			return Row{}, &InputError{p.line, p.explain(line, err)}
		}
		if isRow {
			return row, nil
		}
	}
}

// readLine does not use bufio.Scanner, which searches a long line from its start after every small read.
func (p *jsonParser) readLine() ([]byte, error) {
	p.line++
	p.text = p.text[:0]
	for len(p.text) <= maxLine {
		part, err := p.in.ReadSlice('\n')
		p.text = append(p.text, part...)
		if errors.Is(err, io.EOF) && len(p.text) > 0 {
			return p.text, nil
		}
		if !errors.Is(err, bufio.ErrBufferFull) {
			return p.text, err
		}
	}
	return nil, &InputError{p.line, errLongLine}
}

func (p *jsonParser) explain(line []byte, err error) error {
	syntax, isSyntax := errors.AsType[*jsontext.SyntacticError](err)
	switch {
	case errors.Is(err, io.ErrUnexpectedEOF) && p.audit.begun > p.audit.ended:
		return errors.New("the export is cut off in the middle of a row")
	case errors.Is(err, io.ErrUnexpectedEOF):
		return errors.New("the line ends inside its object: the file is cut off, or not one object a line (jq -c makes it so)")
	case !utf8.Valid(line):
		return errNotUTF8
	case isSyntax:
		return fmt.Errorf("bad JSON at byte %d: %w", syntax.ByteOffset+1, syntax.Err)
	default:
		return err
	}
}

func (p *jsonParser) parse(line []byte) (row Row, isRow bool, err error) {
	if line[0] == '[' {
		return row, false, errors.New("this is an array, not one object a line; convert it with jq -c '.[]'")
	}
	if line[0] != '{' {
		return row, false, fmt.Errorf(`expected an object such as {%q:"k",%q:"v"}`, p.opts.KeyColumn, p.opts.ValueColumn)
	}
	var mark []byte
	if row, mark, err = p.members(line); err != nil {
		return row, false, err
	}
	switch {
	case string(mark) == "begin":
		p.audit.begun++
		return row, false, nil
	case mark != nil:
		return row, false, p.audit.end(string(mark))
	case row.Key == nil:
		return row, false, fmt.Errorf("there is no %q; name the member that holds it with --key-column", p.opts.KeyColumn)
	case row.Value == nil:
		return row, false, fmt.Errorf("there is no %q; name the member that holds it with --value-column", p.opts.ValueColumn)
	}
	row.Line = p.line
	return row, true, nil
}

func (p *jsonParser) members(line []byte) (row Row, mark []byte, err error) {
	p.buf = *bytes.NewBuffer(line) // the decoder parses a bytes.Buffer in place
	p.dec.Reset(&p.buf)
	_, err = p.dec.ReadToken()
	for err == nil && p.dec.PeekKind() != '}' {
		var raw jsontext.Value
		if raw, err = p.dec.ReadValue(); err != nil {
			break
		}
		p.name, _ = jsontext.AppendUnquote(p.name[:0], raw) // ReadValue has checked it
		if raw, err = p.dec.ReadValue(); err != nil {
			break
		}
		switch name, binary := bytes.CutSuffix(p.name, []byte("_base64")); string(name) {
		case p.opts.KeyColumn:
			err = setField(&row.Key, p.opts.KeyColumn, raw, binary)
		case p.opts.ValueColumn:
			err = setField(&row.Value, p.opts.ValueColumn, raw, binary)
		case sealName:
			err = setField(&mark, sealName, raw, binary)
		default:
			if !p.ignored[string(p.name)] && len(p.ignored) < 10 {
				p.ignored[string(p.name)] = true
				p.opts.Note(fmt.Sprintf("leaving out the member %.80q", p.name))
			}
		}
	}
	if err == nil {
		_, err = p.dec.ReadToken()
	}
	if err == nil && p.dec.InputOffset() < int64(len(line)) {
		err = errors.New("there is more after the object; put one object on each line, without commas between")
	}
	return row, mark, err
}

// setField stores a string's characters, and any other value as the JSON that the file has.
func setField(field *[]byte, name string, raw jsontext.Value, binary bool) (err error) {
	switch kind := raw.Kind(); {
	case *field != nil:
		return fmt.Errorf("there is both %s and %s_base64", name, name)
	case kind == 'n':
		return fmt.Errorf(`%q is null; write "" for an empty value, or leave the row out`, name)
	case kind == '"':
		*field, _ = jsontext.AppendUnquote(make([]byte, 0, len(raw)), raw) // ReadValue has checked it
	case binary:
		return fmt.Errorf("%s_base64 is not a string", name)
	default:
		*field = raw.Clone()
	}
	if binary {
		*field, err = decodeBase64(name, *field)
	}
	return err
}
