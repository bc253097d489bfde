package transport

import (
	"context"
	"runtime"
	"time"
)

// A process that is short of CPU has not yet read the answers that it is waiting for. If it blamed its peers, it would reset
// sound connections and dial them again, and so never catch up. Its timers are no guide, since a goroutine that a timer
// wakes runs next, and one that the network wakes joins the back of the queue. So waits for a peer are counted in steps,
// each of which also goes through that queue.

// patienceSteps is more turns than any one wait needs: a handshake takes about ten.
const patienceSteps = 16

// queueUp returns once the goroutines that were waiting to run have had a turn.
func queueUp() { runtime.Gosched() }

// behind reports whether the connection waits for its own poller, so that silence says nothing of the peer. One turn of a poller's
// workers reaches only a few of its connections.
func (c *conn) behind() bool {
	s := c.socket.Load()
	return s != nil && (*s).Behind()
}

// withPatience returns a context that ends with errSilent after d, or later if the process is short of CPU.
func withPatience(parent context.Context, d time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	timer := time.AfterFunc(d, func() {
		for i := 0; i < patienceSteps && ctx.Err() == nil; i++ {
			queueUp()
		}
		cancel(errSilent)
	})
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}
