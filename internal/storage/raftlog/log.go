// Package raftlog is the one Raft log that all of a node's ranges share, and the node's only write-ahead log.
//
// The log is a stream of bytes, addressed by position and cut into segment files. It passes through three
// buffers on its way to disk, so the store's loop never waits for an fsync and one sync covers every range:
//
//	 segment files | writing  | sealed | open
//	---------------+----------+--------+-------> position
//	               ^ durable  ^ Sync   ^ Seal  ^ Append
//
// Each Seal makes one checksummed frame, which a crash keeps or loses whole. Every record in a frame describes
// its group completely (member, hard state, and the entry that its own entries follow), so the log can be
// replayed from the start of any segment, and dropping the oldest one needs no checkpoint of busy groups.
//
// Sync may run on one other task, or a thread make the write that BeginSync returns.
// All other methods belong to the store's loop. In one part of a turn, several cores may
// call Unsynced, EntryBytes and the methods of different Groups at once, while nothing else but Sync is called.
package raftlog

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ebbkv/ebb/internal/storage/blocking"
)

const (
	defaultSegmentBytes = 32 << 20
	defaultCacheBytes   = 64 << 20
)

// ErrCorrupt marks damage to data that had been synced. A crash alone never causes it.
var ErrCorrupt = errors.New("the Raft log is damaged")

// Options says where a log lives. A zero size means its default.
type Options struct {
	FS  vfs.FS
	Dir string
	// SegmentBytes is the size past which a new file is begun. Frames are never cut, so a file may be larger.
	SegmentBytes int64
	// CacheBytes bounds the entries that are kept in memory while they wait for Release.
	CacheBytes int64
	// Fatal, if set, is told when an entry cannot be read back.
	Fatal func(error)
}

// Log holds the entries and hard states of many Raft groups.
type Log struct {
	opts         Options
	groups       map[uint64]*Group // by range id
	clockBound   int64
	incarnations map[uint32]uint64 // by node

	// mu guards the stream against Groups that are used at once.
	mu         sync.Mutex
	entryBytes atomic.Int64

	segments []*segment // not reclaimed, oldest first
	current  *segment   // takes new frames; nil after Open, since a crash may have left anything in the last file
	open     batch      // at most one frame, which ends the stream
	evicted  uint64     // the end of the stream at the last eviction
	aside    aside
	writer   writer
	// wantsSegment is set by BeginSegment.
	wantsSegment bool
}

// Open recovers the log in opts.Dir, or makes an empty one. Whatever it returns is durable.
func Open(opts Options) (*Log, error) {
	opts.SegmentBytes = cmp.Or(opts.SegmentBytes, defaultSegmentBytes)
	opts.CacheBytes = cmp.Or(opts.CacheBytes, defaultCacheBytes)
	dir, err := openFolder(opts)
	if err != nil {
		return nil, fmt.Errorf("opening the Raft log: %w", err)
	}
	l := &Log{opts: opts, groups: map[uint64]*Group{}, incarnations: map[uint32]uint64{}}
	l.writer.folder = dir
	if err := l.recover(); err != nil {
		return nil, errors.Join(fmt.Errorf("opening the Raft log in %s: %w", opts.Dir, err), dir.close())
	}
	l.writer.durable, l.writer.writing.start, l.writer.sealed.start = l.end(), l.end(), l.end()
	return l, nil
}

// Group claims or makes a replica's log, and reconciles it with a state machine that has applied the entry
// (appliedIndex, appliedTerm). A log that neither holds that entry nor starts right after it is emptied and
// restarts there. Any entries up to appliedIndex count as flushed.
func (l *Log) Group(rangeID, member, appliedIndex, appliedTerm uint64) *Group {
	g, changed := l.claim(rangeID, member)
	if applied := (entryID{appliedIndex, appliedTerm}); !g.holds(applied) {
		g.restart(applied)
		g.state.Commit = appliedIndex
		changed = true
	}
	if g.state.Term < appliedTerm {
		g.state.Term, g.state.Vote = appliedTerm, 0
		changed = true
	}
	g.state.Commit = max(g.state.Commit, appliedIndex)
	g.Flushed(appliedIndex)
	if changed {
		g.write(nil)
	}
	return g
}

// Strands reports whether Group would drop entries that are newer than the state machine, because those that lead to them are gone.
// No crash causes that: the state machine's files are from before the log's.
func (l *Log) Strands(rangeID, member, appliedIndex, appliedTerm uint64) bool {
	g := l.groups[rangeID]
	if g == nil || g.member != member || g.holds(entryID{appliedIndex, appliedTerm}) {
		return false
	}
	return g.base.index > appliedIndex || g.termAt(g.last()) > appliedTerm
}

// Find returns the log that the node has for a range, claimed or not, or nil. It is only for reading.
func (l *Log) Find(rangeID uint64) *Group { return l.groups[rangeID] }

