package mvcc

import "sync/atomic"

// Settling and collection can fill memtables many times as fast as a disk can flush and compact them. Users' writes are slowed
// and then refused when either falls behind, so edits wait well before that.

const (
	// Edits wait during a flush once one part in flushShare of the next memtable is written. Small ones take over twice their size there.
	flushShare = 4
	// Users' writes may keep the engine behind by themselves, so edits may still be one part in editShare of what is written then.
	editShare = 5
)

// editAllowance is the bytes of edits that may be added while the engine is behind. It saves up for one step at most.
type editAllowance struct{ bytes atomic.Int64 }

func (a *editAllowance) add(bytes int64) {
	for old := a.bytes.Load(); !a.bytes.CompareAndSwap(old, min(old+bytes, maxEditBytes)); {
		old = a.bytes.Load()
	}
}

// behind reports whether flushes or compactions are not keeping up, though users' writes have yet to feel it.
func (u *upkeep) behind() bool {
	m := u.measured.Load()
	if m == nil {
		return false
	}
	began := u.flushBegan.Load()
	return m.Levels[0].Sublevels >= hardSublevels || u.stored.Load() != began && u.written.Load()-began > u.memtable/flushShare
}

// noteEdits is told of edits as they join a batch.
func (u *upkeep) noteEdits(bytes int) {
	if u.behind() {
		u.edits.add(-int64(bytes))
	}
}

// Congested reports whether settling and collection should wait for flushes and compactions.
// They never do on a disk that is short of room, where compactions may need their deletions.
func (e *Engine) Congested() bool {
	u := e.upkeep
	return u.edits.bytes.Load() <= 0 && u.behind() && !u.short.Load()
}

// Congested is the engine's.
func (r *Reader) Congested() bool { return r.engine.Congested() }
