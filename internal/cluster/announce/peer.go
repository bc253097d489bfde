package announce

import "time"

const (
	// nodePatience is how long a node is waited for, beyond its round trip. It is as far as a clock can be dragged ahead.
	nodePatience = 250 * time.Millisecond
	// hubPatience lets a hub wait for a silent node first.
	hubPatience = 2 * nodePatience
	callTimeout = 2 * time.Second
	// longestPause bounds twice the time between two calls to a silent node.
	longestPause = time.Second
	// longestRoundTrip is the longest over which leases work.
	longestRoundTrip = 400 * time.Millisecond

	// A silent node's clock is presumed to be behind by at most its round trip, leastMargin, and one part in driftShare
	// of its silence. That is twice what two quartz clocks drift apart. longestMargin bounds what the last two cost a write.
	leastMargin   = 10 * time.Millisecond
	longestMargin = 100 * time.Millisecond
	driftShare    = 5000
)

// peer is a node to which announcements go, one at a time.
type peer struct {
	id uint32
	// passed is its highest answer.
	passed int64
	busy   bool
	// next is the earliest time for another call.
	next time.Duration
	silence
}

// silence is how long calls have gone unanswered.
type silence struct {
	// since is when the first of them was made, or 0.
	since     time.Duration
	roundTrip time.Duration
}

func (s *silence) begin(now time.Duration) {
	if s.since == 0 {
		s.since = now
	}
}

func (s *silence) silent(now, patience time.Duration) bool {
	return s.since != 0 && now-s.since >= patience+s.roundTrip
}

// margin returns how far a silent node's clock may be behind this one's. Its last answer left it within a round trip.
func (s *silence) margin(now time.Duration) time.Duration {
	return s.roundTrip + min(leastMargin+(now-s.since)/driftShare, longestMargin)
}
