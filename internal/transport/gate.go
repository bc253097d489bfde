package transport

import (
	"sync"
	"time"
)

const (
	// gateWidth is how many first connections a pool makes at once. A thousand handshakes together would leave
	// the process no time for heartbeats, and each would last so long that its peer seemed dead.
	gateWidth = 24
	// gateHold is the longest that one keeps its place, so that silent addresses hold nobody up for long.
	gateHold = 100 * time.Millisecond
)

// gate admits a few connection attempts at a time.
type gate chan struct{}

// enter waits for a place. leave may be called more than once.
func (g gate) enter(closed <-chan struct{}) (leave func()) {
	select {
	case g <- struct{}{}:
	case <-closed:
		return func() {}
	}
	leave = sync.OnceFunc(func() { <-g })
	time.AfterFunc(gateHold, leave)
	return leave
}
