package transport

import (
	"sync"
	"time"

	"github.com/ebbkv/ebb/internal/transport/socket"
)

// Clouds and tunnels limit a machine's packets, whatever their size. Most of a node's packets hold one short message, and TCP
// goes on sending them singly into a queue until that overflows. Long before then heartbeats are late and leases are lost.
//
// So a busy connection asks the kernel for its round trip now and then. While that shows a queue, it leaves a gap between its writes, and the messages
// of one gap share a packet. The gap grows with the queue, so the fuller a network is, the fewer packets it is sent.
// Heartbeats, pings, pongs, and all that belongs to a long message, go at once, and take the waiting messages along.

const (
	// The gap is half of the queue beyond bearableQueue, up to longestGap. A shorter queue costs no lease, and may only be a delayed ACK.
	bearableQueue, longestGap = 100 * time.Millisecond, 100 * time.Millisecond
	// The kernel is asked at every calmWrites-th write, or at each while there is a gap, but at most each measureEvery.
	calmWrites, measureEvery = 16, 50 * time.Millisecond
	// The base rises by a millisecond in each baseAges, so that a path which has grown longer does not pass for a queue for ever.
	baseAges = 2 * time.Second
)

// path has the round trip to an address without any queue. A connection that is made while the network is full cannot measure
// that. So it outlives connections.
type path struct {
	mu sync.Mutex
	// base is 0 until it is known. It was last aged at aged.
	base, aged time.Duration
}

// least takes in a round trip, unless that is 0, and returns the base.
func (p *path) least(at, roundTrip time.Duration) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.base > 0 {
		p.base += max(at-p.aged, 0) / (baseAges / time.Millisecond)
	}
	if p.aged = at; roundTrip > 0 && (p.base == 0 || roundTrip < p.base) {
		p.base = roundTrip
	}
	return p.base
}

// queueOf returns how much longer than the base a socket's recent round trips took.
func (p *path) queueOf(d socket.Descriptor) time.Duration {
	recent, quickest := socket.RoundTrips(d)
	return recent - p.least(now(), quickest)
}

func (p *Pool) pathTo(address string) *path {
	v, _ := p.paths.LoadOrStore(address, new(path))
	return v.(*path)
}

// spacing is a connection's measure of the queue on its path. The connection's lock guards it.
type spacing struct {
	path *path
	// measured is when the kernel was last asked.
	measured time.Duration
	writes   uint
	// No write follows the last, at wrote, by less than gap. held says that a timer will make the next, and urgent that it cannot wait.
	gap, wrote   time.Duration
	held, urgent bool
}

// measure takes in the kernel's times.
func (s *spacing) measure(at, recent, quickest time.Duration) {
	queue := recent - s.path.least(at, quickest)
	s.gap, s.measured = min(max(queue-bearableQueue, 0)/2, longestGap), at
}

// spaceWrite reports whether the queued frames must wait. It needs mu.
func (c *conn) spaceWrite() (waits bool) {
	s := &c.spacing
	if s.gap > 0 || s.writes%calmWrites == 0 {
		at := now()
		if d := c.socket.Load(); d != nil && at-s.measured >= measureEvery {
			recent, quickest := socket.RoundTrips(*d)
			s.measure(at, recent, quickest)
		}
		if wait := s.wrote + s.gap - at; wait > 0 && !s.urgent && c.backlog.Load() < chunkBytes {
			if !s.held {
				s.held = true
				time.AfterFunc(wait, c.endGap)
			}
			return true
		}
		s.wrote = at
	}
	s.writes, s.urgent = s.writes+1, false
	return false
}

func (c *conn) endGap() {
	c.mu.Lock()
	c.spacing.held = false
	c.mu.Unlock()
	c.flush()
}
