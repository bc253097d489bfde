package raftlog

import (
	"fmt"
	"slices"
	"sort"

	"go.etcd.io/raft/v3"

	"github.com/ebbkv/ebb/internal/base/pb"
)

type entryID struct{ index, term uint64 }

// HardState is what Raft must remember besides its entries.
type HardState struct{ Term, Vote, Commit uint64 }

// slot locates an entry's type and data in the stream. It has no pointers, so the collector skips the index.
type slot struct {
	term, position uint64
	size, checksum uint32
}

// Group is one replica's part of the log. Its errors for an index outside the log are those of etcd's library.
type Group struct {
	log             *Log
	rangeID, member uint64
	removed         bool

	state   HardState
	base    entryID        // the entry before the first
	slots   []slot         // the entries after base; their positions rise
	recent  []*pb.LogEntry // the last len(recent) of them
	flushed uint64         // base.index <= flushed
	// lastChange is at or after the last entry that is not of the normal type.
	lastChange uint64
	written    uint64 // the position of the group's newest record
	// commitUnsaved says that that record has a lower commit index than state.
	commitUnsaved bool
}

// Append buffers a hard state (zero: unchanged) and entries, which replace those at and after their
// first index. Both can be read at once. A change of commit alone is not worth a write, and waits for the next.
func (g *Group) Append(state HardState, entries []*pb.LogEntry) {
	if g.removed {
		panic(fmt.Sprintf("raftlog: append to removed member %d of range %d", g.member, g.rangeID))
	}
	before := g.state
	if state != (HardState{}) {
		g.state = state
	}
	if len(entries) == 0 {
		g.commitUnsaved = g.commitUnsaved || g.state.Commit != before.Commit
		if g.state.Term != before.Term || g.state.Vote != before.Vote {
			g.write(nil)
		}
		return
	}
	first := entries[0].Index
	if first <= g.base.index || first > g.last()+1 {
		panic(fmt.Sprintf("raftlog: range %d appends at %d to entries (%d, %d]", g.rangeID, first, g.base.index, g.last()))
	}
	g.truncate(first - 1)
	g.write(entries)
	g.recent = append(g.recent, entries...)
}

// SaveCommit logs the commit index, which Append does only along with something else.
func (g *Group) SaveCommit() { g.write(nil) }

// CommitUnsaved reports whether SaveCommit would log anything new.
func (g *Group) CommitUnsaved() bool { return g.commitUnsaved }

// write buffers a record of the group's state and of entries that follow its last, and indexes them.
func (g *Group) write(entries []*pb.LogEntry) {
	l, last := g.log, g.last()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.record(groupRecord, g.rangeID, g.member, g.state.Term, g.state.Vote, g.state.Commit,
		last, g.termAt(last), uint64(len(entries)))
	g.written, g.commitUnsaved = l.end()-1, false
	data := l.open.data
	for _, e := range entries {
		data = appendFields(data, e.Term, uint64(1+len(e.Data)))
		l.entryBytes.Add(int64(len(e.Data)))
		at := len(data)
		data = append(append(data, byte(e.Type)), e.Data...)
		g.index(e.Term, l.open.start+uint64(at), data[at:])
	}
	l.open.data = data
}

// index adds an entry whose type and data are stored at a position.
func (g *Group) index(term, position uint64, stored []byte) {
	g.slots = append(g.slots, slot{term: term, position: position, size: uint32(len(stored)), checksum: checksum(stored)})
	if len(stored) > 0 && stored[0] != 0 {
		g.lastChange = g.last()
	}
}

// MayHaveChangeAfter reports whether any entry after an index may be a change of members.
func (g *Group) MayHaveChangeAfter(index uint64) bool { return g.lastChange > index }

// NodeUnsynced returns Unsynced for the whole log.
func (g *Group) NodeUnsynced() int64 { return g.log.Unsynced() }

// HardState returns the group's term, vote and commit index.
func (g *Group) HardState() HardState { return g.state }

// FirstIndex returns the index after that of the last entry which has been dropped.
func (g *Group) FirstIndex() (uint64, error) { return g.base.index + 1, nil }

// LastIndex returns the index of the last entry, even if that has been dropped.
func (g *Group) LastIndex() (uint64, error) { return g.last(), nil }

// Term returns the term of an entry, or of the last that has been dropped, without I/O.
func (g *Group) Term(index uint64) (uint64, error) {
	switch {
	case index < g.base.index:
		return 0, raft.ErrCompacted
	case index > g.last():
		return 0, raft.ErrUnavailable
	}
	return g.termAt(index), nil
}

// Entries returns the entries of [lo, hi) that fit in about maxSize bytes, and at least one. They must not be changed.
// Those that have left memory are read from disk and checked.
func (g *Group) Entries(lo, hi, maxSize uint64) ([]*pb.LogEntry, error) {
	return g.AppendEntries(nil, lo, hi, maxSize)
}

