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
	// lastSeal is the latest sequence number. It belongs to the loop.
	lastSeal uint64
	syncs    atomic.Uint64
	// usual follows how long a sync takes. Only that task uses it.
	usual quartile
}

// syncWaiters is the loop's side, or a stripe's.
type syncWaiters struct {
	// waiting is in order of sequence number. The last unsealed of them have none yet.
	waiting  []afterSync
	unsealed int
}

type afterSync struct {
	sequence uint64
	run      func()
}

// afterSync runs f on the loop once all that has been appended so far is durable.
func (l *loop) afterSync(f func()) { l.syncWaiters.add(f) }

func (d *syncWaiters) add(f func()) {
	d.waiting = append(d.waiting, afterSync{run: f})
	d.unsealed++
}

// seal gives a sequence number to those that have none, and reports whether there were any.
func (d *syncWaiters) seal(sequence uint64) (some bool) {
	for i := len(d.waiting) - d.unsealed; i < len(d.waiting); i++ {
		d.waiting[i].sequence = sequence
	}
	some, d.unsealed = d.unsealed > 0, 0
	return some
}

// seal hands the turn's appends to the task that syncs.
func (l *loop) seal() {
	sequence := l.log.Seal()
	awaited := l.syncWaiters.seal(sequence)
	for _, s := range l.stripes {
		awaited = s.syncWaiters.seal(sequence) || awaited
	}
	if sequence != l.logSync.lastSeal {
		l.logSync.sealed.Notify()
	} else if awaited && sequence <= l.logSync.synced.Load() {
		l.runner.Wake()
	}
	l.logSync.lastSeal = sequence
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

// releaseSynced runs the loop's own waiters. The stripes run theirs by the same number.
func (l *loop) releaseSynced() {
	l.synced = l.logSync.synced.Load()
	l.syncWaiters.release(l.synced)
}

// due reports whether release has anything to run.
func (d *syncWaiters) due(synced uint64) bool {
	return len(d.waiting) > d.unsealed && d.waiting[0].sequence <= synced
}

func (d *syncWaiters) release(synced uint64) {
	n := 0
	for ; n < len(d.waiting)-d.unsealed && d.waiting[n].sequence <= synced; n++ {
		d.waiting[n].run()
	}
	d.waiting = slices.Delete(d.waiting, 0, n)
}
