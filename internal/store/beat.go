package store

import (
	"runtime"
	"time"

	"github.com/ebbkv/ebb/internal/replica"
)

// A packet or an fsync costs far more than the writes in it. So a node that is short of CPU lets
// writes gather and proposes them on a beat. Beats fall on multiples of cluster time, so a follower
// gets every leader's entries at about the same moment and syncs them together. A node with CPU to
// spare has no beat and adds no delay.

const (
	shortestBeat = time.Millisecond
	longestBeat  = 4 * time.Millisecond
	// The beat doubles while the process uses more than busy of its cores, and halves below calm.
	busy         = 0.55
	calm         = 0.35
	measureEvery = 300 * time.Millisecond
)

type beat struct {
	// period is 0 for no beat. next is in physical time.
	period time.Duration
	next   int64
	// gathering have commands for the next beat.
	gathering worklist

	cpuSeconds float64
	measured   time.Duration
}

// adjustBeat follows the process's use of CPU since it was last called.
func (s *Store) adjustBeat() {
	b := &s.beat
	if s.cfg.Simulated {
		b.period = shortestBeat * time.Duration(s.boot>>8%3)
		return
	}
	if s.cfg.Usage == nil || s.now()-b.measured < measureEvery {
		return
	}
	cpuSeconds, _ := s.cfg.Usage()
	use := (cpuSeconds - b.cpuSeconds) / (s.now() - b.measured).Seconds() / float64(min(runtime.GOMAXPROCS(0), runtime.NumCPU()))
	b.cpuSeconds, b.measured = cpuSeconds, s.now()
	if use > busy {
		b.period = min(max(2*b.period, shortestBeat), longestBeat)
	} else if use < calm {
		b.period = (b.period / 2).Truncate(shortestBeat)
	}
}

// keepBeat decides whether this turn proposes what has gathered.
func (s *Store) keepBeat() {
	b, now := &s.beat, s.cfg.Clock.Physical()
	period := b.period.Microseconds()
	if s.env.Gather = period != 0 && now < b.next; s.env.Gather {
		return
	}
	if period != 0 {
		b.next = now - now%period + period
	}
	b.gathering.each(func(r *replica.Replica) bool {
		s.ready.add(r)
		return false
	})
}

func (s *Store) untilBeat() time.Duration {
	return time.Duration(s.beat.next-s.cfg.Clock.Physical()) * time.Microsecond
}
