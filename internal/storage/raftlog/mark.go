package raftlog

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The end of a log cannot vouch for itself: a damaged last frame looks like a torn one, and a log that has lost its
// last file looks whole. So a second file, the mark, is named for the newest segment with synced frames, and holds
// the position up to which they are. It is written only after the sync, so a mark that is older, torn or damaged only says less.
//
//	mark = position[8] checksum[4]

const (
	markSuffix = ".newest"
	markBytes  = 12
)

type mark struct {
	name    string   // empty if there is none
	file    vfs.File // nil until it is read or written
	segment *segment // nil until it is written
}

// readMark returns the position up to which the log is known to have been synced.
func (f *folder) readMark() (synced uint64, err error) {
	if f.mark.name == "" {
		return 0, nil
	}
	if newest := strings.TrimSuffix(f.mark.name, markSuffix); len(f.segments) == 0 || f.segments[len(f.segments)-1].name() < newest {
		return 0, fmt.Errorf("%w: %s is missing", ErrCorrupt, newest)
	}
	if f.mark.file, err = f.FS.OpenReadWrite(f.path(f.mark.name), vfs.WriteCategoryUnspecified); err != nil {
		return 0, err
	}
	var data [markBytes]byte
	if _, err := f.mark.file.ReadAt(data[:], 0); err != nil && !errors.Is(err, io.EOF) {
		return 0, err
	}
	if checksum(data[:8]) != le.Uint32(data[8:]) {
		return 0, nil
	}
	return le.Uint64(data[:]), nil
}

// setMark records that s has been synced up to a position. That outlives the process, and after syncMark the power too.
func (f *folder) setMark(s *segment, synced uint64) (err error) {
	m := &f.mark
	if s != m.segment {
		old := m.name
		if m.name, m.segment = s.name()+markSuffix, s; old == "" {
			if m.file, err = f.FS.OpenReadWrite(f.path(m.name), vfs.WriteCategoryUnspecified); err == nil {
				err = f.handle.Sync()
			}
		} else if old != m.name {
			err = f.FS.Rename(f.path(old), f.path(m.name))
		}
		if err != nil {
			return err
		}
	}
	data := le.AppendUint64(make([]byte, 0, markBytes), synced)
	_, err = m.file.WriteAt(le.AppendUint32(data, checksum(data)), 0)
	return err
}

func (f *folder) syncMark() error { return f.mark.file.SyncData() }

// unmark durably forgets the newest segment, which is about to go.
func (f *folder) unmark() error {
	old := f.mark
	if f.mark = (mark{}); old.name == "" {
		return nil
	}
	return errors.Join(old.file.Close(), f.FS.Remove(f.path(old.name)), f.handle.Sync())
}
