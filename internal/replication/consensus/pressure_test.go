package consensus

import (
	"math"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/replication/lease"
)

type stoppedClock struct{ sched.Runtime }

func (stoppedClock) Mono() time.Duration { return time.Hour }

// Each letter is a follower, from node 2 on: fit, overloaded, swamped, with a full disk, or dead
// and last heard to be swamped. Capitals are learners.
func TestWhomALeaderWaitsFor(t *testing.T) {
	for followers, want := range map[string]uint32{
		"": 0, "ff": 0, "of": 0, "fo": 0, "fd": 0, "oo": 3, "od": 2, "o": 2,
		"sf": 2, "fs": 3, "so": 2, "ffS": 0, "ooF": 3, "ooff": 0, "ooof": 4, "odof": 4,
		"fx": 3, "sfX": 4,
	} {
		const boot, now = 1, time.Hour
		leases := lease.NewTable(hlc.New(stoppedClock{}), boot, now, func(*lease.Peer) {})
		g, full := &Group{}, false
		for i, letter := range followers {
			peer, state := leases.Peer(uint32(i+2)), letter|0x20
			h := &pb.Heartbeat{
				EchoBoot: boot, Echo: int64(now), Epoch: 1, PromisedSent: int64(now), PromisedBound: math.MaxInt64,
				DiskFull: state == 'x', Overloaded: state != 'f', Swamped: state == 's' || state == 'd',
			}
			if state == 'd' {
				h.Epoch = 0
			}
			leases.Receive(peer, 2, h)
			g.others, full = append(g.others, &follower{voter: letter == state, peer: peer}), full || h.DiskFull
		}
		if node, diskFull := g.Pressed(); node != want || diskFull != full {
			t.Errorf("%q: waits for node %d, full disk %v; want node %d, %v", followers, node, diskFull, want, full)
		}
	}
}
