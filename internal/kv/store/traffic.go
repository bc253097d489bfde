package store

import (
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/replica"
)

// The budget follows the two things that every request on a node waits for, and that other work can slow: the loop and
// the log. A request's own time would also count locks and other nodes, which less work here would not help.

const (
	// promptTurn is the delay of the loop that is not late. A write passes through loops some five times.
	promptTurn = 500 * time.Microsecond
	// A sync is late by what it takes beyond promptTurn and so many times the usual.
	slowSync = 3
	// smallEntry is the most bytes of a neighbour's entry that is taken for a small write.
	smallEntry = 4 << 10
)

// traffic measures what the requests are seeing.
type traffic struct {
	// requests counts the turn's gets and small writes, as leader or as follower.
	requests int
}

// noteRequest counts those that other work should give way to.
func (res *resources) noteRequest(t *traffic, q *replica.Request) {
	if txn := q.GetTxn(); !q.Meta && (q.GetGet() != nil || txn != nil && !isBatch(txn, res.sizes.batchWrites)) {
		t.requests++
	}
}

// noteEntries counts the small writes that a neighbour leads, since they wait for this node too.
func (t *traffic) noteEntries(p *pb.Packet) {
	for _, m := range p.Messages {
		for _, e := range m.Entries {
			if m.Range != pb.MetaRange && 0 < len(e.Data) && len(e.Data) <= smallEntry {
				t.requests++
			}
		}
	}
}

// noteDelay ends a turn. delay is the time since the oldest of its work was ready, unless clients waited longer to be read.
func (l *loop) noteDelay(delay time.Duration) {
	delay = max(delay, l.runner.Backlog())
	l.timings.loopDelay.Observe(delay.Seconds())
	l.pressure.delay.Add((int64(delay) - l.pressure.delay.Load()) / 16)
	for _, s := range l.working {
		l.traffic.requests, s.traffic.requests = l.traffic.requests+s.traffic.requests, 0
	}
	if l.traffic.requests > 0 {
		l.budget.Served(l.traffic.requests)
		l.traffic.requests = 0
	}
	if delay > promptTurn {
		l.budget.Late(delay - promptTurn)
	}
}

// noteSync is told of each sync of the log, before anything that waited for it runs.
func (s *Store) noteSync(took time.Duration, bytes int64) {
	s.running.counters.Synced.Store(uint64(s.log.Synced()))
	s.health.judge.Synced(took, bytes)
	s.timings.sync.Observe(took.Seconds())
	if late := took - promptTurn - slowSync*s.loop.logSync.usual.follow(took); late > 0 {
		s.budget.Late(late)
	}
}

// quartile follows the lower quartile of some durations. It moves by small steps, so a disk that has been
// slowed must stay so for hundreds of syncs before that is usual.
type quartile struct{ estimate time.Duration }

func (q *quartile) follow(d time.Duration) time.Duration {
	step := q.estimate/1024 + 1
	switch {
	case q.estimate == 0:
		q.estimate = d
	case d > q.estimate:
		q.estimate += step
	default:
		q.estimate = max(q.estimate-3*step, 1)
	}
	return q.estimate
}
