package raftlog

import (
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	segmentSuffix = ".log"
	spareSuffix   = ".spare"
	// maxSpares has room for all that one reclaiming frees. Deleting a file holds up every sync behind it.
	maxSpares = 12
)

// fillBytes is how far ahead of the frames a new file is filled.
const fillBytes = 256 << 10

// zeros is small because the kernel caches a write as one unit, and counts all of that as dirty at each later sync.
var zeros [16 << 10]byte

// segment is one file, named for the position at which its frames start.
type segment struct {
	start uint64

	// The writer sets these before any of the segment is durable, and so before the loop reads the file.
	file          vfs.File
	version, salt uint32
	slots         slots
	frames        int64 // the offset of the first
	size          int64 // of the file, which may go on past the frames
}

func (s *segment) name() string { return fmt.Sprintf("%016x%s", s.start, segmentSuffix) }

func (s *segment) spareName() string { return s.name() + spareSuffix }

func (s *segment) offset(position uint64) int64 { return s.frames + int64(position-s.start) }

func (s *segment) corrupt(position uint64, what string) error {
	return s.corruptAt(s.offset(position), what)
}

func (s *segment) corruptAt(offset int64, what string) error {
	return fmt.Errorf("%w: %s, byte %d: %s", ErrCorrupt, s.name(), offset, what)
}

// makeRoom comes before a write of so many bytes that ends at an offset. If that would grow the file, it grows it further,
// for up to limit bytes of frames: syncing blocks that already exist does not wait for the file system's own journal.
func (s *segment) makeRoom(end int64, bytes int, limit int64) error {
	if end <= s.size {
		return nil
	}
	if s.size = end; bytes > fillBytes/4 { // writes this large would use up the zeros at once
		return nil
	}
	return s.fill(min(s.frames+limit, end+fillBytes))
}

// fill grows the file to a size.
func (s *segment) fill(size int64) error {
	for s.size < size {
		n, err := s.file.WriteAt(zeros[:min(int64(len(zeros)), size-s.size)], s.size)
		if s.size += int64(n); err != nil {
			return err
		}
	}
	return nil
}

// folder owns the log's files.
type folder struct {
	Options
	handle   vfs.File
	segments []*segment // those with an open file
	spares   []string   // reclaimed files that wait to be written over
	// mark is the name of the mark, or empty if there is none. oldMark is that file, if it has a segment's slots.
	mark    string
	oldMark vfs.File
	// frugal is set by the loop, and says to keep no spares.
	frugal atomic.Bool
}

func openFolder(opts Options) (*folder, error) {
	if err := opts.FS.MkdirAll(opts.Dir, 0o700); err != nil {
		return nil, err
	}
	// Any folder on the path may be new. One that cannot be opened was not made here.
	for dir := opts.Dir; dir != opts.FS.PathDir(dir); {
		dir = opts.FS.PathDir(dir)
		if parent, err := opts.FS.OpenDir(dir); err == nil {
			_ = parent.Sync() // a read-only ancestor refuses, and has nothing to sync
			_ = parent.Close()
		}
	}
	handle, err := opts.FS.OpenDir(opts.Dir)
	return &folder{Options: opts, handle: handle}, err
}

func (f *folder) path(name string) string { return f.FS.PathJoin(f.Dir, name) }

// load opens the segments, oldest first, and deletes the spares.
func (f *folder) load() error {
	names, err := f.FS.List(f.Dir)
	if err != nil {
		return err
	}
	slices.Sort(names)
	for _, name := range names {
		start, _ := strconv.ParseUint(strings.TrimSuffix(name, segmentSuffix), 16, 64)
		if s := (&segment{start: start}); name == s.name() {
			err = f.open(s, name)
		} else if strings.HasSuffix(name, spareSuffix) {
			err = f.FS.Remove(f.path(name))
		} else if strings.HasSuffix(name, markSuffix) {
			f.mark = name
		}
		if err != nil {
			return err
		}
	}
	return f.handle.Sync()
}

func (f *folder) open(s *segment, name string) (err error) {
	if s.file, err = f.FS.OpenReadWrite(f.path(name), vfs.WriteCategoryUnspecified); err != nil {
		return err
	}
	f.segments = append(f.segments, s)
	info, err := s.file.Stat()
	if err == nil {
		s.size = info.Size()
	}
	return err
}

// create gives s a file. The file gets its name last, so a segment with a bad header is always damage.
func (f *folder) create(s *segment) error {
	name := "new" + spareSuffix
	if n := len(f.spares); n > 0 && !f.frugal.Load() {
		name, f.spares = f.spares[n-1], f.spares[:n-1]
	}
	if err := f.open(s, name); err != nil {
		return err
	}
	// The salt changes checksums and nothing else, so it does not disturb a simulation.
	var salt [4]byte
	_, _ = rand.Read(salt[:]) // never fails
	s.version, s.salt = formatVersion, le.Uint32(salt[:])
	s.layOut(slotBytesFor(f.SegmentBytes))
	if err := s.fill(s.frames); err != nil {
		return err
	}
	for _, offset := range []int64{0, s.frames - headerBytes} {
		if _, err := s.file.WriteAt(s.header(), offset); err != nil {
			return err
		}
	}
	if err := s.file.Sync(); err != nil {
		return err
	}
	if err := f.FS.Rename(f.path(name), f.path(s.name())); err != nil {
		return err
	}
	if err := f.handle.Sync(); err != nil {
		return err
	}
	return f.setMark(s)
}

// retire takes a segment out of the log. Each goes durably before the next, so a crash leaves no gap.
func (f *folder) retire(s *segment) error {
	f.segments = slices.DeleteFunc(f.segments, func(other *segment) bool { return other == s })
	return errors.Join(s.file.Close(), f.FS.Rename(f.path(s.name()), f.path(s.spareName())), f.handle.Sync())
}

// release recycles or deletes the file of a segment that has been retired.
func (f *folder) release(s *segment) error {
	if len(f.spares) < maxSpares && s.size-s.frames <= 2*f.SegmentBytes {
		f.spares = append(f.spares, s.spareName())
		return nil
	}
	return f.FS.Remove(f.path(s.spareName()))
}

func (f *folder) dropSpares() (err error) {
	for _, name := range f.spares {
		err = errors.Join(err, f.FS.Remove(f.path(name)))
	}
	f.spares = nil
	return err
}

func (f *folder) close() error {
	err := f.handle.Close()
	if f.oldMark != nil {
		err = errors.Join(err, f.oldMark.Close())
	}
	for _, s := range f.segments {
		err = errors.Join(err, s.file.Close())
	}
	return err
}
