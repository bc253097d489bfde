package store

import (
	"sync"
	"time"

	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// What has been applied is in the log already, and the leaders' latest values are in their cache. So it need reach
// the engine only when a reader is opened. Until then it gathers over several turns, and is committed off the loop.

// commitWithin bounds how long it gathers, while there are turns.
const commitWithin = 20 * time.Millisecond

// simulatedCommit stands for the time that a commit takes, so that later turns can run before it has ended.
const simulatedCommit = 10 * time.Millisecond

type committer struct {
	handed sched.Signal
	// last is when a turn last left the loop's batch empty.
	last time.Duration
	// mu is held during every commit, and guards the rest. batch is the one that the loop is not filling.
	mu    sync.Mutex
	batch *mvcc.Batch
	// broken says that a batch was lost. No later one may follow it, or the engine would have a gap.
	broken bool
}

// commit makes all that has been applied visible to readers.
func (l *loop) commit() {
	c := &l.committer
	c.mu.Lock()
	defer c.mu.Unlock()
	l.commitInOrder(c.batch)
	l.commitInOrder(l.env.Batch)
}

// commitInOrder needs the committer's mutex.
func (l *loop) commitInOrder(batch *mvcc.Batch) {
	if c := &l.committer; !c.broken && !batch.Empty() {
		err := batch.Commit()
		c.broken = err != nil
		l.fail(err)
	}
}

// commitSoon ends a turn. It waits for the engine only if that has not kept up.
func (l *loop) commitSoon() {
	c, filled := &l.committer, l.env.Batch
	switch {
	case filled.Empty():
	case int64(filled.Len()) >= l.sizes.turn/4:
		l.commit() // so that the next turn sees whether large entries have flooded the engine
	case filled.Len() >= l.sizes.commitBytes || l.now()-c.last >= commitWithin:
		c.mu.Lock()
		l.commitInOrder(c.batch)
		l.env.Batch, c.batch = c.batch, filled
		c.mu.Unlock()
		c.handed.Notify()
	default:
		return
	}
	c.last = l.now()
}

// runCommitter commits each batch that the loop hands over, unless the loop has needed it first.
func (l *loop) runCommitter() {
	for l.committer.handed.Wait(l.ctx, sched.Forever) {
		if l.cfg.Simulated {
			sched.Sleep(l.ctx, l.rt, sched.Jitter(l.rt, simulatedCommit))
		}
		l.commitHanded()
	}
}

// commitHanded commits the batch that the loop is not filling. That has only whole entries.
func (l *loop) commitHanded() {
	c := &l.committer
	c.mu.Lock()
	defer c.mu.Unlock()
	l.commitInOrder(c.batch)
}
