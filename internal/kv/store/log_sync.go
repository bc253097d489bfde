package store

import (
	"slices"
	"sync/atomic"

	"github.com/ebbkv/ebb/internal/base/sched"
)

// A loop appends to the log during a turn, and seals it at the end. One task syncs what has been sealed, and wakes the loop,
// which then runs whatever waited for that sync: acknowledgements, votes and promises.

// logSync is the node's side of that.
type logSync struct {
	// sealed wakes the task that syncs.
	sealed sched.Signal
	// synced is the log's highest durable sequence number.
	synced atomic.Uint64
	syncs  atomic.Uint64
	// usual follows how long a sync takes. Only that task uses it.
	usual quartile
}

// syncWaiters is a loop's side.
type syncWaiters struct {
	lastSeal uint64
	// waiting is in order of sequence number. The last unsealed of them have none yet.
	waiting  []afterSync
	unsealed int
}

type afterSync struct {
	sequence uint64
	run      func()
}

// afterSync runs f on the loop once all that has been appended so far is durable.
func (l *loop) afterSync(f func()) {
	l.syncWaiters.waiting = append(l.syncWaiters.waiting, afterSync{run: f})
	l.syncWaiters.unsealed++
}

// seal hands the turn's appends to the task that syncs.
func (l *loop) seal() {
	d := &l.syncWaiters
	sequence := l.log.Seal()
	for i := len(d.waiting) - d.unsealed; i < len(d.waiting); i++ {
		d.waiting[i].sequence = sequence
	}
	if sequence != d.lastSeal {
		l.logSync.sealed.Notify()
	} else if d.unsealed > 0 && sequence <= l.logSync.synced.Load() {
		l.runner.Wake()
	}
	d.lastSeal, d.unsealed = sequence, 0
}

// syncLog makes each fsync cover all that was sealed during the one before.
func (s *Store) syncLog() {
	for s.logSync.sealed.Wait(s.ctx, sched.Forever) {
		began, before := s.rt.Mono(), s.log.Synced()
		sequence, err := s.log.Sync()
		if err != nil {
			s.fail(err)
			return
		}
		s.running.counters.Synced.Store(uint64(s.log.Synced()))
		s.logSync.synced.Store(sequence)
		s.logSync.syncs.Add(1)
		took := s.rt.Mono() - began
		s.noteSync(took)
		s.health.judge.Synced(took, s.log.Synced()-before)
		s.loop.runner.WakeHere()
	}
}

func (l *loop) releaseSynced() {
	d, synced, n := &l.syncWaiters, l.logSync.synced.Load(), 0
	for ; n < len(d.waiting)-d.unsealed && d.waiting[n].sequence <= synced; n++ {
		d.waiting[n].run()
	}
	d.waiting = slices.Delete(d.waiting, 0, n)
}
