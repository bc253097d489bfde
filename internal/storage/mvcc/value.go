package mvcc

import (
	"encoding/binary"
	"errors"
	"math/bits"

	"github.com/ebbkv/ebb/internal/base/rows"
)

// Stored is what a write leaves under a key and a timestamp.
type Stored struct {
	// Exists is false for a deletion.
	Exists bool
	Value  []byte
	Tag    string
	// Client and Sequence name the request, so that its retry can tell that it has applied.
	Client, Sequence uint64
	// Share is pb.Write.Share.
	Share uint32
}

// A Pebble value is a byte of flags, the fields that they announce, and the user's value:
//
//	flags | uvarint length, tag | client (8 bytes), uvarint sequence | share (4 bytes) | value
const (
	flagExists = 1 << iota
	flagTag
	flagRequest
	flagShare

	knownFlags = flagExists | flagTag | flagRequest | flagShare
)

var errMalformed = errors.New("storage holds a malformed version")

// Size returns the bytes that a version counts for in Edits and in SplitKey.
func Size(key []byte, v Stored) uint64 { return uint64(len(key) + keyOverhead + v.size()) }

func uvarintSize(n uint64) int { return (bits.Len64(n|1) + 6) / 7 }

func (v *Stored) size() int {
	size := 1 + len(v.Value)
	if v.Tag != "" {
		size += uvarintSize(uint64(len(v.Tag))) + len(v.Tag)
	}
	if v.Client|v.Sequence != 0 {
		size += 8 + uvarintSize(v.Sequence)
	}
	if v.Share != 0 {
		size += 4
	}
	return size
}

// encode fills buf, which is v.size() long.
func (v *Stored) encode(buf []byte) {
	var flags byte
	rest := buf[1:1]
	if v.Exists {
		flags |= flagExists
	}
	if v.Tag != "" {
		flags |= flagTag
		rest = rows.AppendField(rest, v.Tag)
	}
	if v.Client|v.Sequence != 0 {
		flags |= flagRequest
		rest = binary.AppendUvarint(binary.LittleEndian.AppendUint64(rest, v.Client), v.Sequence)
	}
	if v.Share != 0 {
		flags |= flagShare
		rest = binary.LittleEndian.AppendUint32(rest, v.Share)
	}
	buf[0] = flags
	copy(buf[1+len(rest):], v.Value)
}

// decode overwrites v. Value aliases buf. Tag does not, and is reused when it is the same as before.
func (v *Stored) decode(buf []byte) bool {
	if len(buf) == 0 || buf[0]&^knownFlags != 0 {
		return false
	}
	flags, rest := buf[0], buf[1:]
	v.Exists, v.Client, v.Sequence, v.Share = flags&flagExists != 0, 0, 0, 0
	var tag []byte
	if flags&flagTag != 0 {
		var ok bool
		if tag, rest, ok = rows.CutField(rest); !ok {
			return false
		}
	}
	if v.Tag != string(tag) {
		v.Tag = string(tag)
	}
	if flags&flagRequest != 0 {
		if len(rest) < 9 {
			return false
		}
		sequence, n := binary.Uvarint(rest[8:])
		if n <= 0 {
			return false
		}
		v.Client, v.Sequence, rest = binary.LittleEndian.Uint64(rest), sequence, rest[8+n:]
	}
	if flags&flagShare != 0 {
		if len(rest) < 4 {
			return false
		}
		v.Share, rest = binary.LittleEndian.Uint32(rest), rest[4:]
	}
	v.Value = rest
	return true
}
