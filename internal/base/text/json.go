package text

import (
	"encoding/base64"
	"fmt"
	"slices"
	"strconv"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
)

// AppendJSONField appends "name":"b", or "name_base64":"..." if b is not UTF-8.
func AppendJSONField(dst []byte, name string, b []byte) []byte {
	dst = append(append(dst, '"'), name...)
	if !utf8.Valid(b) {
		return append(base64.StdEncoding.AppendEncode(append(dst, `_base64":"`...), b), '"')
	}
	start := len(dst)
	dst, _ = jsontext.AppendQuote(append(dst, `":`...), b) // fails only on invalid UTF-8
	return EscapeJSON(dst, start)
}

// EscapeJSON rewrites the JSON in buf[start:] with escapes for the unprintable characters that
// JSON allows bare, such as the C1 controls, which a terminal obeys.
func EscapeJSON(buf []byte, start int) []byte {
	for start < len(buf) && buf[start] < 0x7f {
		start++
	}
	if start == len(buf) {
		return buf
	}
	rest := string(buf[start:])
	buf = slices.Grow(buf[:start], len(rest))
	for _, r := range rest {
		if r < 0x7f || strconv.IsPrint(r) {
			buf = utf8.AppendRune(buf, r)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, r) {
			buf = fmt.Appendf(buf, `\u%04x`, unit)
		}
	}
	return buf
}
