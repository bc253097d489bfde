package raftlog

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// recovery rebuilds a log's index from its files.
type recovery struct {
	log   *Log
	floor uint64 // from the last floorRecord
	// synced is the position up to which the frames themselves show that the log is on disk.
	synced uint64
}

// recover replays every segment, and leaves the stream ending at the last whole frame.
func (l *Log) recover() error {
	dir := l.writer.folder
	if err := dir.load(); err != nil {
		return err
	}
	err := dir.checkMark()
	if err != nil || len(dir.segments) == 0 {
		return err
	}
	l.segments = slices.Clone(dir.segments)
	first, last := l.segments[0], l.segments[len(l.segments)-1]
	r := recovery{log: l}
	var data []byte
	end := first.start
	for i, s := range l.segments {
		if s.start != end {
			return l.segments[i-1].corrupt(end, "the log breaks off here, and goes on in "+s.name())
		}
		data = slices.Grow(data[:0], int(s.size))[:s.size]
		_, err := s.file.ReadAt(data, 0)
		if err != nil && s.size > 0 {
			return err
		}
		if end, err = r.segment(s, data); err != nil {
			return err
		}
	}
	if first.start > r.floor {
		return fmt.Errorf("%w: the files before %s are missing", ErrCorrupt, first.name())
	}
	notes, err := dir.notesOf(last)
	if err != nil {
		return err
	}
	// The frames that have not been vouched for start here.
	unsure := max(r.synced, last.start)
	var marked uint64
	slices.SortFunc(notes, func(a, b note) int { return cmp.Compare(a.synced, b.synced) })
	for _, n := range notes {
		if marked = n.synced; max(n.synced, last.start) > end || end >= n.synced+uint64(len(n.frames)) {
			continue
		}
		from, copied := end, n.frames[end-n.synced:]
		if end, err = r.frames(last, copied, from); err != nil {
			return err
		}
		data = append(data[:last.offset(from)], slices.Concat(copied[:end-from], data[min(last.offset(end), int64(len(data))):])...)
		// The copy may be torn at a frame that is whole in its own place. Every later start will read on that far, so this one must.
		if end, err = r.frames(last, data[last.offset(end):], end); err != nil {
			return err
		}
	}
	// A file that ends in its trailer was copied before its notes were, and is merely an older log. But if it also has the
	// trailer that a note expects, the earlier one is in a block that the disk failed to overwrite.
	if end < marked && (!last.hasTrailer(data, end) || last.hasTrailer(data, marked)) {
		return last.corrupt(end, "a frame that had been synced is cut short or fails its checksum")
	}
	if err := last.rewrite(data, unsure, end); err != nil {
		return err
	}
	l.open.start = end
	if end == last.start { // it holds nothing, and the next segment needs its name
		l.segments = l.segments[:len(l.segments)-1]
		if err := errors.Join(dir.unmark(), dir.retire(last), dir.release(last)); err != nil || len(l.segments) == 0 {
			return err
		}
	}
	last = l.segments[len(l.segments)-1]
	if err := cmp.Or(dir.setMark(last), dir.openSlots(last)); err != nil {
		return err
	}
	// Both slots are written, since a later frame may take the place of one that a note has a copy of.
	return cmp.Or(last.slots.vouch(end), last.slots.vouch(end))
}

// segment replays one file, and returns the position after its last whole frame.
func (r *recovery) segment(s *segment, data []byte) (uint64, error) {
	if err := s.readHeader(data); err != nil {
		return 0, err
	}
	end, err := r.frames(s, data[s.frames:], s.start)
	if err == nil && s.wasSynced(data[s.offset(end):], end) {
		err = s.corrupt(end, "a frame that had been synced fails its checksum")
	}
	return end, err
}

// frames replays the whole frames that data starts with, which belong at a position of s, and returns the position after them.
func (r *recovery) frames(s *segment, data []byte, start uint64) (uint64, error) {
	for end := start; ; {
		rest := data[end-start:]
		body, ok := s.frameBody(rest, end)
		if !ok {
			return end, nil
		}
		d := decoder{rest: body, end: end + frameHeaderBytes + uint64(len(body))}
		for len(d.rest) > 0 {
			if kind := d.field(); !d.failed && !r.record(kind, &d) {
				return 0, fmt.Errorf("%s, byte %d: a record has the unknown kind %d: %w", s.name(), s.offset(end), kind, pb.ErrUnknown)
			}
		}
		if d.failed {
			return 0, s.corrupt(end, "a frame holds a malformed record")
		}
		end, r.synced = d.end, frameDurable(rest)
	}
}

// rewrite makes the frames between two positions durable, given the file's contents. They may be only in
// the kernel's cache, and a sync alone is not enough: after one has failed, Linux keeps the pages but counts them clean.
func (s *segment) rewrite(data []byte, from, to uint64) error {
	if _, err := s.file.WriteAt(data[s.offset(from):s.offset(to)], s.offset(from)); err != nil {
		return err
	}
	return s.file.SyncData()
}

// hasTrailer reports whether a write ended at a position, given the file's contents.
func (s *segment) hasTrailer(data []byte, position uint64) bool {
	return position-s.start < uint64(int64(len(data))-s.frames) && bytes.HasPrefix(data[s.offset(position):], s.appendTrailer(nil, position))
}

// wasSynced looks in rest, which starts with a bad frame at position, for a frame written after that one was
// synced. An intact frame alone proves nothing, since the blocks of one write reach the disk in any order.
func (s *segment) wasSynced(rest []byte, position uint64) bool {
	for at := position; len(rest) >= frameHeaderBytes; rest, at = rest[1:], at+1 {
		if durable := frameDurable(rest); durable > position && durable <= at && s.isFrameHeader(rest, at) {
			return true
		}
	}
	return false
}

// record replays one record, and reports whether its kind is known.
func (r *recovery) record(kind uint64, d *decoder) bool {
	switch kind {
	case uint64(groupRecord):
		r.group(d)
	case uint64(removeRecord):
		r.log.forget(d.field())
	case uint64(clockBoundRecord):
		r.log.clockBound = int64(d.field())
	case uint64(incarnationRecord):
		node := uint32(d.field())
		r.log.incarnations[node] = d.field()
	case uint64(floorRecord):
		r.floor = d.field()
	default:
		return false
	}
	return true
}

// group replays one record. If the entry that it follows is unknown, then either the group restarted there,
// or that entry was in a segment that has been reclaimed. Both mean the same.
func (r *recovery) group(d *decoder) {
	g, _ := r.log.claim(d.field(), d.field())
	g.written = d.position()
	g.state = HardState{Term: d.field(), Vote: d.field(), Commit: d.field()}
	if prev := (entryID{index: d.field(), term: d.field()}); g.holds(prev) {
		g.truncate(prev.index)
	} else {
		g.restart(prev)
	}
	if g.last() > math.MaxInt64 { // no log gets this long, and the next index must not wrap
		d.fail()
	}
	for n := d.field(); n > 0 && !d.failed; n-- {
		term, size := d.field(), d.field()
		g.index(term, d.position(), d.bytes(size))
	}
}
