package store

import (
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/replica"
	"github.com/ebbkv/ebb/internal/replication/closedts"
	"github.com/ebbkv/ebb/internal/replication/lease"
)

const (
	// packetBytes is the size past which a neighbour's messages go in a further packet.
	packetBytes = 1 << 20
	// swampedAt is the engine's pressure at which a node holds up even the leaders that have a quorum without it.
	// It leaves two memtables before Pebble would block the loop.
	swampedAt = 1.5
)

type neighbours struct {
	byNode map[uint32]*neighbour
	// addressed have something to be sent in this turn.
	addressed []*neighbour
	// nextGreeting comes before nextHeartbeat, and is only for pairs of which one lags.
	nextHeartbeat, nextGreeting time.Duration
	// closedAt is the time that the last heartbeat closed.
	closedAt int64
	sent     uint64
	// reverted is evidence from outside that the loop has yet to act on.
	reverted atomic.Pointer[string]
	// silent counts those that were silent at the last heartbeat.
	silent   int
	lastStop lastStop
	// news is Response.silent as of the last heartbeat, or nil.
	news atomic.Pointer[[]uint32]
}

// neighbour is the store's end of everything that passes between it and one peer.
type neighbour struct {
	*lease.Peer
	closing *closedts.Sender
	closed  closedts.Set
	// boot is the incarnation of the peer that closed came from.
	boot uint64

	packet *pb.Packet // being filled
	bytes  int
}

func (s *Store) newLeases() *lease.Table {
	s.neighbours.byNode = map[uint32]*neighbour{}
	s.boot = s.nextIncarnation(0)
	leases := lease.NewTable(s.cfg.Clock, s.boot, s.rt.Mono(), func(p *lease.Peer) {
		s.state.PeerChanged(p)
		s.loop.leasesChanged = true
	})
	for node, incarnation := range s.log.Incarnations() {
		leases.SetRecorded(lease.Incarnation{Node: node, ID: incarnation})
	}
	return leases
}

func (s *Store) neighbour(node uint32) *neighbour {
	n := s.neighbours.byNode[node]
	if n == nil {
		n = &neighbour{Peer: s.leases.Peer(node), closing: closedts.NewSender(uint64(s.now().Microseconds()))}
		s.neighbours.byNode[node] = n
	}
	return n
}

// packetFor returns the packet that goes to a neighbour at the end of the turn.
func (s *Store) packetFor(n *neighbour) *pb.Packet {
	if n.packet == nil {
		p := pb.NewPacket()
		p.Cluster, p.From, p.To, p.Boot, n.packet = s.cfg.Cluster, s.cfg.Node, n.Node, s.boot, p
		s.neighbours.addressed = append(s.neighbours.addressed, n)
	}
	return n.packet
}

func (s *Store) send(o outgoing) {
	n := s.neighbour(o.node)
	p := s.packetFor(n)
	p.Messages = append(p.Messages, o.message)
	if n.bytes += o.bytes; n.bytes >= packetBytes {
		s.flushPacket(n)
	}
}

func (s *Store) flushPackets() {
	for _, n := range s.neighbours.addressed {
		s.flushPacket(n)
	}
	s.neighbours.addressed = s.neighbours.addressed[:0]
}

func (s *Store) flushPacket(n *neighbour) {
	if n.packet != nil && s.ctx.Err() == nil && !s.aside() {
		s.leases.Stamp(n.Peer, n.packet)
		s.running.counters.Turn.Store(s.leases.Turn())
		s.cfg.Send(n.packet)
		s.neighbours.sent++
	}
	n.packet, n.bytes = nil, 0
}

// receive takes a packet. A large one takes long to carry, so nothing follows from its being late.
// stored, if set, is run once its entries are on disk.
func (s *Store) receive(a arrival, large bool, stored func()) {
	p := a.Packet
	s.cfg.Clock.Forward(p.Clock)
	n := s.neighbour(p.From)
	if h := p.Heartbeat; h != nil {
		room := n.Room
		if s.leases.Receive(n.Peer, p.Boot, h) {
			s.greet(n)
		}
		if h.EchoBoot == s.boot && n.Is(p.Boot) && !large {
			s.health.judge.Hear(n.Node, p.Boot, h, s.now())
		}
		if n.Room != room {
			s.loop.roomChanged()
		}
		if h.ResendClosed {
			n.closing.Resend()
		}
	}
	if !s.leases.Heeds(n.Peer, p.Boot) {
		s.loop.whenStored(stored)
		return
	}
	if s.leases.Hear(n.Peer, p); p.Ping {
		s.packetFor(n)
	}
	late := !large && s.leases.Late(n.Peer, p)
	s.loop.queueParcels(a, n.Peer, late, stored)
	if p.Closed != nil && !late {
		s.receiveClosed(n, p)
	}
}