// AppendEntries is Entries into a list.
func (g *Group) AppendEntries(entries []*pb.LogEntry, lo, hi, maxSize uint64) ([]*pb.LogEntry, error) {
	switch {
	case lo <= g.base.index:
		return nil, raft.ErrCompacted
	case hi > g.last()+1 || lo > hi:
		return nil, raft.ErrUnavailable
	}
	firstRecent := g.last() + 1 - uint64(len(g.recent))
	for index, end := lo, lo+g.fit(lo, hi, maxSize); index < end; index++ {
		if index >= firstRecent {
			entries = append(entries, g.recent[index-firstRecent])
			continue
		}
		e, err := g.load(index)
		if err != nil {
			if fatal := g.log.opts.Fatal; fatal != nil {
				fatal(err)
			}
			return nil, err
		}
		entries = append(entries, e)
	}
	return entries, nil
}

// fit counts the entries of [lo, hi) that maxSize allows. The first is always allowed.
func (g *Group) fit(lo, hi, maxSize uint64) uint64 {
	const envelopeBytes = 16 // about what protobuf adds to an entry
	var size uint64
	for index := lo; index < hi; index++ {
		if size += uint64(g.slot(index).size) + envelopeBytes; size > maxSize && index > lo {
			return index - lo
		}
	}
	return hi - lo
}

// Exceeds reports whether the entries that the log has in (after, upTo] are more than so many bytes.
func (g *Group) Exceeds(after, upTo uint64, bytes int64) bool {
	for index := max(after, g.base.index) + 1; index <= min(upTo, g.last()) && bytes >= 0; index++ {
		bytes -= int64(g.slot(index).size)
	}
	return bytes < 0
}

func (g *Group) load(index uint64) (*pb.LogEntry, error) {
	s := g.slot(index)
	stored := make([]byte, s.size)
	if err := g.log.readAt(stored, s.position); err != nil {
		return nil, fmt.Errorf("reading entry %d of range %d from %s: %w", index, g.rangeID, g.log.opts.Dir, err)
	}
	if checksum(stored) != s.checksum {
		return nil, fmt.Errorf("%w: entry %d of range %d in %s fails its checksum", ErrCorrupt, index, g.rangeID, g.log.opts.Dir)
	}
	e := &pb.LogEntry{Term: s.term, Index: index, Type: uint32(stored[0])}
	if len(stored) > 1 {
		e.Data = stored[1:]
	}
	return e, nil
}

// Release lets the entries up to index leave memory.
func (g *Group) Release(index uint64) {
	keep := g.last() - min(index, g.last())
	drop := len(g.recent) - int(min(keep, uint64(len(g.recent))))
	if drop >= len(g.recent)-drop && cap(g.recent) <= 64 {
		g.recent = slices.Delete(g.recent, 0, drop) // the usual case, which reuses the array
		return
	}
	clear(g.recent[:drop])
	if g.recent = g.recent[drop:]; len(g.recent) == 0 {
		g.recent = nil
	}
}

// Flushed says that the state machine is durable through index, so Reclaim may drop the entries up to it.
func (g *Group) Flushed(index uint64) { g.flushed = max(g.flushed, min(index, g.last())) }

func (g *Group) last() uint64 { return g.base.index + uint64(len(g.slots)) }

func (g *Group) slot(index uint64) slot { return g.slots[index-g.base.index-1] }

func (g *Group) termAt(index uint64) uint64 {
	if index == g.base.index {
		return g.base.term
	}
	return g.slot(index).term
}

// holds reports whether id is one of the entries, or the one before them.
func (g *Group) holds(id entryID) bool {
	term, err := g.Term(id.index)
	return err == nil && term == id.term
}

// lastBefore returns the last index whose entry lies before position, or the base's.
func (g *Group) lastBefore(position uint64) uint64 {
	return g.base.index + uint64(sort.Search(len(g.slots), func(i int) bool { return g.slots[i].position >= position }))
}

// restart empties the group, so that its next entry follows base.
func (g *Group) restart(base entryID) {
	g.base, g.slots, g.recent, g.flushed = base, nil, nil, base.index
}

// truncate drops the entries after index.
func (g *Group) truncate(index uint64) {
	keep := max(0, len(g.recent)-int(g.last()-index))
	g.recent = slices.Delete(g.recent, keep, len(g.recent))
	g.slots = g.slots[:index-g.base.index]
}

// compact drops the entries up to index.
func (g *Group) compact(index uint64) {
	if index == g.base.index {
		return
	}
	g.Release(index)
	// A copy lets go of the old array, so a group that has gone idle holds nothing.
	g.base, g.slots = entryID{index, g.termAt(index)}, append([]slot(nil), g.slots[index-g.base.index:]...)
}

// Member returns the Raft id of the replica that the log belongs to.
func (g *Group) Member() uint64 { return g.member }
