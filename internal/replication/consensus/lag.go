package consensus

import (
	"math"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/replication/lease"
)

// A group's timers say when to take a message for lost, and to send it again or give up. On a node that is behind, the message
// is more likely to be in a queue. Acting then would lengthen the queue, and throw away the work that is in it, without end.
// So every timer also waits for as long as the members say that their queues take, and for any queue in the network.
// No answer's rightness depends on these timers.

// slightLag is within what the timers themselves allow for.
const slightLag = 25 * time.Millisecond

// overdue reports whether a time has passed, and so has the time for a message and its answer to get through a quorum's queues.
func (g *Group) overdue(at time.Duration) bool {
	now := g.now()
	if now < at {
		return false
	}
	oneTrip := g.env.Lag + g.quorumLag()
	if g.desc.Id == pb.MetaRange { // it waits only for each node's turn
		oneTrip = min(oneTrip, 2*lease.Interval)
	}
	return oneTrip < slightLag || now >= at+2*oneTrip
}

// networkQueue returns how long a round trip to a peer waits, beyond what the two nodes' lags explain.
func (e *Env) networkQueue(p *lease.Peer) time.Duration { return max(p.Queue-e.Lag-p.Lag, 0) }

// queuedAsking is how many times the network's queue a replica without a leader adds to the time between its questions.
const queuedAsking = 16

// dueToAsk is overdue for a question that every replica without a leader repeats. Thousands of those would keep a queue from ever draining.
func (g *Group) dueToAsk(at time.Duration) bool {
	var queue time.Duration
	for _, f := range g.others {
		if !f.peer.Silent(g.now()) && g.desc.Id != pb.MetaRange {
			queue = max(queue, g.env.networkQueue(f.peer)-slightLag)
		}
	}
	return g.overdue(at + queuedAsking*queue)
}

// quorumLag returns the lag within which enough other voters answer, or 0 if too many are silent. One that a quorum can do without holds nobody up.
func (g *Group) quorumLag() time.Duration {
	const never = math.MinInt64
	negated := reached(g.desc, func(node uint32) int64 {
		if node == g.env.Node {
			return 0
		} else if peer := g.otherOn(node).peer; !peer.Silent(g.now()) {
			return -int64(peer.Lag + g.env.networkQueue(peer)/2)
		}
		return never
	})
	if negated == never {
		return 0
	}
	return time.Duration(-negated)
}
