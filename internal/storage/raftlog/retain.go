package raftlog

import (
	"errors"
	"io/fs"
	"math"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A member that is being sent a snapshot will need every entry since, however much the other groups log meanwhile.
// So Reclaim may only set a segment aside. It leaves the log as any other does, and a restart deletes it, but until
// it is released the groups that are held can read from it. That takes disk, but no copy, and memory only for their slots.

// aside is the segments that have been set aside.
type aside struct {
	segments []*segment // oldest first, and ending where the log begins
	retained map[*Group]uint64
	// file is that of the segment read last.
	file vfs.File
	of   *segment
}

// Retain keeps the entries that each of some groups has after an index, in place of the last call's.
func (l *Log) Retain(retained map[*Group]uint64) {
	a := &l.aside
	old := a.retained
	if a.retained = retained; len(a.segments) == 0 {
		return
	}
	for g := range old {
		g.compactUnheld(g.lastBefore(l.segments[0].start))
	}
	l.releaseAside()
}

// AsideBytes returns the length of the segments that only Retain keeps.
func (l *Log) AsideBytes() int64 {
	if len(l.aside.segments) == 0 {
		return 0
	}
	return int64(l.segments[0].start - l.aside.segments[0].start)
}

// compactUnheld drops the entries up to index, but for those that are held.
func (g *Group) compactUnheld(index uint64) {
	if after, held := g.log.aside.retained[g]; held {
		index = min(index, max(after, g.base.index))
	}
	g.compact(index)
}

// releaseAside lets go of the segments that no group has an entry in, from the next sync on.
func (l *Log) releaseAside() {
	a, needed := &l.aside, uint64(math.MaxUint64)
	for g := range a.retained {
		if len(g.slots) > 0 {
			needed = min(needed, g.slots[0].position)
		}
	}
	n := len(a.segments)
	if needed < l.segments[0].start {
		n = segmentAt(a.segments, needed)
	}
	if n == 0 {
		return
	}
	a.closeFile()
	l.record(floorRecord, l.segments[0].start) // a batch needs a frame
	l.open.releases = append(l.open.releases, a.segments[:n]...)
	a.segments = slices.Delete(a.segments, 0, n)
}

func segmentAt(segments []*segment, position uint64) int {
	return sort.Search(len(segments), func(i int) bool { return segments[i].start > position }) - 1
}

func (a *aside) readAt(dir *folder, p []byte, position uint64) (err error) {
	if s := a.segments[segmentAt(a.segments, position)]; s != a.of {
		a.closeFile()
		// The writer may be about to rename it.
		if a.file, err = dir.FS.Open(dir.path(s.name())); errors.Is(err, fs.ErrNotExist) {
			a.file, err = dir.FS.Open(dir.path(s.spareName()))
		}
		if err != nil {
			return err
		}
		a.of = s
	}
	_, err = a.file.ReadAt(p, a.of.offset(position))
	return err
}

func (a *aside) closeFile() {
	if a.of != nil {
		_ = a.file.Close() // it was only read
		a.file, a.of = nil, nil
	}
}
