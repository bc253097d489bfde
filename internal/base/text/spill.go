package text

import (
	"slices"
	"unicode/utf8"
)

// spillBytes is how much of a value is encoded at a time. It is a multiple of 3, so that base64 pads only the last piece.
const spillBytes = 24 << 10

// Spill may send away what has been appended so far. It returns the buffer to go on with.
type Spill func([]byte) []byte

// AppendJSONField is like the function of that name, but spills between the pieces of a long value, whose JSON can be six times as long.
// A nil Spill keeps everything.
func (spill Spill) AppendJSONField(dst []byte, name string, b []byte) []byte {
	if spill == nil || len(b) <= spillBytes {
		return AppendJSONField(dst, name, b)
	}
	dst = append(append(dst, '"'), name...)
	if !utf8.Valid(b) {
		dst = append(dst, `_base64":"`...)
		for piece := range slices.Chunk(b, spillBytes) {
			dst = spill(appendBase64(dst, piece))
		}
		return append(dst, '"')
	}
	for dst = append(dst, `":"`...); len(b) > 0; {
		end := min(spillBytes, len(b))
		for end < len(b) && !utf8.RuneStart(b[end]) {
			end++
		}
		dst, b = spill(appendEscaped(dst, b[:end])), b[end:]
	}
	return append(dst, '"')
}
