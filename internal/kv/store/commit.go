package store

import (
	"sync"
	"time"

	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// What has been applied is in the log already, and the leaders' latest values are in their cache. So it need reach
// the engine only when a reader is opened. Until then it gathers over several turns, and is committed off the loop.

// commitWithin bounds how long it gathers, while there are turns. Each batch also stores the applied record of every range in it.
const commitWithin = 200 * time.Millisecond

// busyDelay is the loop's usual delay on a node that uses about three quarters of its cores.
const busyDelay = 750 * time.Microsecond

// simulatedCommit stands for the time that a commit takes, so that later turns can run before it has ended.
const simulatedCommit = 10 * time.Millisecond

// committer is a stripe's.
type committer struct {
	handed sched.Signal
	// last is when a turn last left the stripe's batch empty.
	last time.Duration
	// needed marks the batch that was last handed over, if that has more than writes.
	needed mvcc.Mark
	// mu is held during every commit, and guards the rest. batch is the one that the stripe is not filling.
	mu    sync.Mutex
	batch *mvcc.Batch
}

// commit makes all that has been applied visible to readers.
func (l *loop) commit() {
	for _, s := range l.stripes {
		s.commit()
	}
}

// commit does so for one stripe.
func (s *stripe) commit() {
	c := &s.committer
	c.mu.Lock()
	defer c.mu.Unlock()
	s.commitInOrder(c.batch)
	s.commitInOrder(s.env.Batch)
}

func (h host) ReaderWithoutWrites(view mvcc.View) (*mvcc.Reader, error) {
	if !h.env.Batch.OnlyWrites() || !h.committer.needed.Committed() {
		h.commit()
	}
	return h.engine.NewReader(view)
}

// commitInOrder needs the committer's mutex.
func (s *stripe) commitInOrder(batch *mvcc.Batch) {
	if batch.Empty() || s.batchLost.Load() {
		return
	}
	if err := batch.Commit(); err != nil {
		s.batchLost.Store(true)
		s.fail(err)
	}
}

// commitBytes returns the size at which a batch is handed over. A large one keeps a core from requests for milliseconds, and the turn too if a
// list needs it. Small ones store more records, which only a busy node feels. journal/waits-in-the-engine.md has the figures.
func (l *loop) commitBytes() int {
	if time.Duration(l.pressure.delay.Load()) < busyDelay {
		return l.sizes.promptCommitBytes
	}
	return l.sizes.commitBytes
}

// commitSoon ends a turn. It waits for the engine only if that has not kept up.
func (s *stripe) commitSoon() {
	c, filled := &s.committer, s.env.Batch
	switch {
	case filled.Empty():
	case int64(filled.Len()) >= s.sizes.turn/4:
		s.commit() // so that the next turn sees whether large entries have flooded the engine
	case filled.Len() >= s.loop.commitBytes() || s.loop.now()-c.last >= commitWithin:
		if c.needed = filled.Mark(); filled.OnlyWrites() {
			c.needed = mvcc.Mark{}
		}
		c.mu.Lock()
		s.commitInOrder(c.batch)
		s.env.Batch, c.batch = c.batch, filled
		c.mu.Unlock()
		c.handed.Notify()
	default:
		return
	}
	c.last = s.loop.now()
}

// runCommitter commits each batch that the stripe hands over, unless the stripe has needed it first.
func (s *stripe) runCommitter() {
	for s.committer.handed.Wait(s.ctx, sched.Forever) {
		if s.cfg.Simulated {
			sched.Sleep(s.ctx, s.rt, sched.Jitter(s.rt, simulatedCommit))
		}
		s.commitHanded()
	}
}

// commitHanded commits the batch that the stripe is not filling. That has only whole entries.
func (s *stripe) commitHanded() {
	c := &s.committer
	c.mu.Lock()
	defer c.mu.Unlock()
	s.commitInOrder(c.batch)
}
