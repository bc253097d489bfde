package store

import (
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/storage/blocking"
)

// A turn appends to the log, seals it at the end, and starts a sync of all that is sealed unless one is under way. A later turn finds
// that it has ended, and runs whatever waited for it: acknowledgements, votes and promises. No turn waits for the disk.

// logSync belongs to the loop.
type logSync struct {
	// thread makes the usual sync, and wakes no task. One that changes files, is large or has failed is left to a task, as all are without a thread.
	thread   *blocking.Thread
	underWay bool
	// lastSeal is the latest sequence number, and from the log's synced bytes as the sync began.
	lastSeal, syncs uint64
	from            int64
	// usual follows how long a sync takes.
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

// seal ends the turn's appends.
func (l *loop) seal() {
	sequence := l.log.Seal()
	awaited := l.syncWaiters.seal(sequence)
	for _, s := range l.stripes {
		awaited = s.syncWaiters.seal(sequence) || awaited
	}
	if l.logSync.lastSeal = sequence; awaited && sequence <= l.synced {
		l.runner.Wake()
	}
	l.beginSync()
}

func (l *loop) beginSync() {
	if y := &l.logSync; !y.underWay && y.lastSeal > l.synced {
		y.underWay, y.from = true, l.log.Synced()
		if write := l.log.BeginSync(); write == nil || !y.thread.Start(write) {
			l.tasks.Go(l.syncInTask)
		}
	}
}

func (l *loop) syncInTask() {
	began := l.rt.Mono()
	sequence, err := l.log.Sync()
	took := l.rt.Mono() - began
	if l.fail(err); err == nil {
		l.soon(func() { l.endSync(sequence, took) })
	}
}

func (l *loop) endSync(sequence uint64, took time.Duration) {
	l.node.noteSync(took, l.log.Synced()-l.logSync.from)
	l.synced, l.logSync.underWay = sequence, false
	l.logSync.syncs++
}

// releaseSynced runs the loop's own waiters. The stripes run theirs by the same number.
func (l *loop) releaseSynced() {
	if write, took := l.logSync.thread.Ended(); write != nil && !write.Ready() {
		l.tasks.Go(l.syncInTask)
	} else if write != nil {
		sequence, err := l.log.EndSync()
		if l.fail(err); err == nil {
			l.endSync(sequence, took)
		}
	}
	l.beginSync()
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
