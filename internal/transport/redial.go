package transport

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/transport/socket"
)

// longestRedial bounds a client's average pause between attempts to reach an address.
const longestRedial = 500 * time.Millisecond

// redialPause returns how long to wait before dialling an address that has been unreachable for so long.
//
// A node has few neighbours, and needs each back at once. But clients are many, and behind a proxy each of their
// attempts costs a TLS key exchange. So their pause grows with the outage, and lengthens it by only a small share.
func (p *Pool) redialPause(outage time.Duration) time.Duration {
	if p.config.Node {
		return redialAfter
	}
	return sched.Jitter(sched.Real, min(max(outage/4, redialAfter), longestRedial))
}

// The kernel repeats a lost SYN only after a second or more, so fresh attempts beside the first find a healed network sooner.
// But a silent node may only have a full network, where each attempt takes the room of several packets. The more peers a pool
// has, the more pools each of those has to bear, so it leaves synShare between its attempts for every peer, and at least synEvery.
const (
	synEvery, synShare = 300 * time.Millisecond, 30 * time.Millisecond
	// A fresh attempt ends before the kernel would repeat it. The first is the one that outlasts a long queue.
	freshAttemptLife = 900 * time.Millisecond
	// The first may take about longestConnect.
	longestConnect = 10 * time.Second
)

// synGap returns the time between attempts to connect in a role. A node has only a few neighbours, however large its cluster.
func (p *Pool) synGap(role pb.Greeting_Role) time.Duration {
	if role == pb.Greeting_NEIGHBOUR {
		return synEvery
	}
	gap := max(synEvery, time.Duration(p.reached.Load())*synShare)
	if !p.config.Node { // whose attempts at all its silent nodes together are no more than at one
		gap = max(gap, synEvery*time.Duration(p.unanswered.Load()+1))
	}
	return gap
}

// connectPatience varies, so that those who lost a node together do not find it together.
func connectPatience() time.Duration { return longestConnect + rand.N(longestConnect/4) }

// During an outage each client comes to dial every node, and all those attempts succeed together when it ends. Their handshakes
// would fill the network just as the ranges need it for their elections. So if a client's attempt has long gone unanswered, and then
// meets a queue, the client begins again after a random time of up to crowdedTimes that round trip.
const crowdedTimes, longestCrowded = 64, 16 * time.Second

// dialInTurn is dialTCP with that wait.
func (p *Pool) dialInTurn(ctx context.Context, address string, gap time.Duration) (dialled, error) {
	began := now()
	d, err := p.dialTCP(ctx, address, gap)
	if err != nil || p.config.Node || p.reached.Load() == 0 {
		return d, err
	}
	roundTrip, _ := socket.RoundTrips(socket.Of(d.TCPConn))
	queue := roundTrip - p.pathTo(address).least(now(), 0)
	if queue < bearableQueue || now()-began-roundTrip < synEvery {
		return d, nil
	}
	if d.reset(); !sched.Sleep(ctx, sched.Real, rand.N(min(crowdedTimes*queue, longestCrowded))) {
		return dialled{}, ctx.Err()
	}
	return p.dialTCP(ctx, address, gap)
}
