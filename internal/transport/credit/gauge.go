package credit

import (
	"sync"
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
	// distances has an *atomic.Int64 for each neighbour's address.
	distances sync.Map
}

// Feed has a new connection to a neighbour feed a gauge. Only marks tell its distance, since the handshake's round trip may be that to
// a proxy. It takes over the distance of the last connection there. After an outage it is made inside a queue, which it would
// otherwise take for distance, and hide from the clients.
func (w *Window) Feed(g *Gauge, neighbour string) {
	unknown := new(atomic.Int64)
	unknown.Store(int64(farthest))
	kept, _ := g.distances.LoadOrStore(neighbour, unknown)
	w.Feeds, w.kept = g, kept.(*atomic.Int64) //nolint:forcetypeassert // as stored
	w.distance = time.Duration(w.kept.Load())
}

// Lateness returns the queue that a mark would show the gauge if it arrived now, or 0 if that is too short to matter. The mark
// may only have waited for a process that lacks CPU, so it is then worth asking the kernel when it did arrive.
func (w *Window) Lateness(now time.Duration, m Mark) time.Duration {
	if late := roundTripOf(now, m) - w.patience(); w.Feeds != nil && m.Echo != 0 && late > longQueue/2 {
		return late
	}
	return 0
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
