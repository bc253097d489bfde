package raftlog

import (
	"maps"
	"math"
	"slices"
	"strings"
)

// Bytes returns the length of the log that has not been reclaimed.
func (l *Log) Bytes() int64 {
	if len(l.segments) == 0 {
		return 0
	}
	return int64(l.end() - l.segments[0].start)
}

// SetFrugal says whether the files that have been reclaimed must be deleted at each sync, and not kept to be written over.
func (l *Log) SetFrugal(frugal bool) { l.writer.folder.frugal.Store(frugal) }

// BeginSegment puts all that is appended from the next Seal on in a new file. It returns a position that
// is past all that has been appended so far.
func (l *Log) BeginSegment() int64 {
	l.wantsSegment = true
	return int64(l.end())
}

// HasFileBefore reports whether the folder has a file, in use or spare, that starts before a position. Any task may call it.
func (l *Log) HasFileBefore(position int64) (bool, error) {
	names, err := l.opts.FS.List(l.opts.Dir)
	first := (&segment{start: uint64(position)}).name()
	return slices.ContainsFunc(names, func(name string) bool { return strings.Contains(name, segmentSuffix) && name < first }), err
}

// Reclaim drops the oldest segments until keepBytes or only the newest is left, and buffers a copy of whatever
// in them is still needed. Their files go once that copy is synced, unless Hold keeps them.
//
// It stops early rather than copy much. So a log that stays long is waiting for Flushed.
func (l *Log) Reclaim(keepBytes int64) error {
	n := l.chooseCut(l.surplus(keepBytes))
	if n == 0 {
		return nil
	}
	floor := l.segments[n].start
	for _, rangeID := range slices.Sorted(maps.Keys(l.groups)) {
		if err := l.groups[rangeID].leave(floor); err != nil {
			return err
		}
	}
	l.SetClockBound(l.clockBound)
	for node, incarnation := range l.Incarnations() {
		l.SetIncarnation(node, incarnation)
	}
	l.record(floorRecord, floor)
	l.open.retires = append(l.open.retires, l.segments[:n]...)
	l.aside.segments = append(l.aside.segments, l.segments[:n]...)
	l.segments = slices.Delete(l.segments, 0, n)
	l.releaseAside()
	return nil
}

// surplus returns how many segments must go for keepBytes, or only the newest, to be left.
func (l *Log) surplus(keepBytes int64) (n int) {
	for n < len(l.segments)-1 && int64(l.end()-l.segments[n].start) > keepBytes {
		n++
	}
	return n
}

// chooseCut returns how many segments to drop, up to most. The copy holds up the loop and then the next
// sync, so it takes the deepest cut that copies under half a segment. If there is none, a stalled group
// is in the way and has to be moved some time: it takes the first cut that frees twice what it copies.
func (l *Log) chooseCut(most int) int {
	for n := most; n > 0; n-- {
		if l.worthCutting(l.segments[n].start, l.opts.SegmentBytes/2) {
			return n
		}
	}
	for n := 1; n <= most; n++ {
		if l.worthCutting(l.segments[n].start, math.MaxInt64) {
			return n
		}
	}
	return 0
}

func (l *Log) worthCutting(floor uint64, copyLimit int64) bool {
	budget := min(copyLimit, int64(floor-l.segments[0].start)/2)
	for _, g := range l.groups {
		if g.lastBefore(floor) <= g.flushed {
			continue
		}
		for _, s := range g.slots[g.flushed-g.base.index:] {
			if budget -= int64(s.size); budget < 0 {
				return false
			}
		}
	}
	return true
}

// leave makes the group independent of the stream before floor.
func (g *Group) leave(floor uint64) error {
	if old := g.lastBefore(floor); old <= g.flushed {
		g.compactUnheld(old)
		if g.written < floor {
			g.write(nil)
		}
		return nil
	}
	// A record replaces all entries after its first, so the copy runs to the end of the group's log.
	entries, err := g.Entries(g.flushed+1, g.last()+1, math.MaxUint64)
	if err != nil {
		return err
	}
	g.truncate(g.flushed)
	g.compactUnheld(g.flushed)
	g.recent = nil
	g.write(entries)
	return nil
}
