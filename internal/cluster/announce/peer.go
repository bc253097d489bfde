package announce

import (
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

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
)

// peer is a node to which announcements go, one at a time.
type peer struct {
	id uint32
	// neighbour says that it is told beside the hubs, and speaks only for itself.
	neighbour bool
	// passed is its highest answer.
	passed int64
	// told is the physical time in the last call that it answered, and leaps what it said then.
	told  int64
	leaps *pb.Leaps
	// behind is the most that its clock was behind this one then. A node that was only slow to answer is not.
	behind time.Duration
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
