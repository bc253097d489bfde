package raftlog

import (
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// Excerpt names some groups' entries in the segments that Reclaim is about to drop, so that another task can copy them first.
// It is filled on the store's loop, and shares nothing with the log afterwards.
type Excerpt struct {
	log      *Log
	segments []*segment
	floor    uint64 // where they end
	parts    []excerptPart
}

type excerptPart struct {
	rangeID uint64
	prev    entryID
	slots   []slot
}

// Excerpt returns an empty excerpt of the segments that Reclaim(keepBytes) could drop, as far as they are on disk.
func (l *Log) Excerpt(keepBytes int64) *Excerpt {
	x := &Excerpt{log: l}
	durable := l.end() - uint64(l.Unsynced())
	for i := 0; i < l.surplus(keepBytes) && l.segments[i+1].start <= durable; i++ {
		x.segments, x.floor = append(x.segments, &segment{start: l.segments[i].start, frames: l.segments[i].frames}), l.segments[i+1].start
	}
	return x
}

// Add takes the entries that a group has in the excerpt's segments, among those in (after, upTo], and reports whether there are any.
func (x *Excerpt) Add(g *Group, after, upTo uint64) bool {
	if len(x.segments) == 0 {
		return false
	}
	after, upTo = max(after, g.lastBefore(x.segments[0].start)), min(upTo, g.lastBefore(x.floor))
	if after < upTo {
		slots := slices.Clone(g.slots[after-g.base.index : upTo-g.base.index])
		x.parts = append(x.parts, excerptPart{g.rangeID, entryID{after, g.termAt(after)}, slots})
	}
	return after < upTo
}

// BytesAfter returns how much Reclaim must keep so as to drop nothing beyond the excerpt. It belongs to the store's loop.
func (x *Excerpt) BytesAfter() int64 { return int64(x.log.end() - x.floor) }

// Each reads the entries, a group at a time and in order, and passes each with the term of the entry before it.
// The entry is valid only during the call. Each may run on any task, and fails if the segments have been reclaimed meanwhile.
func (x *Excerpt) Each(visit func(rangeID, prevTerm uint64, e *pb.LogEntry) error) error {
	if len(x.parts) == 0 {
		return nil
	}
	files, opts := make([]vfs.File, len(x.segments)), x.log.opts
	for i, s := range x.segments {
		file, err := opts.FS.Open(opts.FS.PathJoin(opts.Dir, s.name()))
		if err != nil {
			return err
		}
		defer file.Close()
		_ = file.Prefetch(0, opts.SegmentBytes) // a hint, which turns many small reads of the disk into a few large ones
		files[i] = file
	}
	var stored []byte
	entry := new(pb.LogEntry)
	for _, part := range x.parts {
		prev := part.prev
		for _, s := range part.slots {
			i := segmentAt(x.segments, s.position)
			stored = slices.Grow(stored[:0], int(s.size))[:s.size]
			if _, err := files[i].ReadAt(stored, x.segments[i].offset(s.position)); err != nil {
				return err
			}
			if checksum(stored) != s.checksum {
				return fmt.Errorf("entry %d of range %d in %s fails its checksum", prev.index+1, part.rangeID, opts.Dir)
			}
			entry.Term, entry.Index, entry.Type, entry.Data = s.term, prev.index+1, uint32(stored[0]), stored[1:]
			if err := visit(part.rangeID, prev.term, entry); err != nil {
				return err
			}
			prev = entryID{prev.index + 1, s.term}
		}
	}
	return nil
}
