package transport

import (
	"errors"
	"time"
)

var errSilent = errors.New("no answer")

const (
	pingAfter = 100 * time.Millisecond
	deadAfter = 400 * time.Millisecond
	// maxLag caps how much a peer's past slowness delays the verdict on it.
	maxLag = time.Second
	// lagFades is how long it takes to forget a lag of maxLag.
	lagFades = 8 * time.Second
	// queueMemory is for how long a slow pong counts, if no quicker answer follows.
	queueMemory = 30 * time.Second
)

// silence decides when a peer that owes answers is dead. It allows deadAfter, plus more for a
// network that is long or a peer that has lately been slow to answer pings.
type silence struct {
	reads  uint64        // the link's count at the last tick
	quiet  time.Duration // the ticks since it last moved, while calls waited
	rtt    time.Duration // the quickest answer on this link
	lag    time.Duration // the slowest recent answer to a ping
	lagged time.Duration // when that was
	// A client does not ping for an answer that is only as late as its last pong was, or a full network would get twice
	// the packets. queue is that time, which was measured at queued. A quicker answer lowers it.
	queue, queued time.Duration
	// putOff is by how much that delays the ping of the present silence.
	putOff time.Duration
}

type verdict int

const (
	alive verdict = iota
	doubtful
	dead
)

// connected starts on a new link, which the peer took setup to accept.
func (s *silence) connected(now, setup time.Duration) {
	s.reads, s.quiet, s.rtt = 0, 0, setup
	s.noteLag(now, setup)
}

// answered notes how long a call took.
func (s *silence) answered(took time.Duration) { s.rtt, s.queue = min(s.rtt, took), min(s.queue, took) }

// noteQueue takes the time of a round trip that no work of the peer's has delayed.
func (s *silence) noteQueue(now, took time.Duration) { s.queue, s.queued = min(took, maxLag), now }

// tick is called once a tick while calls wait. It says doubtful once for each silence: time to ping.
func (s *silence) tick(now time.Duration, reads uint64) verdict {
	if reads != s.reads {
		s.noteLag(now, s.quiet-pingAfter-s.putOff)
		s.reads, s.quiet = reads, 0
		return alive
	}
	if s.quiet == 0 {
		if s.putOff = 0; s.queue > pingAfter && now-s.queued < queueMemory {
			s.putOff = s.queue.Round(tick)
		}
	}
	s.quiet += tick
	switch {
	case s.quiet >= deadAfter+2*max(s.rtt, s.recentLag(now), s.putOff):
		return dead
	case s.quiet == pingAfter+s.putOff:
		return doubtful
	}
	return alive
}

// overdue reports whether only the peer's past slowness is delaying the verdict on it.
func (s *silence) overdue() bool { return s.quiet >= deadAfter+2*max(s.rtt, s.putOff) }

func (s *silence) noteLag(now, lag time.Duration) {
	if lag > s.recentLag(now) {
		s.lag, s.lagged = min(lag, maxLag), now
	}
}

func (s *silence) recentLag(now time.Duration) time.Duration {
	return max(0, s.lag-(now-s.lagged)/(lagFades/maxLag))
}
