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

// changes is a replica's index of changes, and when to store more of it.
type changes struct {
	*mvcc.Index
	// unsealable is the size that the tail was left with, and sealed when.
	unsealable int
	sealed     time.Duration
	writers    writers
}

// cutIndexRecord separates the index's record, if there is one, from those of the range's state.
func cutIndexRecord(records []mvcc.Record) (state []mvcc.Record, index []byte) {
	i := slices.IndexFunc(records, func(r mvcc.Record) bool { return r.Key == mvcc.IndexRecord })
	if i < 0 {
		return records, nil
	}
	return slices.Concat(records[:i], records[i+1:]), records[i].Value
}

// openIndex starts the index from its record, which a snapshot does not bring, and the replica's state.
func (s *state) openIndex(record []byte) (changes, error) {
	x, err := mvcc.OpenIndex(s.desc.Id, record, s.applied.Threshold, s.applied.LastWrite)
	if err == nil {
		x.LastRewound(s.applied.Rewound)
	}
	return changes{Index: x, writers: writers{unattributed: s.applied.LastWrite}}, err
}

// splitIndex returns the index of the new half of a split.
func (r *Replica) splitIndex(right *pb.Range) changes {
	return changes{Index: r.changes.Split(r.env.Batch, right, r.applied.Threshold), writers: r.changes.writers.clone()}
}

// indexed reports whether the range keeps an index. Nobody looks for the meta range's changes.
func (r *Replica) indexed() bool { return r.desc.Id != pb.MetaRange }

// finalTime returns the timestamp at or below which this replica will write no more versions.
func (r *Replica) finalTime() int64 {
	final := r.applied.Stamp
	for _, l := range r.lockTable().All() {
		final = min(final, l.Stamp)
	}
	return final
}

// sealIfFull stores the index's tail once it has grown by a chunk.
func (r *Replica) sealIfFull() {
	if r.changes.TailBytes() >= r.changes.unsealable+r.env.ChunkBytes {
		r.seal(r.finalTime())
	}
}

// SealIfOld stores the index's tail if that has not been done for a while, or at once. It returns the bytes left in memory.
func (r *Replica) SealIfOld(atOnce bool) int {
	if r.stopped {
		return 0
	}
	if r.changes.ExpireRewinds(r.applied.Stamp, len(r.markers) > 0); r.changes.TailBytes() == 0 {
		r.changes.sealed = r.now()
	} else if atOnce || r.now()-r.changes.sealed >= sealEvery {
		r.seal(r.finalTime())
	}
	return r.changes.TailBytes()
}

func (r *Replica) seal(final int64) {
	c := &r.changes
	if c.Seal(r.env.Batch, final, r.env.ChunkBytes); c.TailBytes() > longestTail*r.env.ChunkBytes {
		c.Skip(r.applied.LastWrite)
	}
	c.unsealable, c.sealed = c.TailBytes(), r.now()
}

// indexRewind leaves a rewind's versions to a rebuild. They have been noted as written.
func (r *Replica) indexRewind(m *pb.Marker) {
	// The versions of a rewind of format 1 count as writes.
	at, old := m.At, m.Rule == nil
	if !old {
		r.changes.NoteRewind(m, r.staged)
	}
	if final := r.finalTime(); final >= at && !old {
		r.changes.SkipRewind(r.env.Batch, at, r.env.ChunkBytes)
	} else {
		r.seal(min(final, at-1))
		r.changes.Skip(r.applied.LastWrite)
	}
	r.changes.unsealable = 0
}

// mayRebuild reports whether the index has a gap whose time is final, and the disk has room to fill it.
func (r *Replica) mayRebuild() bool {
	end, open := r.changes.Gap()
	return open && r.indexed() && !r.env.Settling.short() && end <= r.finalTime()
}

// indexView returns the index for a reader, which is the zero one if the range keeps none.
func (r *Replica) indexView() mvcc.Index {
	if !r.indexed() {
		return mvcc.Index{}
	}
	return *r.changes.Index
}
