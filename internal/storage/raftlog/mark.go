package raftlog

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The end of a log cannot vouch for itself: a damaged last frame looks like a torn one, and a log that has lost its
// last file looks whole. So a second file, the mark, is named for the newest segment with synced frames. Before any
// frame is acknowledged, the mark durably has one of two notes:
//
//   - Written after the frame's sync, the position up to which the log is synced. A log that ends short of it is damaged.
//   - Written during that sync, the position before it and a copy of its frames. That spares a small write the wait for a
//     second sync. Whichever of the two is whole after a crash is replayed.
//
// Notes take turns in two slots, so one that is torn leaves the one before. A mark that is older or damaged only says less.
//
//	slot = position[8] checksum[4] length[4] frame... leftovers

const (
	markSuffix      = ".newest"
	noteHeaderBytes = 16
	slotBytes       = 32 << 10
	maxCopyBytes    = slotBytes - noteHeaderBytes
)

type mark struct {
	name    string   // empty if there is none
	file    vfs.File // nil until it is read or written
	segment *segment // nil until it is written
	slot    int64    // of the next note
	buffer  []byte
}

// note says that the log is synced up to a position, and may have the frames that follow. Those have their own checksums.
type note struct {
	synced uint64
	frames []byte
}

// readMark returns the notes whose position is intact.
func (f *folder) readMark() (notes []note, err error) {
	if f.mark.name == "" {
		return nil, nil
	}
	if newest := strings.TrimSuffix(f.mark.name, markSuffix); len(f.segments) == 0 || f.segments[len(f.segments)-1].name() < newest {
		return nil, fmt.Errorf("%w: %s is missing", ErrCorrupt, newest)
	}
	if f.mark.file, err = f.FS.OpenReadWrite(f.path(f.mark.name), vfs.WriteCategoryUnspecified); err != nil {
		return nil, err
	}
	for slot := range int64(2) {
		data := make([]byte, slotBytes)
		if _, err := f.mark.file.ReadAt(data, slot*slotBytes); err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		}
		if checksum(data[:8]) == le.Uint32(data[8:]) {
			notes = append(notes, note{le.Uint64(data), data[noteHeaderBytes:][:min(le.Uint32(data[12:]), maxCopyBytes)]})
		}
	}
	return notes, nil
}

// setMark durably writes a note about s over the last but one.
func (f *folder) setMark(s *segment, n note) error {
	m := &f.mark
	if s != m.segment {
		if err := f.nameMark(s); err != nil {
			return err
		}
	}
	data := le.AppendUint64(m.buffer[:0], n.synced)
	data = le.AppendUint32(le.AppendUint32(data, checksum(data)), uint32(len(n.frames)))
	data = append(data, n.frames...)
	if _, err := m.file.WriteAt(data, m.slot*slotBytes); err != nil {
		return err
	}
	m.buffer, m.slot = data, 1-m.slot
	return m.file.SyncData()
}

// nameMark durably names the mark for s, and makes it if there is none.
func (f *folder) nameMark(s *segment) (err error) {
	m := &f.mark
	old := m.name
	if m.name, m.segment = s.name()+markSuffix, s; old == "" {
		m.file, err = f.FS.OpenReadWrite(f.path(m.name), vfs.WriteCategoryUnspecified)
	} else if old != m.name {
		err = f.FS.Rename(f.path(old), f.path(m.name))
	}
	if err != nil {
		return err
	}
	return f.handle.Sync()
}

// unmark durably forgets the newest segment, which is about to go.
func (f *folder) unmark() error {
	old := f.mark
	if f.mark = (mark{}); old.name == "" {
		return nil
	}
	return errors.Join(old.file.Close(), f.FS.Remove(f.path(old.name)), f.handle.Sync())
}
