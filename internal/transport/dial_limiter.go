package transport

import (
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

// dialLimiter admits a few connection attempts at a time.
type dialLimiter chan struct{}

// enter waits for a place. leave may be called more than once.
func (t dialLimiter) enter(closed <-chan struct{}) (leave func()) {
	select {
	case t <- struct{}{}:
	case <-closed:
		return func() {}
	}
	leave = sync.OnceFunc(func() { <-t })
	time.AfterFunc(dialLimiterHold, leave)
	return leave
}
