package credit

import (
	"sync/atomic"
	"time"
)

// A queue holds a window of every connection, and a node may have thousands of clients. Windows alone would leave it too long
// for heartbeats. So a node tells its clients how long its own queue is, and behind a long one they rest between their writes.
//
// A client could not tell that from its own round trips. Its path may have grown, it may have been paused, and if it
// connected inside the queue it has never seen the path empty. But a node's neighbours have long been connected, and
// a delay that all of them share is at its own machine.

const (
	// gaugePeriod is the time between heartbeats, so each period has a round trip with every neighbour.
	gaugePeriod = 100 * time.Millisecond
	// The windows of up to fewClients make no long queue, so they are told of none.
	fewClients = 32
)

// Gauge has the least queue that a node's connections to its neighbours have met in two periods, so that one pause does
// not count. It is safe for concurrent use: a race only loses a round trip. The zero value is ready.
type Gauge struct {
	// Clients counts the connections that it tells.
	Clients atomic.Int64

	began, least, before atomic.Int64
}

func (g *Gauge) take(now, queue time.Duration) {
	if least := g.least.Load(); now-time.Duration(g.began.Load()) >= gaugePeriod {
		g.began.Store(int64(now))
		g.before.Store(least)
		g.least.Store(int64(queue))
	} else if int64(queue) < least {
		g.least.Store(int64(queue))
	}
}

func (g *Gauge) queue(now time.Duration) time.Duration {
	if g.Clients.Load() <= fewClients || now-time.Duration(g.began.Load()) > queueMemory {
		return 0
	}
	return time.Duration(min(g.least.Load(), g.before.Load()))
}
