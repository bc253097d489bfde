package bulk

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"iter"

	"github.com/go-json-experiment/json/jsontext"
)

// startsArray reports whether text begins as a JSON array of rows or of keys does, and not merely with a bracket.
func startsArray(text []byte) bool {
	rest, found := bytes.CutPrefix(text, []byte("["))
	if !found {
		return false
	}
	rest = bytes.TrimSpace(rest)
	return len(rest) == 0 || rest[0] == '{' || rest[0] == '"' || string(rest) == "]"
}

// array reads a JSONArray an element at a time, so that it may be larger than memory.
func (s jsonSyntax) array(in io.Reader, limit int) iter.Seq2[*chunk, error] {
	return func(yield func(*chunk, error) bool) {
		src := &arraySource{in: in, line: 1, limit: limit}
		dec := jsontext.NewDecoder(src, jsontext.AllowInvalidUTF8(true)) // element checks that, and says what to do
		if token, err := dec.ReadToken(); err != nil || token.Kind() != '[' {
			yield(nil, src.explain(errors.New("expected a JSON array")))
			return
		}
		p := jsonParser{jsonSyntax: s}
		for dec.PeekKind() != ']' {
			p.chunk = new(chunk)
			raw, err := dec.ReadValue()
			if err == nil {
				src.pass(dec.InputOffset() - int64(len(raw)))
				err = p.element(raw, src.line)
			}
			if err != nil {
				yield(nil, src.explain(err))
				return
			}
			if src.pass(dec.InputOffset()); !yield(p.chunk, nil) {
				return
			}
		}
		_, _ = dec.ReadToken() // the bracket that PeekKind saw
		if _, err := dec.ReadToken(); !errors.Is(err, io.EOF) {
			yield(nil, src.explain(errors.New("there is more after the array")))
		}
	}
}

func (p *jsonParser) element(raw jsontext.Value, line int) (err error) {
	if row := (Row{Line: line}); !p.keysOnly || raw.Kind() != '"' {
		err = p.parseLine(raw, line)
	} else if row.Key, err = jsontext.AppendUnquote(nil, raw); err == nil {
		err = p.chunk.add(row)
	}
	if err != nil {
		return explainJSON(raw, err)
	}
	return nil
}

// arraySource feeds a decoder. It tells on which line an element is, and bounds its size.
type arraySource struct {
	in    io.Reader
	limit int
	// ahead is what has been read from offset on, which is on line.
	ahead  []byte
	offset int64
	line   int
	failed error
}

func (s *arraySource) Read(p []byte) (n int, err error) {
	if len(s.ahead) > s.limit {
		err = &InputError{s.line, errLongRow(s.limit)}
	} else {
		n, err = s.in.Read(p)
	}
	if s.ahead = append(s.ahead, p[:n]...); !errors.Is(err, io.EOF) {
		s.failed = err
	}
	return n, err
}

// pass moves on to an offset in the file.
func (s *arraySource) pass(offset int64) {
	n := min(max(offset-s.offset, 0), int64(len(s.ahead)))
	s.line, s.ahead, s.offset = s.line+bytes.Count(s.ahead[:n], []byte("\n")), s.ahead[n:], s.offset+n
}

func (s *arraySource) explain(err error) error {
	if s.failed != nil {
		return s.failed
	}
	if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		s.pass(syntax.ByteOffset)
		err = fmt.Errorf("bad JSON: %w", syntax.Err)
	}
	if errors.Is(err, io.ErrUnexpectedEOF) {
		err = errors.New("the file ends inside its array: it is cut off")
	}
	return &InputError{s.line, err}
}
