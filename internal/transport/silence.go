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
	// A ping is put off by at most longestPutOff, and only within putOffFor of the last.
	longestPutOff, putOffFor = 700 * time.Millisecond, 5 * time.Second
)

// silence decides when a peer that owes answers is dead. It allows deadAfter, plus more for a
// network that is long or a peer that has lately been slow to answer pings.
type silence struct {
	reads  uint64        // the link's count at the last tick
	quiet  time.Duration // the ticks since it last moved, while calls waited
	rtt    time.Duration // the quickest answer on this link
	lag    time.Duration // the slowest recent answer to a ping
	lagged time.Duration // when that was
	// If answers are slow because the network is full, pings would double its packets. So each ping, the last at pinged,
	// doubles the wait for the next, and each answer lowers that to its own time. putOff is what this adds to pingAfter.
	putOff, pinged time.Duration
	// lull is how much of a silence the network's queue explains.
	lull time.Duration
	// asked is the quiet at which the present silence had its ping, or 0.
	asked time.Duration
}

type verdict int

const (
	alive verdict = iota
	suspect
	dead
)

// connected starts on a new link, which the peer took setup to accept.
func (s *silence) connected(now, setup time.Duration) {
	s.reads, s.quiet, s.rtt = 0, 0, setup
	s.noteLag(now, setup)
}

// answered notes how long a call took.
func (s *silence) answered(took time.Duration) {
	s.rtt, s.putOff = min(s.rtt, took), min(s.putOff, took.Truncate(pingAfter))
}

// tick is called once a tick while calls wait. It says suspect once for each silence: time to ping.
func (s *silence) tick(now time.Duration, reads uint64) verdict {
	if reads != s.reads {
		if s.asked != 0 {
			s.noteLag(now, s.quiet-s.asked)
		}
		s.reads, s.quiet = reads, 0
		return alive
	}
	if s.quiet == 0 {
		if s.asked = 0; now-s.pinged > putOffFor {
			s.putOff = 0
		}
	}
	switch s.quiet += tick; {
	case s.asked == 0 && s.quiet >= pingAfter+max(s.putOff, s.lull):
		s.asked, s.pinged, s.putOff = s.quiet, now, min(2*s.putOff+pingAfter, longestPutOff)
		return suspect
	case s.unanswered(max(s.rtt, s.recentLag(now))):
		return dead
	}
	return alive
}

// unanswered reports whether the present silence's ping is overdue from a peer that takes so long.
func (s *silence) unanswered(takes time.Duration) bool {
	return s.asked != 0 && s.quiet-s.asked >= deadAfter-pingAfter+2*takes
}

// overdue reports whether only the peer's past slowness is delaying the verdict on it.
func (s *silence) overdue() bool { return s.unanswered(s.rtt) }

func (s *silence) noteLag(now, lag time.Duration) {
	if lag > s.recentLag(now) {
		s.lag, s.lagged = min(lag, maxLag), now
	}
}

func (s *silence) recentLag(now time.Duration) time.Duration {
	return max(0, s.lag-(now-s.lagged)/(lagFades/maxLag))
}
