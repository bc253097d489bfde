package store

import (
	"time"

	"github.com/ebbkv/ebb/internal/replication/lease"
)

// Time slices keep a slow node's heartbeats going, and so its followers' promises not to replace it. That is right while its
// neighbours are slow too. If they are not, it would keep ranges that it cannot serve, and it is too slow to hand them over.
// So it asks for no promises until it has caught up, and its ranges elect other leaders as if it were dead. It still follows.
//
// Bulk work is an exception, since thousands of elections would outlast it. A wide rewind is paced by the slowest node, so the others only
// look quick. And a node that is behind because it has just won thousands of elections would only pass that work on to the next.

const (
	// A node is outpaced once its lag has for outpacedAfter been as long as that, and outpacedBy times that of most neighbours.
	outpacedAfter = time.Second
	outpacedBy    = 8
	// bulkLasts is how long after a request to log in manyReplicas, or a second in which it has won manyElections, a node puts its lag down to that.
	bulkLasts, manyElections = 2 * longestLag, 128
)

// outpacing is a node's judgement of its lag against its neighbours'.
type outpacing struct {
	// kept is when it last kept pace.
	kept     time.Duration
	outpaced bool
	// elections is how many it had won a second ago.
	elections uint64
}

// noteElections runs once a second.
func (s *Store) noteElections() {
	o, won := &s.health.pace, uint64(0)
	for _, env := range s.loop.envs {
		won += env.Elections
	}
	if won-o.elections >= manyElections && len(s.loop.replicas.byID) >= manyReplicas {
		s.loop.bulkUntil = s.now() + bulkLasts
	}
	o.elections = won
}

// excuse counts a node as keeping pace, unless it has already given its leases up.
func (o *outpacing) excuse(now time.Duration) {
	if !o.outpaced {
		o.kept = now
	}
}

// judge wants at least two quicker neighbours, since one alone makes no majority.
func (o *outpacing) judge(now, lag time.Duration, peers []*lease.Peer) {
	neighbours, quicker := 0, 0
	for _, p := range peers {
		if p.Shared == 0 {
			continue
		}
		if neighbours++; !p.Silent(now) && p.Lag*outpacedBy <= lag {
			quicker++
		}
	}
	if lag < outpacedAfter || quicker < 2 || quicker <= neighbours/2 {
		o.kept = now
	}
	o.outpaced = now-o.kept >= outpacedAfter
}
