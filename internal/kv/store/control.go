package store

import (
	"context"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// indexedPins is the pins of the last policy given. The next usually has the same.
type indexedPins struct {
	pins  []*pb.Pin
	index keys.PinIndex
}

// SetPolicy gives the store a reading of the meta range. The first is the one that the node had saved.
// Calls must not overlap. The caller indexes the pins, since there may be too many for the loop.
func (s *Store) SetPolicy(p *pb.Policy) {
	if !slices.Equal(p.Pins, s.indexed.pins) {
		s.indexed = indexedPins{p.Pins, keys.IndexPins(p.Pins)}
	}
	index := s.indexed.index
	s.loop.soon(func() {
		if p.Horizon >= s.shared.Window.Policy.GetHorizon() || s.shared.Window.Policy == nil {
			w := &s.shared.Window
			w.Policy, w.Pins, w.Heard, w.Saved = p, index, s.now(), w.Policy == nil
		}
	})
}

// Order passes moves to the leaders that they are for.
func (s *Store) Order(orders []*pb.Order) {
	if len(orders) == 0 {
		return
	}
	s.loop.soon(func() {
		for _, o := range orders {
			if r := s.loop.replicas.byID[o.Range]; r != nil {
				r.Mover.Start(o)
			}
		}
	})
}

// Drain prepares for a clean stop. It hands over every leadership that has a transferee, makes the
// node slow to take more, and waits for the halves of splits that are on their way.
func (s *Store) Drain(ctx context.Context) error {
	for {
		pending := false
		err := s.loop.onLoop(func() {
			s.health.stopping, s.state.Reluctant, pending = true, true, s.awaitsHalves()
			for r := range s.loop.replicas.all() {
				pending = r.Mover.TransferLeadership() || pending
			}
		})
		if err != nil || !pending {
			return err
		}
		if !sched.Sleep(ctx, s.rt, tickEvery) {
			return ctx.Err()
		}
	}
}

// statusSnapshot is the little that is read without going through the loop.
type statusSnapshot struct {
	meta        *pb.Route
	leadingMeta bool
	electedMeta bool
	admitted    bool
	continues   uint64
}

func (s *Store) renewStatusSnapshot() {
	g := &statusSnapshot{admitted: s.Admitted() || s.loop.allAdmitted(), continues: s.Continues()}
	if g.admitted && !s.Admitted() {
		g.continues = s.continued()
	}
	if meta := s.loop.replicas.meta; meta != nil {
		g.meta, g.leadingMeta, g.electedMeta = meta.Route(), meta.Leading(), meta.Group().Leading()
	}
	s.statusSnapshot.Store(g)
}

// MetaBehind returns consensus.Group.Behind of the meta range, if this node leads it.
func (s *Store) MetaBehind() (nodes []uint32, err error) {
	err = s.loop.onLoop(func() {
		if meta := s.loop.replicas.meta; meta != nil && meta.Leading() {
			nodes = meta.Group().Behind()
		}
	})
	return nodes, err
}

// MetaRoute returns the route of this node's replica of the meta range, or nil, as of the last heartbeat.
func (s *Store) MetaRoute() (route *pb.Route, leading bool) {
	g := s.statusSnapshot.Load()
	return g.meta, g.leadingMeta
}

// ElectedInMeta reports whether the node has won the meta range's election, even if it has no lease yet. It never blocks.
func (s *Store) ElectedInMeta() bool { return s.statusSnapshot.Load().electedMeta }

// HandOverMeta begins to give the meta range to another voter, if this node leads it and one is fit to.
func (s *Store) HandOverMeta() {
	s.loop.soon(func() {
		if meta := s.loop.replicas.meta; meta != nil {
			meta.Mover.TransferLeadership()
		}
	})
}
