package store

import (
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/replication/lease"
)

// A packet's heartbeat is acted on in the turn that finds it. Its messages for the ranges may wait for a later ration,
// in order. To the protocol they are then only slow or, if too many wait, lost.

// At most unheardBase messages wait, and unheardEach more for each replica.
const unheardBase, unheardEach = 16 << 10, 4

// unheard is the messages that have yet to be given to their replicas.
type unheard struct {
	parcels  []parcel
	messages int
}

// parcel is what is left of one packet's messages.
type parcel struct {
	from     uint32
	boot     uint64
	messages []*pb.RangeMessage
	// late says that their entries must be passed over: see lease.Table.Late.
	late bool
	// stored, if set, is run once all that they bring is on disk.
	stored func()
}

// queueParcel puts a packet's messages behind those that wait, but for the meta range's.
func (s *Store) queueParcel(p parcel) {
	u := &s.neighbours.unheard
	if isMeta := func(m *pb.RangeMessage) bool { return m.Range == pb.MetaRange }; slices.ContainsFunc(p.messages, isMeta) {
		for _, m := range p.messages {
			if isMeta(m) {
				s.hear(s.neighbour(p.from), &p, m)
			}
		}
		p.messages = slices.DeleteFunc(slices.Clone(p.messages), isMeta)
	}
	if u.messages >= unheardBase+unheardEach*len(s.loop.replicas.byID) {
		p.messages = nil
	}
	if len(p.messages) == 0 {
		s.endParcel(p)
		return
	}
	u.parcels, u.messages = append(u.parcels, p), u.messages+len(p.messages)
}

func (s *Store) endParcel(p parcel) {
	if p.stored != nil {
		s.loop.afterSync(p.stored)
	}
}

// hearParcels gives messages to their replicas for as long as a ration lasts.
func (s *Store) hearParcels(r *ration) {
	for u := &s.neighbours.unheard; len(u.parcels) > 0; u.parcels[0], u.parcels = (parcel{}), u.parcels[1:] {
		p := &u.parcels[0]
		n := s.neighbour(p.from)
		for heeded := s.leases.Heeds(n.Peer, p.boot); len(p.messages) > 0; p.messages = p.messages[1:] {
			if !r.take() {
				return
			}
			if u.messages--; heeded {
				s.hear(n, p, p.messages[0])
			}
		}
		s.endParcel(*p)
	}
}

func (s *Store) hear(n *neighbour, p *parcel, m *pb.RangeMessage) {
	if p.late && m.Kind == pb.RangeMessage_RAFT && len(m.Entries) > 0 {
		return
	}
	if m.Kind == pb.RangeMessage_RECALL && !s.leases.Recorded(lease.Life{Node: p.from, ID: p.boot}) {
		return // the answer is a promise to refuse lower lives, and the question will be repeated
	}
	if r := s.loop.replicas.byID[m.Range]; r != nil {
		r.Group().Receive(n.Peer, m)
	} else {
		s.neighbours.strays = append(s.neighbours.strays, stray{n, m})
	}
}
