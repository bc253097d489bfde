package consensus

import (
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/replication/lease"
)

// A group's timers say when to take a message for lost, and to send it again or give up. On a node that is behind, the message
// is more likely to be in a queue. Acting then would lengthen the queue, and throw away the work that is in it, without end.
// So every timer also waits for as long as the members say that their queues take. No answer's rightness depends on these timers.

// slightLag is within what the timers themselves allow for.
const slightLag = 25 * time.Millisecond

// overdue reports whether a time has passed, and so has the time for a message and its answer to get through the members' queues.
func (g *Group) overdue(at time.Duration) bool {
	now := g.now()
	if now < at {
		return false
	}
	var theirs time.Duration
	for _, f := range g.others {
		if !f.peer.Silent(now) {
			theirs = max(theirs, f.peer.Lag)
		}
	}
	oneTrip := g.env.Lag + theirs
	if g.desc.Id == pb.MetaRange { // it waits only for each node's turn
		oneTrip = min(oneTrip, 2*lease.Interval)
	}
	return oneTrip < slightLag || now >= at+2*oneTrip
}
