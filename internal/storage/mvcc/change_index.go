package mvcc

import (
	"cmp"
	"encoding/binary"
	"fmt"
)

// The index of changes lists a replica's logical versions by time, so that looking at the past costs what
// changed and not what is stored. It is the replica's own, and can always be made again from the versions, as a copy's is: see change_index_build.go.
//
//	      chunks                 gap              chunks        tail, in memory
//	─────────────────────┤ · · · · · · · · · ├─────────────┤─────────────────────▶ time
//	threshold          whole              resumed        sealed
//
// Writes gather in the tail. Once no more can come at or below some time, those up to it are sealed into chunks.
// The gap is time whose changes were not gathered: the tail's after a crash, what a snapshot had yet to store, the older part in the
// new half of a split, and the moment of a rewind, whose versions nobody has listed. A query that overlaps the gap
// scans, unless it wants only writes and the gap has them, and a Rebuild closes it. Only whole is recorded, in the batch that has the chunks up to it.

// ChangeIndexRecord is the key of the record that holds whole. A snapshot leaves it behind.
const ChangeIndexRecord = "i"

// ChangeIndex is the part of a replica's index that is in memory. It is for one goroutine, but a copy may be read by another.
type ChangeIndex struct {
	// NotesAdds has new chunks note their adds and their premises, as only format 4 may.
	NotesAdds bool

	rangeID uint64
	// whole <= resumed <= sealed. Without a gap the three are equal.
	whole, resumed, sealed int64
	// kept is the time after which no change has been dropped or left out, the gap aside. Collection relies on those below the threshold.
	kept int64
	// tail has every change after sealed. It is only appended to, or replaced.
	tail changeList
	// onlyRewinds says that the gap has its writes, in chunks, and lacks only the versions that rewinds have made.
	onlyRewinds bool
	// rewinds has, oldest first, every rewind of format 2 that committed after forgotten. It is only replaced.
	rewinds   []indexedRewind
	forgotten int64
	// settlingBegun is the timestamp of the latest marker that BeginSettling has been told of.
	settlingBegun int64
}

// OpenChangeIndex returns a replica's index, given its ChangeIndexRecord or nil, its threshold, and its last write or rewind.
func OpenChangeIndex(rangeID uint64, record []byte, threshold, lastWrite int64) (*ChangeIndex, error) {
	x := &ChangeIndex{rangeID: rangeID, whole: threshold, kept: threshold, forgotten: lastWrite}
	if len(record) == 8 {
		x.whole = max(threshold, int64(binary.BigEndian.Uint64(record)))
	} else if record != nil {
		return nil, errMalformedIndex
	}
	x.resumed = max(x.whole, lastWrite)
	x.sealed = x.resumed
	return x, nil
}

// Add notes a version that has been written.
func (x *ChangeIndex) Add(key []byte, at int64, v *Stored) {
	switch {
	case at > x.sealed:
		x.tail = x.tail.with(key, at, v)
	case at <= x.whole || at > x.resumed:
		panic(fmt.Sprintf("mvcc: range %d wrote at %d, in time that its index had closed", x.rangeID, at))
	}
}

// TailBytes returns the size of the changes that are only in memory.
func (x *ChangeIndex) TailBytes() int { return len(x.tail) }

// Seal stores the tail's changes up to closed. No version may be written at or below that afterwards.
func (x *ChangeIndex) Seal(b *Batch, closed int64, chunkBytes int) {
	if len(x.tail) > 0 {
		x.seal(b, closed, chunkBytes)
	}
}

func (x *ChangeIndex) seal(b *Batch, closed int64, chunkBytes int) {
	if closed <= x.sealed {
		return
	}
	due := make([]change, 0, len(x.tail)/usualChangeBytes)
	var later changeList
	if len(x.tail) >= chunkBytes { // a busy range, whose next tail would otherwise be copied again and again as it grows
		later = make(changeList, 0, chunkBytes+chunkBytes/8)
	}
	for c := range x.tail.all() {
		if c.at <= closed {
			due = append(due, c)
		} else {
			later = later.append(c)
		}
	}
	b.check(x.putChunks(b.batch, due, chunkBytes))
	if x.tail, x.sealed = later, closed; x.whole == x.resumed {
		x.advance(b, closed)
	}
}

// advance records that the chunks have every change up to a time, which is in the gap or at its end.
func (x *ChangeIndex) advance(b *Batch, to int64) {
	if x.whole = to; to >= x.resumed {
		x.whole, x.resumed = x.sealed, x.sealed
	}
	b.SetRecord(x.rangeID, ChangeIndexRecord, binary.BigEndian.AppendUint64(nil, uint64(x.whole)))
}

