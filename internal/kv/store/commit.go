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
func (s *Store) commit() {
	c := &s.committer
	c.mu.Lock()
	defer c.mu.Unlock()
	s.commitInOrder(c.batch)
	s.commitInOrder(s.env.Batch)
}

// commitInOrder needs the committer's mutex.
func (s *Store) commitInOrder(batch *mvcc.Batch) {
	if c := &s.committer; !c.broken && !batch.Empty() {
		err := batch.Commit()
		c.broken = err != nil
		s.fail(err)
	}
}

// commitSoon ends a turn. It waits for the engine only if that has not kept up.
func (s *Store) commitSoon() {
	c, filled := &s.committer, s.env.Batch
	switch {
	case filled.Empty():
	case int64(filled.Len()) >= s.sizes.turn/4:
		s.commit() // so that the next turn sees whether large entries have flooded the engine
	case filled.Len() >= s.sizes.commitBytes || s.now()-c.last >= commitWithin:
		c.mu.Lock()
		s.commitInOrder(c.batch)
		s.env.Batch, c.batch = c.batch, filled
		c.mu.Unlock()
		c.handed.Notify()
	default:
		return
	}
	c.last = s.now()
}

// runCommitter commits each batch that the loop hands over, unless the loop has needed it first.
func (s *Store) runCommitter() {
	for s.committer.handed.Wait(s.ctx, sched.Forever) {
		if s.cfg.Simulated {
			sched.Sleep(s.ctx, s.rt, sched.Jitter(s.rt, simulatedCommit))
		}
		s.commitHanded()
	}
}

// commitHanded commits the batch that the loop is not filling. That has only whole entries.
func (s *Store) commitHanded() {
	c := &s.committer
	c.mu.Lock()
	defer c.mu.Unlock()
	s.commitInOrder(c.batch)
}
