package consensus

import (
	"math"
	"time"

	"github.com/ebbkv/ebb/internal/replication/lease"
)

// Confirmed returns the latest of this node's turns at whose start no later leader can have been
// elected: a quorum has echoed it, each member under the epoch in which it supports this leader.
// Unlike Lease it rests on no clock. It is meaningful only while the replica leads.
func (g *Group) Confirmed() uint64 {
	return uint64(reached(g.desc, func(node uint32) int64 {
		if node == g.env.Node {
			return math.MaxInt64
		}
		f := g.otherOn(node)
		return int64(f.peer.Echoed(f.epoch()))
	}))
}

// Witnessed returns a timestamp at or below which this leader has stamped nothing that a revert has made it forget.
func (g *Group) Witnessed() int64 {
	return reached(g.desc, func(node uint32) int64 {
		if node == g.env.Node {
			return math.MaxInt64
		}
		return g.otherOn(node).peer.Witnessed()
	})
}

// NextToPing returns a follower to ping so that a turn is confirmed. It returns nil once enough
// echoes are on their way and none is late, or there is nobody left to ask.
func (g *Group) NextToPing(turn uint64) *lease.Peer {
	now := g.now()
	expected := func(node uint32) bool {
		if node == g.env.Node {
			return true
		}
		f := g.otherOn(node)
		_, late := f.peer.EchoTime(now)
		return f.peer.Echoed(f.epoch()) >= turn || f.peer.Backs(f.epoch()) != 0 && f.peer.Pinged() >= turn && !late
	}
	if QuorumOf(g.desc, expected) {
		return nil
	}
	var best *lease.Peer
	var soonest time.Duration
	for _, f := range g.others {
		if !votes(g.desc, g.desc.Member(f.peer.Node)) || f.peer.Backs(f.epoch()) == 0 || max(f.peer.Pinged(), f.peer.Echoed(f.epoch())) >= turn {
			continue
		}
		if likely, _ := f.peer.EchoTime(now); best == nil || likely < soonest {
			best, soonest = f.peer, likely
		}
	}
	return best
}

// EchoedByAll returns the latest of this node's turns that every voter has echoed.
func (g *Group) EchoedByAll() uint64 {
	turn := uint64(math.MaxInt64)
	for _, f := range g.others {
		if votes(g.desc, g.desc.Member(f.peer.Node)) {
			turn = min(turn, f.peer.LastEchoed())
		}
	}
	return turn
}

// Distant reports whether the group has followers, and each is at least a round trip away, leaving aside what the nodes' own queues add.
func (g *Group) Distant(trip time.Duration) bool {
	for _, f := range g.others {
		if !f.peer.Silent(g.now()) && f.peer.Quickest-f.peer.Lag-g.env.Lag < trip {
			return false
		}
	}
	return len(g.others) > 0
}

// promptEcho is the longest that an echo may usually take, if it is to be waited for alone.
const promptEcho = 5 * time.Millisecond

// PingAll pings the prompt voters that have yet to be asked for an echo of a turn, and reports whether all the voters are prompt.
// A round stands in for any other, so its ping would only add to whatever queue has made it slow. Heartbeats go on timing it.
func (g *Group) PingAll(turn uint64, ping func(*lease.Peer)) (expected bool) {
	now, expected := g.now(), true
	for _, f := range g.others {
		p := f.peer
		if !votes(g.desc, g.desc.Member(p.Node)) || p.LastEchoed() >= turn {
			continue
		}
		if likely, _ := p.EchoTime(now); likely > promptEcho || p.Silent(now) {
			expected = false
		} else if p.Pinged() < turn {
			ping(p)
		}
	}
	return expected
}

// HeardQuorumSince reports whether a quorum has answered heartbeats that left at or after a monotonic time.
func (g *Group) HeardQuorumSince(since time.Duration) bool {
	return QuorumOf(g.desc, func(node uint32) bool {
		if node == g.env.Node {
			return true
		}
		p := g.otherOn(node).peer
		return p.Heard()-p.RoundTrip >= since
	})
}