// claim returns the range's group, replacing one that belongs to another member.
func (l *Log) claim(rangeID, member uint64) (g *Group, created bool) {
	if g := l.groups[rangeID]; g != nil && g.member == member {
		return g, false
	}
	l.forget(rangeID)
	g = &Group{log: l, rangeID: rangeID, member: member}
	l.groups[rangeID] = g
	return g, true
}

// Remove drops a replica's log. It does nothing if the range's log belongs to another member.
func (l *Log) Remove(rangeID, member uint64) {
	if g := l.groups[rangeID]; g != nil && g.member == member {
		l.forget(rangeID)
		l.record(removeRecord, rangeID)
	}
}

func (l *Log) forget(rangeID uint64) {
	if g := l.groups[rangeID]; g != nil {
		g.restart(g.base)
		g.removed = true
		delete(l.groups, rangeID)
	}
}

// SetClockBound logs the node's clock bound.
func (l *Log) SetClockBound(clockBound int64) {
	l.clockBound = clockBound
	l.record(clockBoundRecord, uint64(clockBound))
}

// ClockBound returns the last value given to SetClockBound, or 0.
func (l *Log) ClockBound() int64 { return l.clockBound }

// Seal hands what is buffered to Sync and returns its sequence number: the last one again if nothing is.
func (l *Log) Seal() uint64 {
	l.evict()
	if len(l.open.data) > 0 {
		setFrameLength(l.open.data)
	}
	return l.writer.take(&l.open)
}

// Sync makes all that is sealed durable, and returns the highest durable sequence number.
// After an error the log takes no more writes: a failed fsync may have lost anything it covered.
func (l *Log) Sync() (uint64, error) { return l.writer.sync() }

// BeginSync is a way to sync without waiting. If what is sealed needs only one plain write, it returns that for a thread
// to make, or else nil. No sync may be under way. Once the write is ready EndSync ends it, and Sync does in any case.
func (l *Log) BeginSync() *blocking.Write { return l.writer.begin() }

// EndSync returns what Sync does, but for what was sealed before BeginSync.
func (l *Log) EndSync() (uint64, error) { return l.writer.finish() }

// Synced returns the bytes that the log has ever made durable. No sync may be under way.
func (l *Log) Synced() int64 { return int64(l.writer.durable) }

// Close syncs what is buffered and closes the files. Nothing else may be using the log.
func (l *Log) Close() error {
	l.Retain(nil)
	l.Seal()
	_, err := l.Sync()
	if err == nil && l.current != nil {
		// An empty frame vouches for the one before it, so that damage there cannot pass for a torn write.
		l.beginFrame()
		l.Seal()
		_, err = l.Sync()
	}
	return errors.Join(err, l.writer.folder.close())
}

// Appended returns the bytes that the log has ever been given.
func (l *Log) Appended() int64 { return int64(l.end()) }

// EntryBytes returns the size of the data of all entries appended since Open.
func (l *Log) EntryBytes() int64 { return l.entryBytes.Load() }

// Unsynced returns how many of the bytes appended are not yet durable.
func (l *Log) Unsynced() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.writer.mu.Lock()
	defer l.writer.mu.Unlock()
	return int64(l.end() - l.writer.writing.start)
}

// end is the position of the next byte.
func (l *Log) end() uint64 { return l.open.end() }

// record buffers a record's kind and its first fields.
func (l *Log) record(kind byte, fields ...uint64) {
	if len(l.open.data) == 0 {
		l.beginFrame()
	}
	l.open.data = appendFields(append(l.open.data, kind), fields...)
}

func (l *Log) beginFrame() {
	if l.current == nil || l.wantsSegment || l.end()-l.current.start >= uint64(l.opts.SegmentBytes) {
		l.current, l.wantsSegment = &segment{start: l.end()}, false
		l.segments = append(l.segments, l.current)
		l.open.begins = append(l.open.begins, l.current)
	}
	l.open.data = append(l.open.data, make([]byte, frameHeaderBytes)...)
}

// evict keeps the entries in memory within the last CacheBytes of the stream. It visits the groups only once
// for each half of that, and takes the oldest entries first, so a stalled group cannot crowd out the others.
func (l *Log) evict() {
	half := uint64(l.opts.CacheBytes / 2)
	if l.end()-l.evicted <= half {
		return
	}
	l.evicted = l.end()
	for _, g := range l.groups {
		if len(g.recent) > 0 {
			g.Release(g.lastBefore(l.end() - half))
		}
	}
}

// readAt fills p from the stream, wherever that part of it has got to.
func (l *Log) readAt(p []byte, position uint64) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.open.readAt(p, position) || l.writer.readAt(p, position) {
		return nil
	}
	if position < l.segments[0].start {
		return l.aside.readAt(l.writer.folder, p, position)
	}
	s := l.segments[segmentAt(l.segments, position)]
	_, err := s.file.ReadAt(p, s.offset(position))
	return err
}
