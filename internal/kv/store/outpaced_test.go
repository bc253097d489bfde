package store

import (
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/replication/lease"
)

func TestOnlyANodeFarBehindMostNeighboursIsOutpaced(t *testing.T) {
	const s = time.Second
	for _, tc := range []struct {
		own    time.Duration
		theirs []time.Duration
		want   bool
	}{
		{4 * s, []time.Duration{0, s / 4}, true},
		{4 * s, []time.Duration{0, 0, 0, 4 * s}, true},
		{4 * s, []time.Duration{0}, false},
		{4 * s, []time.Duration{0, s}, false},
		{4 * s, []time.Duration{0, 0, 4 * s, 4 * s}, false},
		{s / 2, []time.Duration{0, 0}, false},
	} {
		var peers []*lease.Peer
		for _, lag := range tc.theirs {
			peers = append(peers, &lease.Peer{Shared: 1, Lag: lag})
		}
		o := outpacing{kept: -outpacedAfter / 2} // the peers were heard at 0
		if o.judge(0, tc.own, peers); o.outpaced {
			t.Errorf("%v beside %v: outpaced at once", tc.own, tc.theirs)
		}
		if o.judge(outpacedAfter/2, tc.own, peers); o.outpaced != tc.want {
			t.Errorf("%v beside %v: outpaced is %t", tc.own, tc.theirs, o.outpaced)
		}
	}
}

func TestOutpacedNodeAsksForNoPromises(t *testing.T) {
	alone(t, pb.Version6, func(l *lone) {
		l.do(func() {
			for _, node := range []uint32{2, 3} {
				p := l.neighbour(node).Peer
				p.Shared = 1
				l.leases.Receive(p, 1, &pb.Heartbeat{Sent: 1})
			}
			l.state.Lag, l.health.pace.kept = longestLag, l.now()-outpacedAfter
			l.heartbeat()
			l.checkHealth()
			if h := l.neighbour(2).packet.GetHeartbeat(); h.GetLag() == 0 || h.GetBound() != 0 || !l.state.Reluctant {
				t.Errorf("the heartbeat is %v, and whether the node is reluctant is %t", h, l.state.Reluctant)
			}
		})
	})
}

func TestNodeThatIsBehindWithAWideRewindKeepsItsLeases(t *testing.T) {
	alone(t, pb.Version6, func(l *lone) {
		l.do(func() {
			for _, node := range []uint32{2, 3} {
				p := l.neighbour(node).Peer
				p.Shared = 1
				l.leases.Receive(p, 1, &pb.Heartbeat{Sent: 1})
			}
			l.state.Lag, l.health.pace.kept, l.loop.bulkUntil = longestLag, l.now()-outpacedAfter, l.now()+bulkLasts
			l.heartbeat()
			l.checkHealth()
			if h := l.neighbour(2).packet.GetHeartbeat(); h.GetBound() == 0 || l.state.Reluctant {
				t.Errorf("the heartbeat is %v, and whether the node is reluctant is %t", h, l.state.Reluctant)
			}
		})
	})
}
