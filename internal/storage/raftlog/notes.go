package raftlog

import (
	"errors"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ebbkv/ebb/internal/storage/blocking"
)

// The end of a log cannot vouch for itself, since a damaged last frame looks like a torn one. So before any frame is
// acknowledged, other blocks of its segment durably have one of two notes:
//
//   - The position before the frames, and a copy of them. One sync covers both, and whichever is whole after a crash is replayed.
//   - For frames too large to copy, the position after them, in a second sync. A log that ends short of that is damaged.
//
// Notes take turns in two slots, so one that is torn leaves the one before. A note that is older or damaged only says less.
// The checksum covers the segment's salt, so what a recycled file had in the same place is no note.
//
//	slot = position[8] checksum[4] length[4] frame... leftovers

const (
	noteHeaderBytes = 16
	// oldSlotBytes is the size of the slots of a segment of version 1.
	oldSlotBytes = 32 << 10
)

// slotBytesFor returns a size that takes what a busy node logs between two syncs, and little of a small segment.
func slotBytesFor(segmentBytes int64) int64 {
	const sector, most = 512, 128 << 10
	return min(max(sector, segmentBytes/128/pageBytes*pageBytes), most)
}

// slots is where a segment's notes go.
type slots struct {
	file          vfs.File
	salt          uint32
	offset, bytes int64
	next          int64 // 0 or 1
}

// note says that the log is synced up to a position, and may have the frames that follow. Those have their own checksums.
type note struct {
	synced uint64
	frames []byte
}

// room returns the most bytes of frames that a note can have.
func (s *slots) room() int64 { return s.bytes - noteHeaderBytes }

func (s *slots) checksum(position []byte) uint32 { return crc32.Update(s.salt, castagnoli, position) }

func (s *slots) encode(buffer []byte, n note) []byte {
	data := le.AppendUint64(buffer, n.synced)
	data = le.AppendUint32(le.AppendUint32(data, s.checksum(data)), uint32(len(n.frames)))
	return append(data, n.frames...)
}

// take places an encoded note over the last but one. It must be synced before the next is written.
func (s *slots) take(encoded []byte) blocking.Piece {
	offset := s.offset + s.next*s.bytes
	s.next = 1 - s.next
	return blocking.Piece{Data: encoded, Offset: offset}
}

// vouch durably notes that the log is synced up to a position.
func (s *slots) vouch(position uint64) error {
	noted := s.take(s.encode(nil, note{synced: position}))
	if _, err := s.file.WriteAt(noted.Data, noted.Offset); err != nil {
		return err
	}
	return s.file.SyncData()
}

// openSlots gives a segment of version 1 its slots, which are the contents of the mark. There must be a mark.
func (f *folder) openSlots(s *segment) (err error) {
	if s.version > 1 {
		return nil
	}
	if f.oldMark == nil {
		f.oldMark, err = f.FS.OpenReadWrite(f.path(f.mark), vfs.WriteCategoryUnspecified)
	}
	s.slots = slots{file: f.oldMark, bytes: oldSlotBytes}
	return err
}

// notesOf returns those of the newest segment's notes whose position is intact.
func (f *folder) notesOf(newest *segment) (notes []note, _ error) {
	if newest.version == 1 && f.mark == "" {
		return nil, nil
	}
	if err := f.openSlots(newest); err != nil {
		return nil, err
	}
	s := &newest.slots
	for slot := range int64(2) {
		data := make([]byte, s.bytes)
		if _, err := s.file.ReadAt(data, s.offset+slot*s.bytes); err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		}
		if s.checksum(data[:8]) == le.Uint32(data[8:]) {
			notes = append(notes, note{le.Uint64(data), data[noteHeaderBytes:][:min(int64(le.Uint32(data[12:])), s.room())]})
		}
	}
	return notes, nil
}
