package store

import (
	"time"

	"github.com/ebbkv/ebb/internal/replication/lease"
)

// Rations keep a slow node's heartbeats going, and so its followers' promises not to replace it. That is right while its
// neighbours are slow too. If they are not, it would keep ranges that it cannot serve, and it is too slow to hand them over.
// So it asks for no promises until it has caught up, and its ranges elect other leaders as if it were dead. It still follows.

const (
	// A node is outpaced once its lag has for outpacedAfter been as long as that, and outpacedBy times that of most neighbours.
	outpacedAfter = time.Second
	outpacedBy    = 8
)

// outpacing is a node's judgement of its lag against its neighbours'.
type outpacing struct {
	// kept is when it last kept pace.
	kept     time.Duration
	outpaced bool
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
