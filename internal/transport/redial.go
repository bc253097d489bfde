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
