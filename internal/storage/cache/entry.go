package cache

import (
	"encoding/binary"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// entry is a chunk's bytes from the start of one entry: a header, then the key, tag, user and
// value, and for an add its amount.
type entry []byte

// Offsets in the header.
const (
	epochAt     = 0
	stampAt     = 8
	sizeAt      = 16
	keyLenAt    = 18
	tagLenAt    = 20
	userLenAt   = 22
	valueLenAt  = 24
	flagsAt     = 26
	headerBytes = 27
)

const (
	flagExists = 1 << iota
	flagAdded
	flagRead // since the last sweep
	flagDead // no longer in the hash table
)

// entryAlign divides the size of every entry.
const entryAlign = 16

// entrySize rounds up, so that a value that grows a little is overwritten in place, and so that
// tiny entries cannot make the hash table outgrow the chunks.
func entrySize(key []byte, v *pb.Version) int {
	size := headerBytes + len(key) + len(v.Tag) + len(v.User) + len(v.Value)
	if v.Added {
		size += 8
	}
	return max(64, (size+entryAlign-1)/entryAlign*entryAlign)
}

func (e entry) number(at int) int { return int(binary.LittleEndian.Uint16(e[at:])) }
func (e entry) size() int         { return e.number(sizeAt) }
func (e entry) epoch() uint64     { return binary.LittleEndian.Uint64(e[epochAt:]) }
func (e entry) key() []byte       { return e[headerBytes:][:e.number(keyLenAt)] }

func (e entry) init(size int) {
	binary.LittleEndian.PutUint16(e[sizeAt:], uint16(size))
	e[flagsAt] = 0
}

func (e entry) fill(epoch uint64, key []byte, v *pb.Version) {
	binary.LittleEndian.PutUint64(e[epochAt:], epoch)
	binary.LittleEndian.PutUint64(e[stampAt:], uint64(v.At))
	binary.LittleEndian.PutUint16(e[keyLenAt:], uint16(len(key)))
	binary.LittleEndian.PutUint16(e[tagLenAt:], uint16(len(v.Tag)))
	binary.LittleEndian.PutUint16(e[userLenAt:], uint16(len(v.User)))
	binary.LittleEndian.PutUint16(e[valueLenAt:], uint16(len(v.Value)))
	rest := e[headerBytes:]
	rest = rest[copy(rest, key):]
	rest = rest[copy(rest, v.Tag):]
	rest = rest[copy(rest, v.User):]
	rest = rest[copy(rest, v.Value):]
	e[flagsAt] &^= flagExists | flagAdded
	if v.Exists {
		e[flagsAt] |= flagExists
	}
	if v.Added {
		e[flagsAt] |= flagAdded
		binary.LittleEndian.PutUint64(rest, uint64(v.Amount))
	}
}

func (e entry) version() *pb.Version {
	rest := e[headerBytes+e.number(keyLenAt):]
	field := func(lenAt int) (f []byte) {
		f, rest = rest[:e.number(lenAt)], rest[e.number(lenAt):]
		return f
	}
	v := newVersion(e.number(valueLenAt))
	v.At, v.Exists, v.Added = int64(binary.LittleEndian.Uint64(e[stampAt:])), e[flagsAt]&flagExists != 0, e[flagsAt]&flagAdded != 0
	v.Tag = string(field(tagLenAt))
	v.User = string(field(userLenAt))
	v.Value = append(v.Value, field(valueLenAt)...)
	if v.Added {
		v.Amount = int64(binary.LittleEndian.Uint64(rest))
	}
	return v
}

// newVersion gives a value as short as a number its room in the same allocation.
func newVersion(valueBytes int) *pb.Version {
	type short struct {
		version pb.Version
		value   [24]byte
	}
	if valueBytes == 0 || valueBytes > len(short{}.value) {
		return new(pb.Version)
	}
	m := new(short)
	m.version.Value = m.value[:0:valueBytes]
	return &m.version
}
