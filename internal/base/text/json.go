package text

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"
	"strconv"
	"sync"
	"unicode/utf16"
	"unicode/utf8"
)

// AppendJSONField appends "name":"b", or "name_base64":"..." if b is not UTF-8.
func AppendJSONField(dst []byte, name string, b []byte) []byte {
	dst = append(append(dst, '"'), name...)
	if !utf8.Valid(b) {
		return append(appendBase64(append(dst, `_base64":"`...), b), '"')
	}
	return append(appendEscaped(append(dst, `":"`...), b), '"')
}

// appendEscaped appends UTF-8 as the inside of a JSON string, with EscapeJSON's escapes too. It is most of the cost of a long value over HTTP.
func appendEscaped(dst, b []byte) []byte {
	for len(b) > 0 {
		if len(b) >= 8 && isPlain(binary.LittleEndian.Uint64(b)) {
			dst, b = appendWords(dst, b)
			continue
		}
		c, size := b[0], 1
		if c >= ' ' && c < 0x7f && c != '"' && c != '\\' {
			dst = append(dst, c)
		} else if c <= '\\' && shortEscapes[c] != 0 {
			dst = append(dst, '\\', shortEscapes[c])
		} else {
			var r rune
			r, size = utf8.DecodeRune(b)
			dst = appendPrintable(dst, r)
		}
		b = b[size:]
	}
	return dst
}

var shortEscapes = [...]byte{'"': '"', '\\': '\\', '\b': 'b', '\f': 'f', '\n': 'n', '\r': 'r', '\t': 't'}

const ones, highs = 0x0101010101010101, 0x8080808080808080

// isPlain reports whether eight bytes are printable ASCII.
func isPlain(word uint64) bool { return ((word-' '*ones)|(word+ones)|word)&highs == 0 }

// appendWords is appendEscaped for as long as the next eight bytes are plain. It may stop sooner.
func appendWords(dst, b []byte) (_, rest []byte) {
	dst = slices.Grow(dst, len(b)+24)
	out, n, i := dst[:cap(dst)], len(dst), 0
	for ; i+8 <= len(b) && n+24 <= len(out); i += 8 {
		word := binary.LittleEndian.Uint64(b[i:])
		if !isPlain(word) {
			break
		}
		binary.LittleEndian.PutUint64(out[n:], word)
		// Each quote or backslash moves the rest of the word on by one. In ASCII no sum carries.
		const lows = 0x7f * ones
		for special := ^(((word ^ '"'*ones) + lows) & ((word ^ '\\'*ones) + lows)) & highs; special != 0; special &= special - 1 {
			at := bits.TrailingZeros64(special) / 8
			out[n+at] = '\\'
			n++
			binary.LittleEndian.PutUint64(out[n+at:], word>>(8*at))
		}
		n += 8
	}
	return out[:n], b[i:]
}

// printableRunes has a bit for each rune of the basic plane. strconv.IsPrint searches for each.
var printableRunes = sync.OnceValue(func() *[1 << 13]byte {
	var set [1 << 13]byte
	for r := range rune(1 << 16) {
		if strconv.IsPrint(r) {
			set[r/8] |= 1 << (r % 8)
		}
	}
	return &set
})

func appendPrintable(dst []byte, r rune) []byte {
	if r < 1<<16 && printableRunes()[r/8]&(1<<(r%8)) != 0 || strconv.IsPrint(r) {
		return utf8.AppendRune(dst, r)
	}
	for _, unit := range utf16.AppendRune(nil, r) {
		dst = fmt.Appendf(dst, `\u%04x`, unit)
	}
	return dst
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
		if r < 0x7f {
			buf = append(buf, byte(r))
		} else {
			buf = appendPrintable(buf, r)
		}
	}
	return buf
}
