package bulk

import (
	"bytes"
	"io"
	"iter"
	"slices"

	"github.com/ebbkv/ebb/internal/base/inorder"
)

// chunkBytes is a variable so that tests can put boundaries in small files.
var chunkBytes = 256 << 10

// A syntax knows one format well enough for parts of a file to be parsed in parallel.
type syntax interface {
	// cut returns the length of the whole rows at the start of text, which begins with a row.
	cut(text []byte) int
	// parse fills in c from text, which starts on the given line. It may run on many chunks at once.
	parse(c *chunk, text []byte, line int) error
}

// wholeLines is cut for a format in which no row has a line feed.
func wholeLines(text []byte) int { return bytes.LastIndexByte(text, '\n') + 1 }

// eachLine is parse for such a format. It passes on the lines that are not blank, without their ends.
func eachLine(text []byte, number int, parse func(line []byte, number int) error) error {
	for line := range bytes.Lines(text) {
		if len(bytes.TrimSpace(line)) > 0 {
			if err := parse(bytes.TrimRight(line, "\r\n"), number); err != nil {
				return &InputError{number, err}
			}
		}
		number++
	}
	return nil
}

// chunk is what a run of lines holds.
type chunk struct {
	rows    []Row
	audit   audit
	order   ordered
	ignored []string // the names of members that were left out
	err     error    // met after rows
	// These say what was parsed, and how.
	syntax       syntax
	line, length int
}

// expect makes room for a row on each line of some text.
func (c *chunk) expect(text []byte) {
	const most = 1 << 13 // since the lines may be blank
	c.rows = slices.Grow(c.rows, min(bytes.Count(text, []byte("\n"))+1, most))
}

func (c *chunk) add(row Row) error {
	err := check(row)
	if err == nil {
		c.rows = append(c.rows, row)
		c.audit.read.add(row.Key, row.Value)
		c.order.add(c.audit.read.sum)
	}
	return err
}

// lines is a run of whole rows, and the number of its first line.
type lines struct {
	text  []byte
	first int
}

// chunks parses in, which starts on the given line, on several cores.
func chunks(in io.Reader, s syntax, line, limit int) iter.Seq2[*chunk, error] {
	return inorder.Map(divideText(in, s, line, limit), func(l lines) *chunk {
		c := &chunk{syntax: s, line: l.first, length: len(l.text)}
		c.expect(l.text)
		c.err = s.parse(c, l.text, l.first)
		return c
	})
}

// divideText gives up on a row past limit, or one stray quote would pull a whole file into memory.
func divideText(in io.Reader, s syntax, line, limit int) iter.Seq2[lines, error] {
	return func(yield func(lines, error) bool) {
		var text []byte
		for len(text) <= limit {
			want := min(max(chunkBytes, len(text)), limit+1-len(text))
			buf := bytes.NewBuffer(slices.Grow(slices.Clip(text), want+bytes.MinRead))
			n, err := buf.ReadFrom(io.LimitReader(in, int64(want)))
			if text = buf.Bytes(); err != nil || n < int64(want) {
				yield(lines{text, line}, err)
				return
			}
			whole := text[:s.cut(text)]
			if len(whole) > 0 && !yield(lines{whole, line}, nil) {
				return
			}
			text, line = text[len(whole):], line+bytes.Count(whole, []byte("\n"))
		}
		yield(lines{}, &InputError{line, errLongRow(limit)})
	}
}
