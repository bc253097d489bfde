package transport

import (
	"sync"
	"time"
)

const (
	// turnstileWidth is how many first connections a pool makes at once. A thousand handshakes together would leave
	// the process no time for heartbeats, and each would last so long that its peer seemed dead.
	turnstileWidth = 24
	// turnstileHold is the longest that one keeps its place, so that silent addresses hold nobody up for long.
	turnstileHold = 100 * time.Millisecond
)

// turnstile admits a few connection attempts at a time.
type turnstile chan struct{}

// enter waits for a place. leave may be called more than once.
func (t turnstile) enter(closed <-chan struct{}) (leave func()) {
	select {
	case t <- struct{}{}:
	case <-closed:
		return func() {}
	}
	leave = sync.OnceFunc(func() { <-t })
	time.AfterFunc(turnstileHold, leave)
	return leave
}
