package store

import (
	"runtime"
	"time"

	"github.com/ebbkv/ebb/internal/kv/replica"
)

// A packet or an fsync costs far more than the writes in it. So a node that is short of CPU lets
// writes gather and proposes them in batches. Batches fall on multiples of cluster time, so a follower
// gets every leader's entries at about the same moment and syncs them together. A node with CPU to
// spare does not batch, and adds no delay.

const (
	minBatchInterval = time.Millisecond
	maxBatchInterval = 4 * time.Millisecond
	// The interval doubles while the process uses more than busy of its cores, and halves below calm.
	busy         = 0.55
	calm         = 0.35
	measureEvery = 300 * time.Millisecond
)

type proposalBatching struct {
	// interval is 0 for no batching. next is in physical time.
	interval time.Duration
	next     int64
	// gathering have commands for the next batch.
	gathering worklist

	cpuSeconds float64
	measured   time.Duration
}

// adjustBatchInterval follows the process's use of CPU since it was last called.
func (s *Store) adjustBatchInterval() {
	b := &s.batching
	if s.cfg.Simulated {
		b.interval = minBatchInterval * time.Duration(s.boot>>8%3)
		return
	}
	if s.cfg.Usage == nil || s.now()-b.measured < measureEvery {
		return
	}
	cpuSeconds, _ := s.cfg.Usage()
	use := (cpuSeconds - b.cpuSeconds) / (s.now() - b.measured).Seconds() / float64(min(runtime.GOMAXPROCS(0), runtime.NumCPU()))
	b.cpuSeconds, b.measured = cpuSeconds, s.now()
	if use > busy {
		b.interval = min(max(2*b.interval, minBatchInterval), maxBatchInterval)
	} else if use < calm {
		b.interval = (b.interval / 2).Truncate(minBatchInterval)
	}
}

// releaseProposals decides whether this turn proposes what has gathered.
func (s *Store) releaseProposals() {
	b, now := &s.batching, s.cfg.Clock.Physical()
	interval := b.interval.Microseconds()
	if s.env.Gather = interval != 0 && now < b.next; s.env.Gather {
		return
	}
	if interval != 0 {
		b.next = now - now%interval + interval
	}
	b.gathering.each(func(r *replica.Replica) bool {
		s.ready.add(r)
		return false
	})
}

func (s *Store) untilProposalBatch() time.Duration {
	return time.Duration(s.batching.next-s.cfg.Clock.Physical()) * time.Microsecond
}