// Skip leaves every change that is not in a chunk of whole time to a Rebuild, given the latest of them.
func (x *ChangeIndex) Skip(latest int64) {
	x.resumed = max(x.sealed, latest)
	x.sealed, x.tail, x.onlyRewinds = x.resumed, nil, false
}

// SkipRewind leaves to a Rebuild the versions that a rewind of format 2 makes. No write may come at or below its timestamp afterwards.
func (x *ChangeIndex) SkipRewind(b *Batch, at int64, chunkBytes int) {
	x.onlyRewinds = x.onlyRewinds || x.whole == x.resumed
	x.seal(b, at-1, chunkBytes)
	x.resumed = max(x.resumed, at)
	x.seal(b, at, chunkBytes)
}

// Gap returns the end of the gap, if there is one.
func (x *ChangeIndex) Gap() (end int64, open bool) { return x.resumed, x.whole < x.resumed }

// covers reports whether the index has every change in (after, upTo], which is above the threshold.
func (x *ChangeIndex) covers(after, upTo int64) bool {
	return x.rangeID != 0 && (x.whole == x.resumed || upTo <= x.whole || after >= x.resumed)
}

// Rebuild is a pass over a replica's versions that closes the gap in its index.
type Rebuild struct {
	after, upTo int64
	// skipped is the time up to which the pass has left changes out, since the threshold had passed them.
	skipped int64
	// hasWrites says that the gap lacks only rewinds' versions. begun says that the pass has dropped the gap's chunks.
	hasWrites, begun, done bool
	// The pass goes on at key, and if below is set, at its versions below that.
	key   []byte
	below int64
	// A pass finds changes in the order of keys. It gathers a run of them, so that each chunk can have a short time.
	run changeList
}

// chunksPerRun bounds the memory of a Rebuild.
const chunksPerRun = 64

// NewRebuild returns the pass for the present gap. No more versions may be written in that.
func (x *ChangeIndex) NewRebuild() *Rebuild {
	return &Rebuild{after: x.whole, upTo: x.resumed, hasWrites: x.onlyRewinds}
}

// Rebuild takes one step of a pass, which reads about budget stored versions. Its edits must be applied before the next.
func (r *Reader) Rebuild(p *Rebuild, budget, chunkBytes int) (*Edits, error) {
	if p.hasWrites && !p.begun {
		if edits, err := r.listRewound(p, chunkBytes); edits != nil || err != nil {
			p.done = err == nil
			return edits, err
		}
	}
	edits := &Edits{}
	if !p.begun {
		// The gap may have chunks from a pass that did not end, or from a replica that a snapshot replaced.
		if err := r.dropChunks(edits, p.after, p.upTo); err != nil {
			return nil, err
		}
		p.begun = true
	}
	after, below := max(p.after, r.view.Threshold), p.below
	if p.below = 0; after > p.after {
		p.skipped = min(after, p.upTo)
	}
	resume, err := r.Each(Walk{Spans: everything, From: p.key, After: after, UpTo: p.upTo, Budget: budget, OnlyWindow: true}, func(c *Cursor) bool {
		v := c.Newest()
		if below != 0 && string(p.key) == string(c.Key()) {
			v = c.AsOf(below - 1)
		}
		for ; v.At > after; v = c.Before(v) {
			if p.run = p.run.with(c.Key(), v.At, c.loadIndexed(v)); c.work >= budget || len(p.run) >= chunksPerRun*chunkBytes {
				p.below = v.At
				return false
			}
		}
		return true
	})
	if p.key, p.done = resume, resume == nil; err == nil && (p.done || len(p.run) >= chunksPerRun*chunkBytes) {
		err, p.run = r.view.ChangeIndex.putChunks(&edits.batch, p.run.collect(), chunkBytes), nil
	}
	return edits, err
}

// loadIndexed is Load, but always includes Premises.
func (c *Cursor) loadIndexed(v Version) *Stored {
	if v.marker == 0 {
		return c.LoadSettled(v)
	}
	return c.Load(v)
}

// Finish closes the gap if a pass has ended, and reports whether it has. It follows each step, and b has that step's edits.
func (x *ChangeIndex) Finish(b *Batch, p *Rebuild) bool {
	if p.begun {
		x.onlyRewinds = false // its chunks have gone
	}
	if p.done {
		x.advance(b, p.upTo)
		x.Dropped(p.skipped)
	}
	return p.done
}

// CollectChangeIndex adds to edits the deletion of the chunks that have nothing after a time. Whoever applies them calls Dropped.
func (r *Reader) CollectChangeIndex(edits *Edits, upTo int64) error {
	return r.dropChunks(edits, 0, upTo)
}

// Dropped notes that the index may lack changes up to a time, which is not above the threshold.
func (x *ChangeIndex) Dropped(upTo int64) { x.kept = max(x.kept, upTo) }

func compareTimes(a, b change) int { return cmp.Compare(a.at, b.at) }
