package store

import (
	"slices"
	"sync/atomic"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/replication/lease"
)

// A packet's heartbeat is acted on in the turn that finds it. Its messages for the ranges go to their stripes, where they may wait for
// a later time slice, in order. To the protocol they are then only slow or, if too many wait, lost.

// At most unheardBase messages wait, and unheardEach more for each replica.
const unheardBase, unheardEach = 16 << 10, 4

// arrival is a packet with its messages sorted. The task that has decoded them does that, so the loop need not touch them.
type arrival struct {
	*pb.Packet
	// byStripe has each stripe's messages, but for the meta range's. It is nil if they are all for one, which is first.
	first      int
	byStripe   [][]*pb.RangeMessage
	meta       []*pb.RangeMessage
	entryBytes int64
	traffic    traffic
}

// sortMessages may be called by any task.
func (l *loop) sortMessages(p *pb.Packet) arrival {
	a, n := arrival{Packet: p}, len(l.stripes)
	if len(p.Messages) == 0 {
		return a
	}
	var counts [maxStripes]int
	for _, m := range p.Messages {
		counts[stripeNumber(m.Range, n)]++
		for _, e := range m.Entries {
			a.entryBytes += int64(len(e.Data))
		}
	}
	a.traffic.noteEntries(p)
	isMeta := func(m *pb.RangeMessage) bool { return m.Range == pb.MetaRange }
	if a.first = stripeNumber(p.Messages[0].Range, n); counts[a.first] == len(p.Messages) && !slices.ContainsFunc(p.Messages, isMeta) {
		return a
	}
	a.byStripe = make([][]*pb.RangeMessage, n)
	room := make([]*pb.RangeMessage, len(p.Messages))
	for i, count := range counts[:n] {
		a.byStripe[i], room = room[:0:count], room[count:]
	}
	for _, m := range p.Messages {
		if i := stripeNumber(m.Range, n); isMeta(m) {
			a.meta = append(a.meta, m)
		} else {
			a.byStripe[i] = append(a.byStripe[i], m)
		}
	}
	return a
}

func (a *arrival) forStripe(i int) []*pb.RangeMessage {
	if a.byStripe != nil {
		return a.byStripe[i]
	} else if i == a.first {
		return a.Messages
	}
	return nil
}

// unheard is the messages that a stripe has yet to give to their replicas.
type unheard struct {
	parcels  []parcel
	messages int
}

// delivery is what the parcels of one packet have in common.
type delivery struct {
	from uint32
	boot uint64
	// late says that their entries must be passed over: see lease.Table.Late.
	late bool
	// stored, if set, is run once all that they bring is on disk. left counts the parcels that have yet to be heard.
	stored func()
	left   atomic.Int32
}

// parcel is what is left of one packet's messages for one stripe.
type parcel struct {
	*delivery
	messages []*pb.RangeMessage
}

type stray struct {
	from    *lease.Peer
	message *pb.RangeMessage
}

// queueParcels puts a packet's messages behind those that wait, but for the meta range's.
func (l *loop) queueParcels(a arrival, from *lease.Peer, late bool, stored func()) {
	if len(a.Messages) == 0 {
		l.whenStored(stored)
		return
	}
	d, waiting := &delivery{from: a.From, boot: a.Boot, late: late, stored: stored}, 0
	for _, m := range a.meta {
		l.stripeFor(pb.MetaRange).hear(from, d, m)
	}
	for _, s := range l.stripes {
		waiting += s.unheard.messages
	}
	for i, s := range l.stripes {
		if u, messages := &s.unheard, a.forStripe(i); len(messages) > 0 && waiting < unheardBase+unheardEach*len(l.replicas.byID) {
			u.parcels, u.messages = append(u.parcels, parcel{d, messages}), u.messages+len(messages)
			d.left.Add(1)
		}
	}
	if d.left.Load() == 0 {
		l.whenStored(stored)
	}
}

func (l *loop) whenStored(f func()) {
	if f != nil {
		l.afterSync(f)
	}
}

// hearParcels gives messages to their replicas for as long as a time slice lasts.
func (s *stripe) hearParcels() {
	u, share, leases := &s.unheard, s.newSlice(hearing), s.loop.leases
	heard := 0
	defer func() {
		u.parcels = slices.Delete(u.parcels, 0, heard)
		s.lag.messages.note(share.steps, u.messages)
	}()
	for ; heard < len(u.parcels); heard++ {
		p := &u.parcels[heard]
		peer := leases.Peer(p.from)
		for heeded := leases.Heeds(peer, p.boot); len(p.messages) > 0; p.messages = p.messages[1:] {
			if !share.take() {
				return
			}
			if u.messages--; heeded {
				s.hear(peer, p.delivery, p.messages[0])
			}
		}
		if stored := p.stored; stored != nil && p.left.Add(-1) == 0 {
			s.alone(func() { s.loop.afterSync(stored) })
		}
	}
}

func (s *stripe) hear(from *lease.Peer, d *delivery, m *pb.RangeMessage) {
	if d.late && m.Kind == pb.RangeMessage_RAFT && len(m.Entries) > 0 {
		return
	}
	if m.Kind == pb.RangeMessage_RESYNC && !s.loop.leases.Recorded(lease.Incarnation{Node: d.from, ID: d.boot}) {
		return // the answer is a promise to refuse lower incarnations, and the question will be repeated
	}
	if r := s.loop.replicas.byID[m.Range]; r != nil {
		r.Group().Receive(from, m)
	} else {
		s.strays = append(s.strays, stray{from, m})
	}
}
