package transport

import (
	"time"

	"github.com/ebbkv/ebb/internal/base/sched"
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

// A large cluster has thousands of clients, and a node that falls silent may only have a full network. If each client began a
// new connection three times a second, and gave each up while its packets were still queued, they would keep that network full.
// So a client of more than manyPeers makes one attempt at a time, leaves the repeats to the kernel, and waits about crowdTimeout.
const manyPeers, crowdTimeout = 32, 10 * time.Second

func (p *Pool) isOneOfMany() bool { return !p.config.Node && p.reached.Load() > manyPeers }

// connectPatience returns how long an attempt to connect may take.
func (p *Pool) connectPatience() time.Duration {
	if p.isOneOfMany() {
		return sched.Jitter(sched.Real, crowdTimeout) // so that clients which lost a node together do not find it together
	}
	return connectTimeout
}
