package bulk

import (
	"bufio"
	"bytes"
	"errors"
	"regexp"
)

// doubtfulKey matches how a line starts in which --doubtful lists a key, as JSON or as text, after its transactions.
var doubtfulKey = regexp.MustCompile(`^(\{"key(_base64)?":"([^"\\]|\\.)*","change":|[^\t]+\t(restored|revived|deleted|unchanged)\t[^\t]*\t->\t)`)

// withoutDoubtfulKeys blanks such lines, and the one that says what the search could not see, so that the others keep their numbers.
type withoutDoubtfulKeys struct {
	in   *bufio.Reader
	rest []byte
	err  error
	// inLine says that the last piece did not end its line, and dropping that this line is a key's.
	inLine, dropping bool
}

func (r *withoutDoubtfulKeys) Read(p []byte) (int, error) {
	for len(r.rest) == 0 {
		if r.err != nil {
			return 0, r.err
		}
		if r.rest, r.err = r.in.ReadSlice('\n'); !r.inLine {
			r.dropping = (bytes.HasPrefix(r.rest, []byte(`{"key`)) || bytes.Contains(r.rest, []byte("\t->\t"))) && doubtfulKey.Match(r.rest) ||
				bytes.HasPrefix(r.rest, []byte(`{"unseen":[`))
		}
		if r.inLine = errors.Is(r.err, bufio.ErrBufferFull); r.inLine {
			r.err = nil
		}
		if r.dropping && r.inLine {
			r.rest = nil
		} else if r.dropping {
			r.rest = []byte("\n")
		}
	}
	n := copy(p, r.rest)
	r.rest = r.rest[n:]
	return n, nil
}
