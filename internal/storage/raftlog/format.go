package raftlog

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"
)

// The disk format. Fixed fields are little-endian; the fields of records are unsigned varints.
//
//	segment = header padding slot slot header frame... trailer leftovers
//	header  = magic[8] version[4] salt[4] start[8] slotBytes[4] checksum[4]
//	frame   = headerChecksum[4] bodyChecksum[4] length[8] durable[8] record...
//	record  = groupRecord range member term vote commit prevIndex prevTerm count entry...
//	        | removeRecord range | clockBoundRecord timestamp | floorRecord position | incarnationRecord node incarnation
//	entry   = term size type[1] data
//
// A frame's header checksum also covers the segment's random salt and the frame's position. So neither the
// leftovers in a recycled file nor a value that a user wrote can pass for a frame. Its durable field is the
// position up to which the log had been synced before it was written, which tells damage from a torn write.
//
// Each write ends in a trailer, which the next overwrites. It is the header of a frame that is too long to exist,
// and shows that the file once ended there. The slots are described in notes.go.
//
// Version 1, which is only read, has no slotBytes, padding, slots or second header, and may lack the trailer.
const (
	magic            = "ebb-raft"
	formatVersion    = 2
	frameHeaderBytes = 24
	headerBytes      = 32
	// oldHeaderBytes is the length of a header of version 1.
	oldHeaderBytes = 28
	// pageBytes is the most that the header and its padding take. It keeps the header out of the blocks that are written again.
	pageBytes = 4 << 10
)

const (
	groupRecord byte = iota + 1
	removeRecord
	clockBoundRecord
	floorRecord // the stream is needed only from this position on
	incarnationRecord
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	le         = binary.LittleEndian
)

func checksum(p []byte) uint32 { return crc32.Checksum(p, castagnoli) }

func (s *segment) header() []byte {
	h := le.AppendUint32([]byte(magic), s.version)
	h = le.AppendUint64(le.AppendUint32(h, s.salt), s.start)
	if s.version > 1 {
		h = le.AppendUint32(h, uint32(s.slots.bytes))
	}
	return le.AppendUint32(h, checksum(h))
}

// layOut places a segment's slots, of a size, and its frames.
func (s *segment) layOut(slotBytes int64) {
	s.slots = slots{file: s.file, salt: s.salt, offset: min(slotBytes, pageBytes), bytes: slotBytes}
	s.frames = s.slots.offset + 2*slotBytes + headerBytes
}

// readHeader checks the start of a segment's file, and takes the salt and the layout from it.
func (s *segment) readHeader(data []byte) error {
	if len(data) < oldHeaderBytes || string(data[:len(magic)]) != magic {
		return s.corruptAt(0, "the file is not a log segment")
	}
	s.version, s.salt, s.frames = le.Uint32(data[8:]), le.Uint32(data[12:]), oldHeaderBytes
	if s.version < 1 || s.version > formatVersion {
		return fmt.Errorf("%s has format version %d, and this build reads versions up to %d", s.name(), s.version, formatVersion)
	} else if s.version > 1 {
		s.layOut(int64(le.Uint32(data[24:])))
	}
	if !bytes.HasPrefix(data, s.header()) {
		return s.corruptAt(0, "the file's header fails its checksum")
	}
	// Damage that reaches from a slot to the last frame would leave nothing to vouch for that frame. But it has to pass the second header.
	if s.version > 1 && (int64(len(data)) < s.frames || !bytes.HasPrefix(data[s.frames-headerBytes:], s.header())) {
		return s.corruptAt(s.frames-headerBytes, "the file's second header is cut off or damaged")
	}
	return nil
}

func setFrameLength(frame []byte)      { le.PutUint64(frame[8:], uint64(len(frame)-frameHeaderBytes)) }
func frameLength(frame []byte) uint64  { return le.Uint64(frame[8:]) }
func frameDurable(frame []byte) uint64 { return le.Uint64(frame[16:]) }

func (s *segment) headerChecksum(frame []byte, position uint64) uint32 {
	return crc32.Update(s.salt^uint32(position), castagnoli, frame[4:frameHeaderBytes])
}

// finishFrames completes the headers of whole frames that go at position, which is also where the synced log ends.
func (s *segment) finishFrames(frames []byte, position uint64) {
	for at := uint64(0); at < uint64(len(frames)); {
		frame := frames[at:][:frameHeaderBytes+frameLength(frames[at:])]
		le.PutUint32(frame[4:], checksum(frame[frameHeaderBytes:]))
		le.PutUint64(frame[16:], position)
		le.PutUint32(frame, s.headerChecksum(frame, position+at))
		at += uint64(len(frame))
	}
}

func (s *segment) appendTrailer(data []byte, position uint64) []byte {
	data = append(data, make([]byte, frameHeaderBytes)...)
	t := data[len(data)-frameHeaderBytes:]
	le.PutUint64(t[8:], math.MaxUint64)
	le.PutUint32(t, s.headerChecksum(t, position))
	return data
}

// isFrameHeader reports whether data, found at position, starts with a header that was written there.
func (s *segment) isFrameHeader(data []byte, position uint64) bool {
	return len(data) >= frameHeaderBytes && le.Uint32(data) == s.headerChecksum(data, position)
}

// frameBody returns the records of the frame that data starts with, if it is intact.
func (s *segment) frameBody(data []byte, position uint64) (body []byte, ok bool) {
	if !s.isFrameHeader(data, position) || frameLength(data) > uint64(len(data)-frameHeaderBytes) {
		return nil, false
	}
	body = data[frameHeaderBytes:][:frameLength(data)]
	return body, checksum(body) == le.Uint32(data[4:])
}

func appendFields(buf []byte, fields ...uint64) []byte {
	for _, f := range fields {
		buf = binary.AppendUvarint(buf, f)
	}
	return buf
}

// decoder reads the records of one frame. Once it has failed it returns only zeros.
type decoder struct {
	rest   []byte
	end    uint64 // the position just after rest
	failed bool
}

func (d *decoder) position() uint64 { return d.end - uint64(len(d.rest)) }

func (d *decoder) fail() { d.rest, d.failed = nil, true }

func (d *decoder) field() uint64 {
	v, n := binary.Uvarint(d.rest)
	if n <= 0 {
		d.fail()
		return 0
	}
	d.rest = d.rest[n:]
	return v
}

// bytes takes the next n bytes, of which there must be at least one.
func (d *decoder) bytes(n uint64) []byte {
	if n == 0 || n > uint64(len(d.rest)) {
		d.fail()
		return nil
	}
	p := d.rest[:n]
	d.rest = d.rest[n:]
	return p
}