// receiveStrays runs after the turn's entries have applied, since one of them may be the split
// that makes the range.
func (s *Store) receiveStrays() {
	for _, stripe := range s.loop.stripes {
		for _, st := range stripe.strays {
			m := st.message
			if r := s.loop.replicas.byID[m.Range]; r != nil {
				r.Group().Receive(st.from, m)
			} else if !s.receiver.installing(m.Range) {
				s.answerStray(st.from, m)
			}
		}
		stripe.strays = emptied(stripe.strays)
	}
}

func (s *Store) receiveClosed(n *neighbour, p *pb.Packet) {
	if n.boot != p.Boot {
		n.boot = p.Boot
		n.closed.Reset()
	}
	n.closed.Receive(p.Closed, func(news *pb.ClosedRange) {
		if r := s.loop.replicas.byID[news.Range]; r != nil {
			if r.Closing.HearClosed(&n.closed, news); p.EchoBoot == s.boot {
				r.Eraser.HearApplied(news.Index)
			}
		}
	})
	if p.Closed.Full {
		// A replica that the new set leaves out must find out why.
		for r := range s.loop.replicas.all() {
			if r.Group().Leader() == n.Node {
				s.loop.stripeOf(r).awake.add(r)
			}
		}
	}
}

// greet puts a heartbeat in a neighbour's packet, and reports whether the pair still exchanges them.
func (s *Store) greet(n *neighbour) bool {
	h := s.leases.Heartbeat(n.Peer)
	if h == nil {
		return false
	}
	if s.health.pace.outpaced {
		h.Bound, h.Duration = 0, 0
	}
	h.ResendClosed = !n.closed.Synced() || !n.Is(n.boot)
	h.Room, h.Overloaded, h.Swamped = s.state.Room, s.shared.Overloaded, s.engine.Pressure() >= swampedAt && (!s.slow() || s.links.holdsQuorum.Load())
	h.Reluctant, h.Lag, h.Pace = s.state.Reluctant, int64(s.state.Lag), s.health.judge.Tell(n.Node, s.now())
	s.packetFor(n).Heartbeat = h
	return true
}

// heartbeat renews the promises and closes time. Its cost follows the neighbours and the ranges
// that have changed, not the ranges held.
func (s *Store) heartbeat() {
	leases := s.leases
	s.raiseClockBound(s.cfg.Clock.Physical())
	pressure := s.engine.Pressure()
	s.shared.Overloaded, s.shared.Swamped = pressure >= 1, pressure >= swampedAt
	if s.now() < s.loop.bulkUntil {
		s.health.pace.excuse(s.now())
	}
	s.health.pace.judge(s.now(), s.state.Lag, leases.Peers())

	tell := func(node uint32, news *pb.ClosedRange) { s.neighbour(node).closing.Change(news) }
	for _, st := range s.loop.stripes {
		st.changed.each(func(r *replica.Replica) bool { return r.Closing.Publish(tell) })
	}
	at := min(s.cfg.Clock.Now(), leases.Bound())
	if !s.loop.allTold() { // the set may hold a range that has lost its lease
		at = min(at, s.neighbours.closedAt)
	}
	s.neighbours.closedAt = at
	for _, p := range leases.Peers() {
		n := s.neighbour(p.Node)
		set := n.closing.Next(at, func() []*pb.ClosedRange { return s.loop.idleWith(n.Node) })
		if s.greet(n) {
			n.packet.Closed = set
		}
		if s.cfg.Oracle != nil {
			s.cfg.Oracle.NoteWitnessed(p.Witnessed())
		}
	}
	s.timeEchoes()
	s.noticeSilence()
	for _, p := range leases.Prune() {
		delete(s.neighbours.byNode, p.Node)
	}
	s.renewStatusSnapshot()
}

// idleWith lists this node's closed set for one neighbour.
func (l *loop) idleWith(node uint32) (set []*pb.ClosedRange) {
	for r := range l.replicas.all() {
		if r.Closing.Idle() != nil && r.Range().Member(node) != nil {
			set = append(set, r.Closing.Idle())
		}
	}
	return set
}

// listSilent names only this node if it hears no other. After a start or a stall of its own, it cannot yet tell.
func (ns *neighbours) listSilent(leases *lease.Table, self uint32) {
	var silent []uint32
	heard := false
	for _, p := range leases.Peers() {
		if p.Shared > 0 && p.Silent(leases.Now()) {
			silent = append(silent, p.Node)
		} else if p.Shared > 0 {
			heard = true
		}
	}
	switch {
	case silent == nil || leases.Recovering() > 0 || leases.Uptime() < lease.Quiet:
		ns.news.Store(nil)
	case heard:
		ns.news.Store(&silent)
	default:
		ns.news.Store(&[]uint32{self})
	}
}
