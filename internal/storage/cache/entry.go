package cache

import (
	"encoding/binary"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// entry is a chunk's bytes from the start of one entry: a header, then the key, tag and value.
type entry []byte

// Offsets in the header.
const (
	epochAt     = 0
	stampAt     = 8
	sizeAt      = 16
	keyLenAt    = 18
	tagLenAt    = 20
	valueLenAt  = 22
	flagsAt     = 24
	headerBytes = 25
)

const (
	flagExists = 1 << iota
	flagRead   // since the last sweep
	flagDead   // no longer in the index
)

// entrySize rounds up, so that a value that grows a little is overwritten in place, and so that
// tiny entries cannot make the index outgrow the chunks.
func entrySize(payload int) int { return max(64, (headerBytes+payload+15)&^15) }

func (e entry) number(at int) int { return int(binary.LittleEndian.Uint16(e[at:])) }
func (e entry) size() int         { return e.number(sizeAt) }
func (e entry) epoch() uint64     { return binary.LittleEndian.Uint64(e[epochAt:]) }
func (e entry) key() []byte       { return e[headerBytes:][:e.number(keyLenAt)] }

func (e entry) init(size int) {
	binary.LittleEndian.PutUint16(e[sizeAt:], uint16(size))
	e[flagsAt] = 0
}

func (e entry) fill(epoch uint64, key []byte, at int64, exists bool, tag string, value []byte) {
	binary.LittleEndian.PutUint64(e[epochAt:], epoch)
	binary.LittleEndian.PutUint64(e[stampAt:], uint64(at))
	binary.LittleEndian.PutUint16(e[keyLenAt:], uint16(len(key)))
	binary.LittleEndian.PutUint16(e[tagLenAt:], uint16(len(tag)))
	binary.LittleEndian.PutUint16(e[valueLenAt:], uint16(len(value)))
	e[flagsAt] &^= flagExists
	if exists {
		e[flagsAt] |= flagExists
	}
	rest := e[headerBytes:]
	rest = rest[copy(rest, key):]
	rest = rest[copy(rest, tag):]
	copy(rest, value)
}

func (e entry) version() *pb.Version {
	rest := e[headerBytes+e.number(keyLenAt):]
	tagLen := e.number(tagLenAt)
	return &pb.Version{
		At:     int64(binary.LittleEndian.Uint64(e[stampAt:])),
		Exists: e[flagsAt]&flagExists != 0,
		Tag:    string(rest[:tagLen]),
		Value:  append([]byte(nil), rest[tagLen:][:e.number(valueLenAt)]...),
	}
}
