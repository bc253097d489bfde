package replica

import (
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

const (
	// sealEvery bounds the time whose changes a crash leaves to be found again.
	sealEvery = time.Minute
	// A lock that stays keeps later changes from being sealed. Past this many chunks' worth, they are left to a rebuild.
	longestTail = 32
	// So are those of a transaction with more bytes of keys than this, of which the index would make several copies at once.
	maxIndexedBytes = 4 << 20
)

// ChangeLog keeps a replica's index of changes.
type ChangeLog struct {
	r *Replica
	changes
}

func (cl *ChangeLog) reset(to changes) { cl.changes, cl.sealed = to, cl.r.now() }

// changes is the index, and when to store more of it.
type changes struct {
	*mvcc.ChangeIndex
	// unsealable is the size that the tail was left with, and sealed when.
	unsealable int
	sealed     time.Duration
	writers    writers
}

// cutChangeIndexRecord separates the index's record, if there is one, from those of the range's state.
func cutChangeIndexRecord(records []mvcc.Record) (state []mvcc.Record, index []byte) {
	i := slices.IndexFunc(records, func(r mvcc.Record) bool { return r.Key == mvcc.ChangeIndexRecord })
	if i < 0 {
		return records, nil
	}
	return slices.Concat(records[:i], records[i+1:]), records[i].Value
}

// openChangeIndex starts the index from its record, if it has one, and the replica's state.
func (s *state) openChangeIndex(record []byte) (changes, error) {
	x, err := mvcc.OpenChangeIndex(s.desc.Id, record, s.applied.Threshold, s.applied.LastWrite)
	if err == nil {
		x.LastRewound(s.applied.Rewound)
	}
	return changes{ChangeIndex: x, writers: writers{unattributed: s.applied.LastWrite}}, err
}

// splitChangeIndex returns the index of the new half of a split.
func (cl *ChangeLog) splitChangeIndex(right *pb.Range) changes {
	return changes{ChangeIndex: cl.Split(cl.r.env.Batch, right, cl.r.applied.Threshold), writers: cl.writers.clone()}
}

// indexed reports whether the range keeps an index. Nobody looks for the meta range's changes.
func (cl *ChangeLog) indexed() bool { return cl.r.desc.Id != pb.MetaRange }

// finalTime returns the timestamp at or below which this replica will write no more versions.
func (s *state) finalTime() int64 {
	final := s.applied.Stamp
	for _, l := range s.lockTable().All() {
		final = min(final, l.Stamp)
	}
	return final
}

// ChangeIndexPlanner returns what tells an arriving snapshot, from its records, which versions to index. It leaves to a rebuild the time
// from the oldest lock, or unsettled marker or fix, whose versions have yet to be stored.
func ChangeIndexPlanner(w *Window, chunkBytes int) func([]mvcc.Record) mvcc.ChangeIndexPlan {
	notesAdds := w.Policy.Allows(pb.GateAbridged)
	return func(records []mvcc.Record) mvcc.ChangeIndexPlan {
		s, err := decodeState(records)
		if err != nil { // the replica will fail to start
			return mvcc.ChangeIndexPlan{}
		}
		upTo := min(s.applied.LastWrite, s.finalTime())
		for _, m := range s.markers {
			upTo = min(upTo, m.At-1)
		}
		for _, f := range s.fixes {
			if f.At != 0 {
				upTo = min(upTo, f.At-1)
			}
		}
		return mvcc.ChangeIndexPlan{After: s.applied.Threshold, UpTo: upTo, ChunkBytes: chunkBytes, NotesAdds: notesAdds}
	}
}

// sealIfFull stores the index's tail once it has grown by a chunk.
func (cl *ChangeLog) sealIfFull() {
	if cl.TailBytes() >= cl.unsealable+cl.r.env.ChunkBytes {
		cl.seal(cl.r.finalTime())
	}
}

// SealIfOld stores the index's tail if that has not been done for a while, or at once. It returns the bytes left in memory.
func (cl *ChangeLog) SealIfOld(atOnce bool) int {
	if cl.r.stopped {
		return 0
	}
	if cl.ExpireRewinds(cl.r.applied.Stamp, len(cl.r.markers) > 0); cl.TailBytes() == 0 {
		cl.sealed = cl.r.now()
	} else if atOnce || cl.r.now()-cl.sealed >= sealEvery {
		cl.seal(cl.r.finalTime())
	}
	return cl.TailBytes()
}

func (cl *ChangeLog) seal(final int64) {
	c := &cl.changes
	c.NotesAdds = cl.r.env.Window.Policy.Allows(pb.GateAbridged)
	if c.Seal(cl.r.env.Batch, final, cl.r.env.ChunkBytes); c.TailBytes() > longestTail*cl.r.env.ChunkBytes {
		c.Skip(cl.r.applied.LastWrite)
	}
	c.unsealable, c.sealed = c.TailBytes(), cl.r.now()
}

// noteUnlisted notes that any of the range's keys may have got a version.
func (cl *ChangeLog) noteUnlisted(at int64) {
	cl.r.noteWrite(at)
	if cl.writers.noteUnattributed(at); cl.r.lead != nil {
		cl.r.lead.cacheEpoch = cl.r.env.newEpoch()
	}
}

// indexRewind leaves a rewind's versions to a rebuild. They have been noted as written.
func (cl *ChangeLog) indexRewind(m *pb.Marker) {
	// The versions of a rewind of format 1 count as writes.
	at, old := m.At, m.Rule == nil
	if !old {
		cl.NoteRewind(m, cl.r.staged)
	}
	if cl.r.finalTime() < at || old {
		cl.skip(at)
		return
	}
	cl.SkipRewind(cl.r.env.Batch, at, cl.r.env.ChunkBytes)
	cl.unsealable = 0
}

// skip leaves to a rebuild the writes at a timestamp, which have been noted as written.
func (cl *ChangeLog) skip(at int64) {
	cl.seal(min(cl.r.finalTime(), at-1))
	cl.Skip(cl.r.applied.LastWrite)
	cl.unsealable = 0
}

// mayRebuild reports whether the index has a gap whose time is final, and the disk has room to fill it.
func (cl *ChangeLog) mayRebuild() bool {
	end, open := cl.Gap()
	return open && cl.indexed() && !cl.r.env.Settling.short() && end <= cl.r.finalTime()
}

// indexView returns the index for a reader, which is the zero one if the range keeps none.
func (cl *ChangeLog) indexView() mvcc.ChangeIndex {
	if !cl.indexed() {
		return mvcc.ChangeIndex{}
	}
	x := *cl.ChangeIndex
	x.NotesAdds = cl.r.env.Window.Policy.Allows(pb.GateAbridged) // for a rebuild
	return x
}

// DropChangeIndex has the index of changes made again from the versions.
func (cl *ChangeLog) DropChangeIndex() {
	cl.r.env.Batch.DropChangeIndex(cl.r.desc.Id)
	empty, _ := cl.r.openChangeIndex(nil) // only a record can be malformed
	cl.reset(empty)
	cl.r.Maintenance.restart()
	cl.r.Maintenance.check()
}
