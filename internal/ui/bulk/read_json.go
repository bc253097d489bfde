package bulk

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
)

var errOpenObject = errors.New("the line ends inside its object: the file is cut off, or not one object a line (jq -c makes it so)")

// jsonSyntax names the members to read.
type jsonSyntax struct {
	key, value string
	keysOnly   bool
	documents  *Documents
	partition  Partition
	// copied says that each line has COPY's escapes. ifCopied, if set, is the error for a row that may have them.
	copied   bool
	ifCopied error
}

// newJSONSyntax is given the start of the file.
func newJSONSyntax(opts ReadOptions, head []byte, ifCopied error) jsonSyntax {
	if opts.Format != "" || opts.KeysOnly || bytes.Contains(head, []byte(`{"`+sealName+`"`)) || bytes.Contains(head, []byte(`{"`+sealMember+`"`)) {
		ifCopied = nil
	}
	return jsonSyntax{opts.KeyColumn, opts.ValueColumn, opts.KeysOnly, opts.Documents, opts.partition, opts.Format == Copy, ifCopied}
}

func (jsonSyntax) cut(text []byte) int { return wholeLines(text) }

func (s jsonSyntax) parse(c *chunk, text []byte, line int) error {
	p := jsonParser{jsonSyntax: s, chunk: c}
	return eachLine(text, line, func(object []byte, number int) error {
		if s.copied {
			if object = uncopy(object); len(bytes.TrimSpace(object)) == 0 {
				return errors.New("this is not JSON as COPY writes it; pass --input-format jsonl if it has no doubled backslashes")
			}
		}
		if err := p.parseLine(bytes.TrimSpace(object), number); err != nil {
			return explainJSON(object, err)
		}
		return nil
	})
}

func explainJSON(line []byte, err error) error {
	syntax, isSyntax := errors.AsType[*jsontext.SyntacticError](err)
	switch {
	case errors.Is(err, io.ErrUnexpectedEOF):
		return errOpenObject
	case !utf8.Valid(line):
		return errNotUTF8
	case isSyntax:
		return fmt.Errorf("bad JSON at byte %d: %w", syntax.ByteOffset+1, syntax.Err)
	default:
		return err
	}
}

// jsonParser uses jsontext because encoding/json would accept a repeated member, and would
// replace bad UTF-8 and lone surrogates without a word.
type jsonParser struct {
	jsonSyntax
	chunk *chunk
	buf   bytes.Buffer
	dec   jsontext.Decoder
	name  []byte
}

func (p *jsonParser) parseLine(line []byte, number int) error {
	if line[0] == '[' {
		return errors.New("this is an array, not one object a line; give it in a file by itself, with --input-format json")
	}
	if line[0] != '{' {
		return fmt.Errorf(`expected an object such as {%q:"k",%q:"v"}`, p.key, p.value)
	}
	if p.ifCopied != nil && p.mayBeCopied(line) {
		return p.ifCopied
	}
	row, mark, err := p.members(line)
	if err == nil && mark != nil {
		err = p.chunk.audit.mark(string(mark))
	}
	switch {
	case err != nil, mark != nil && row.Key == nil && row.Value == nil:
		return err
	case row.Key == nil:
		return fmt.Errorf("there is no %q; name the member that holds it with --key-column, or store whole objects with --key", p.key)
	case row.Value == nil && !p.keysOnly:
		return fmt.Errorf("there is no %q; name the member that holds it with --value-column", p.value)
	}
	row.Line = number
	return p.chunk.add(row)
}

func (p *jsonParser) members(line []byte) (row Row, mark []byte, err error) {
	if p.documents != nil {
		row, err = p.documents.fromObject(line, p.partition)
		return row, nil, err
	}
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
		switch name, binary := bytes.CutSuffix(p.name, []byte("_base64")); {
		case bytes.EqualFold(name, []byte(p.key)):
			err = setField(&row.Key, p.key, raw, binary)
		case bytes.EqualFold(name, []byte(p.value)):
			// A list of keys needs its values only for an export's seal.
			if err = setField(&row.Value, p.value, raw, binary); p.keysOnly {
				err = nil
			}
		case string(name) == sealName, string(name) == sealMember:
			err = setField(&mark, sealName, raw, binary)
		case string(name) == "at", string(name) == "as_of":
		default:
			addName(&p.chunk.ignored, string(p.name))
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
		return fmt.Errorf("two members give the %s", name)
	case kind == 'n':
		return fmt.Errorf(`%q is null; write "" for an empty value, or leave the row out`, name)
	case kind == '"' && bytes.IndexByte(raw, '\\') < 0:
		*field = raw[1 : len(raw)-1]
		if !binary {
			*field = bytes.Clone(*field)
		}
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
