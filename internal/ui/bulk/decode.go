package bulk

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"unicode/utf8"

	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// headBytes is how much of a file is looked at to find its format.
const headBytes = 64 << 10

var errUndecodable = errors.New("some bytes are not text in the file's encoding: it is cut off or damaged, or in another encoding")

// Decode turns a file into UTF-8 text. It obeys a byte order mark, and otherwise the named encoding.
// It leaves UTF-8 unchecked. In any other encoding, reading fails at bytes that mean nothing.
func Decode(r io.Reader, encoding string) (*bufio.Reader, error) {
	var fallback transform.Transformer = transform.Nop // unlike the UTF-8 decoder, it does not hide bad bytes
	if encoding != "" {
		enc, err := htmlindex.Get(encoding)
		if err != nil {
			return nil, &InputError{Err: fmt.Errorf("%q is not an encoding such as windows-1252 or utf-16le", encoding)}
		}
		if enc != unicode.UTF8 {
			fallback = enc.NewDecoder()
		}
	}
	raw := bufio.NewReaderSize(r, headBytes)
	if start, err := raw.Peek(1); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	} else if fallback == transform.Nop && len(start) > 0 && start[0] < utf8.RuneSelf { // no mark begins so
		return raw, nil
	}
	decoder := &strict{Transformer: unicode.BOMOverride(fallback)}
	return bufio.NewReaderSize(transform.NewReader(raw, decoder), headBytes), nil
}

// strict fails where a decoder would put U+FFFD for bytes that it cannot read, which could make two
// keys one. The library's decoders have no such mode.
type strict struct {
	transform.Transformer
	lines int
}

var replacement = []byte("\ufffd")

func (s *strict) Transform(dst, src []byte, atEOF bool) (nDst, nSrc int, err error) {
	nDst, nSrc, err = s.Transformer.Transform(dst, src, atEOF)
	if made := bytes.Count(dst[:nDst], replacement); made > 0 && made > replacementsIn(src[:nSrc]) {
		nDst = bytes.Index(dst, replacement)
		err = &InputError{s.lines + bytes.Count(dst[:nDst], []byte("\n")) + 1, errUndecodable}
	}
	s.lines += bytes.Count(dst[:nDst], []byte("\n"))
	return nDst, nSrc, err
}

// replacementsIn counts the U+FFFD that whole characters of UTF-8 or UTF-16 spell out.
func replacementsIn(src []byte) int {
	n := bytes.Count(src, replacement)
	for i := 0; i+1 < len(src); i += 2 {
		if unit := string(src[i : i+2]); unit == "\xfd\xff" || unit == "\xff\xfd" {
			n++
		}
	}
	return n
}

// isUTF8 reports whether Decode leaves a file as it is, but for a byte order mark.
func isUTF8(file io.ReaderAt, encoding string) bool {
	var mark [2]byte
	if _, err := file.ReadAt(mark[:], 0); err != nil || string(mark[:]) == "\xff\xfe" || string(mark[:]) == "\xfe\xff" {
		return false
	}
	enc, _ := htmlindex.Get(cmp.Or(encoding, "utf-8"))
	return enc == unicode.UTF8
}
