package mvcc

import (
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ebbkv/ebb/internal/base/budget"
)

// Flushes, compactions and incoming snapshots spend from the budget as they write their tables, which Pebble does with
// none of its locks held. Its CompactionScheduler is no use for this: it sees no flush, and counts steps in keys of any size.

const (
	// Compaction begins at easySublevels in level 0. Its debt is 1 at hardSublevels, since each costs every read that reaches Pebble.
	easySublevels = 4
	hardSublevels = 12
	// deletionRate is in bytes a second. A compaction frees many tables at once, and each can hold up the disk for milliseconds.
	// Pebble goes faster if they pile up, or the disk is short of room.
	deletionRate = 128 << 20
)

// How Pebble marks the files that it writes.
const (
	flushCategory      vfs.DiskWriteCategory = "pebble-memtable-flush"
	compactionCategory vfs.DiskWriteCategory = "pebble-compaction"
	rewriteCategory    vfs.DiskWriteCategory = "pebble-blob-file-rewrite"
)

func classOf(category vfs.DiskWriteCategory) budget.Class {
	switch category {
	case flushCategory:
		return budget.Flush
	case compactionCategory:
		return budget.Compaction
	default:
		return budget.Snapshot
	}
}

// Pace makes the reader call step between the short steps of its long passes.
func (r *Reader) Pace(step func()) { r.yield = step }

// EndWhen makes a pass that is Awaited end as if its budget were spent, once late reports true. A slow disk can make any number of steps take too long.
func (r *Reader) EndWhen(late func() bool) { r.late = late }

// Yield ends such a step, for a caller that has long work of its own to do at one key.
func (r *Reader) Yield() { r.yield() }

// hurry lifts the limit on flushes, which the caller is about to wait for, until done is called.
func (u *upkeep) hurry() (done func()) {
	u.awaitingFlush.Add(1)
	u.notify()
	return func() {
		u.awaitingFlush.Add(-1)
		u.notify()
	}
}

// setDebts tells the budget how far behind Pebble is. waiting is the memtables that await a flush.
func (u *upkeep) setDebts(m *pebble.Metrics, waiting float64) {
	var flush float64
	if u.awaitingFlush.Load() > 0 || waiting > 1.5 || u.short.Load() {
		flush = 1
	} else if m.Flush.NumInProgress > 0 {
		// It should be done well before the next memtable is full.
		flush = min(2*float64(u.written.Load()-u.flushBegan.Load())/float64(u.memtable), 1)
	}
	compaction := float64(m.Levels[0].Sublevels-easySublevels) / (hardSublevels - easySublevels)
	garbage, allowed := u.measureGarbage(m)
	compaction = max(compaction, min(garbage/allowed, 1)) // it is no reason to slow writes
	if u.awaitingRoom.Load() || u.short.Load() {
		compaction = max(compaction, 1)
	}
	u.options.Budget.SetDebt(budget.Flush, flush)
	u.options.Budget.SetDebt(budget.Compaction, compaction)
}

// Aside calls f, in which passes do not yield or end by time, and use the index only if told to. It is for checking the index.
func (r *Reader) Aside(indexed bool, f func()) {
	index, yield, late, stepsLeft := r.view.ChangeIndex, r.yield, r.late, r.stepsLeft
	if r.yield, r.late = func() {}, nil; !indexed {
		r.view.ChangeIndex = ChangeIndex{}
	}
	f()
	r.view.ChangeIndex, r.yield, r.late, r.stepsLeft = index, yield, late, stepsLeft
}
