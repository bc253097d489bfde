package transport

import (
	"context"
	"runtime"
	"sync"
	"time"
)

const (
	// dialLimiterWidth is how many first connections a pool makes at once. A thousand handshakes together would leave
	// the process no time for heartbeats, and each would last so long that its peer seemed dead.
	dialLimiterWidth = 24
	// A client has no heartbeats, and dials many nodes at once only for a scan or a sum that waits for them all.
	clientDialWidth = 96
	// dialLimiterHold is the longest that one keeps its place, so that silent addresses hold nobody up for long.
	dialLimiterHold = 100 * time.Millisecond
)

// nodeDialHold is dialLimiterHold for a node. Where round trips are long, a place is held mostly in waiting, and a repair
// must soon reach every node. This lets 600 attempts a second begin for each of up to four cores, and one costs about 1 ms.
func nodeDialHold() time.Duration {
	return dialLimiterWidth * time.Second / time.Duration(600*min(runtime.GOMAXPROCS(0), 4))
}

// dialLimiter admits a few connection attempts at a time.
type dialLimiter chan struct{}

// enter waits for a place, or for ctx to end, and keeps the place for at most hold. leave may be called more than once.
func (t dialLimiter) enter(ctx context.Context, hold time.Duration) (leave func()) {
	select {
	case t <- struct{}{}:
	case <-ctx.Done():
		return func() {}
	}
	leave = sync.OnceFunc(func() { <-t })
	time.AfterFunc(hold, leave)
	return leave
}

// addressWidth is how many connections all the clients of a process make to one address at once. If thousands began together,
// each would hold a stranger's slot while it waited for this process, until the node evicted it, and none would finish.
const addressWidth = 64

// clientDials has a dialLimiter for each address, so a silent one holds up no other.
var clientDials sync.Map
