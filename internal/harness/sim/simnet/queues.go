package simnet

import (
	"time"

	"github.com/ebbkv/ebb/internal/harness/sim/world"
	"github.com/ebbkv/ebb/internal/transport/credit"
)

// Clouds cap each machine's packets a second. What waits for that cap is in a queue that the node cannot see, so it never says
// that it is busy, and its heartbeats wait there too. A network with Queues has such caps. Its messages then travel on
// connections, in order and under the transport's own flow control, and every packet is charged: writes, grants, pings,
// handshakes and TCP's acknowledgements. A queue loses nothing, and TCP repeats nothing.

const (
	// A packet holds packetBytes, and so many waiting bytes are written without credit.
	packetBytes, fullWrite = 9000, 32 << 10
	// delayedAck is how long TCP waits for a packet that its acknowledgement could ride on.
	delayedAck = 40 * time.Millisecond
	// A connection takes handshakeTrips, with two packets out and one back in each.
	handshakeTrips = 3
	// A caller pings a connection that has been quiet for pingAfter, and gives its calls up if a round trip takes over hangUp.
	pingAfter, hangUp = 100 * time.Millisecond, 1400 * time.Millisecond
)

// Queue is all that one machine sends and receives.
type Queue struct {
	// Each is the time that a packet takes, and FreeAt is when the last that waits will have left.
	Each, FreeAt time.Duration
	// Packets counts them.
	Packets int
}

// pass charges for some packets, and returns how long they wait. A machine without a queue has no cap.
func (q *Queue) pass(now time.Duration, packets int) time.Duration {
	if q == nil {
		return 0
	}
	q.Packets, q.FreeAt = q.Packets+packets, max(q.FreeAt, now)+time.Duration(packets)*q.Each
	return q.FreeAt - now
}

// Wait returns how long a packet would now wait at an address.
func (n *Network) Wait(address string) time.Duration {
	if q := n.Queues[address]; q != nil {
		return max(q.FreeAt-n.world.Now(), 0)
	}
	return 0
}

func (n *Network) gauge(address string) *credit.Gauge {
	if n.gauges[address] == nil {
		n.gauges[address] = new(credit.Gauge)
	}
	return n.gauges[address]
}

// way names one direction of a connection.
type way struct {
	link
	use use
}

type use int

const (
	packets use = iota
	requests
	answers
)

// stream is one end of a connection.
type stream struct {
	n *Network
	link
	back *stream
	// window is nil until the handshake has ended.
	window *credit.Window
	// waiting are the messages of the next write, which has bytes. They are as urgent and exempt as the transport's would be.
	waiting                  []func()
	bytes                    int
	urgent, exempt, flushing bool
	// Packets leave in order, and the last arrives at arrives.
	arrives time.Duration
	// heard is when a write last came, and pinging says that a pong has yet to come.
	heard   time.Duration
	pinging bool
	// ack is TCP's acknowledgement, while one is owed, and timer is the window's.
	ack, timer *world.Event
}

// stream returns the sender's end of a connection, which it dials if there is none.
func (n *Network) stream(from, to string, u use) *stream {
	s := n.streams[way{link{from, to}, u}]
	if s == nil {
		s = &stream{n: n, link: link{from, to}}
		s.back = &stream{n: n, link: link{to, from}, back: s}
		n.streams[way{s.link, u}], n.streams[way{s.back.link, [...]use{packets, answers, requests}[u]}] = s, s.back
		s.shakeHands(u, handshakeTrips, hangUp)
	}
	return s
}

// travel calls arrive with the time that a message then still needs. Without Queues that is at once, with its whole delay.
func (n *Network) travel(from, to string, u use, bytes int, urgent bool, delay time.Duration, arrive func(time.Duration)) {
	if n.Queues == nil {
		arrive(delay)
		return
	}
	s := n.stream(from, to, u)
	s.bytes, s.urgent = s.bytes+bytes, s.urgent || urgent
	s.send(func() { arrive(0) })
}

// ping is for a call that has waited a while.
func (n *Network) ping(from, to string) {
	if n.Queues == nil {
		return
	}
	if s := n.stream(from, to, requests); s.window != nil && !s.pinging && n.world.Now()-s.heard >= pingAfter+s.window.Lull(n.world.Now()) {
		s.pinging, s.exempt = true, true
		s.send(func() {
			s.back.exempt = true
			s.back.send(func() { s.pinging = false })
		})
	}
}

func (s *stream) shakeHands(u use, trips int, quickest time.Duration) {
	began := s.n.world.Now()
	if trips == 0 {
		s.window, s.back.window = credit.New(began, quickest), credit.New(began, quickest)
		if u == packets {
			s.window.Feed(s.n.gauge(s.from), s.to)
			s.back.window.Feed(s.n.gauge(s.to), s.from)
		} else if s.n.endpoints[s.from] != nil && s.n.endpoints[s.from].server == nil {
			s.back.window.Tells = s.n.gauge(s.to)
			s.back.window.Tells.Clients.Add(1)
		}
		s.flush()
		s.back.flush()
		return
	}
	s.transmit(2, func() {
		s.back.transmit(1, func() { s.shakeHands(u, trips-1, min(quickest, s.n.world.Now()-began)) })
	})
}

// transmit takes packets through the sender's queue, the wire and the receiver's queue.
func (s *stream) transmit(packets int, arrive func()) {
	n, now := s.n, s.n.world.Now()
	if s.ack != nil {
		s.ack.Stop()
	}
	s.ack, s.arrives = nil, max(s.arrives, now+n.Queues[s.from].pass(now, packets)+n.delay(s.from))
	n.wire.After(s.arrives-now, func() { n.wire.After(n.Queues[s.to].pass(n.world.Now(), packets), arrive) })
}

// send queues a message. Those of one moment share a write.
func (s *stream) send(arrive func()) {
	if s.waiting = append(s.waiting, arrive); !s.flushing {
		s.flushing = true
		s.n.wire.After(0, func() {
			s.flushing = false
			s.flush()
		})
	}
}

func (s *stream) flush() {
	var m credit.Mark
	switch now := s.n.world.Now(); {
	case s.window == nil:
		return
	case len(s.waiting) > 0 && (s.exempt || s.bytes >= fullWrite || s.window.Open(now, s.urgent)):
		m = s.window.Write(now)
	case s.window.Due(now):
		m = s.window.Grant(now)
	default:
		if next := s.window.Next(now, len(s.waiting) > 0); next > 0 {
			if s.timer != nil {
				s.timer.Stop()
			}
			s.timer = s.n.wire.After(next, s.flush)
		}
		return
	}
	messages := s.waiting
	s.transmit(1+s.bytes/packetBytes, func() { s.back.read(m, messages) })
	s.waiting, s.bytes, s.urgent, s.exempt = nil, 0, false, false
}

func (s *stream) read(m credit.Mark, messages []func()) {
	n := s.n
	s.heard = n.world.Now()
	s.window.Read(s.heard, m)
	if s.ack == nil {
		s.ack = n.wire.After(delayedAck, func() { s.transmit(1, func() {}) })
	}
	for _, arrive := range messages {
		arrive()
	}
	s.flush()
}
