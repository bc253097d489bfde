// Package rows is the part of page results that nodes and clients share: the packed form of
// rows, and the sums of summaries and buckets. It does not import the storage engine.
//
// A scan moves millions of rows, so a page carries them in one byte string rather than as
// one message each. A row is
//
//	at (8 bytes, little-endian) | uvarint length, key | uvarint length, tag | uvarint length, value
package rows

import (
	"encoding/binary"
	"errors"
	"iter"
)

// ErrMalformed reports bytes that Append cannot have made.
var ErrMalformed = errors.New("malformed rows in a page")

// Row is a key and the version that it held.
type Row struct {
	Key, Value []byte
	At         int64
	Tag        string
}

// Append packs one row at the end of buf.
func Append(buf, key []byte, at int64, tag string, value []byte) []byte {
	buf = binary.LittleEndian.AppendUint64(buf, uint64(at))
	return AppendField(AppendField(AppendField(buf, key), tag), value)
}

// AppendField appends a field's length and then its bytes.
func AppendField[T string | []byte](buf []byte, field T) []byte {
	return append(binary.AppendUvarint(buf, uint64(len(field))), field...)
}

// All yields the rows packed in buf, whose keys and values alias it. An error ends the sequence.
func All(buf []byte) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		var row Row
		for rest := buf; len(rest) > 0; {
			var ok bool
			if rest, ok = row.unpack(rest); !ok {
				yield(Row{}, ErrMalformed)
				return
			}
			if !yield(row, nil) {
				return
			}
		}
	}
}

// unpack overwrites r with the first row of buf. Neighbours mostly share a tag, so it keeps
// the string it has when it can.
func (r *Row) unpack(buf []byte) (rest []byte, ok bool) {
	if len(buf) < 8 {
		return nil, false
	}
	r.At = int64(binary.LittleEndian.Uint64(buf))
	if r.Key, rest, ok = CutField(buf[8:]); !ok {
		return nil, false
	}
	tag, rest, ok := CutField(rest)
	if !ok {
		return nil, false
	}
	if r.Tag != string(tag) {
		r.Tag = string(tag)
	}
	r.Value, rest, ok = CutField(rest)
	return rest, ok
}

// CutField splits off a length-prefixed field, capped so that appending to it cannot reach the next.
func CutField(buf []byte) (value, rest []byte, ok bool) {
	size, n := binary.Uvarint(buf)
	if n <= 0 || size > uint64(len(buf)-n) {
		return nil, nil, false
	}
	end := n + int(size)
	return buf[n:end:end], buf[end:], true
}
