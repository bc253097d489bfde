package raftlog

import (
	"errors"
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A log that has lost its last file looks whole. So another file, the mark, is named for the newest segment before
// any frame is written there. Only its name matters, except beside a segment of version 1: see openSlots.
const markSuffix = ".newest"

// checkMark fails if the segment that the mark names, and all after it, are gone.
func (f *folder) checkMark() error {
	newest := strings.TrimSuffix(f.mark, markSuffix)
	if f.mark != "" && (len(f.segments) == 0 || f.segments[len(f.segments)-1].name() < newest) {
		return fmt.Errorf("%w: %s is missing", ErrCorrupt, newest)
	}
	return nil
}

// setMark durably names the mark for s, and makes it if there is none.
func (f *folder) setMark(s *segment) (err error) {
	old := f.mark
	if f.mark = s.name() + markSuffix; old == "" {
		err = f.createMark()
	} else if old != f.mark {
		err = f.FS.Rename(f.path(old), f.path(f.mark))
	}
	if err != nil {
		return err
	}
	if err := f.handle.Sync(); err != nil || s.version == 1 {
		return err
	}
	// The frames that it had for a segment of version 1 must not outlive the log, since their keys may be erased.
	if info, err := f.FS.Stat(f.path(f.mark)); err != nil || info.Size() == 0 {
		return err
	}
	return errors.Join(f.createMark(), f.handle.Sync())
}

// createMark makes the mark an empty file.
func (f *folder) createMark() error {
	file, err := f.FS.Create(f.path(f.mark), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return file.Close()
}

// unmark durably forgets the newest segment, which is about to go.
func (f *folder) unmark() (err error) {
	old := f.mark
	if f.oldMark != nil {
		err = f.oldMark.Close()
	}
	if f.mark, f.oldMark = "", nil; old == "" {
		return err
	}
	return errors.Join(err, f.FS.Remove(f.path(old)), f.handle.Sync())
}
