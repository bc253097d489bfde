package store

import (
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/replica"
)

// registry is the store as replicas see it when one is made, removed or copied. A replica may be removed while stripes run.
// It stops at once, and its data goes in the same batch as its last entry. The node forgets it once the stripes have ended.
type registry struct{ *Store }

func (s registry) EnvOf(rangeID uint64) *replica.Env { return s.loop.stripeFor(rangeID).env }

func (s registry) Born(r *replica.Replica) {
	s.loop.replicas.add(r)
	s.loop.keepDividing(r)
	s.cfg.Router.Directory().Learn(r.Route())
}

func (s registry) Tombstone(rangeID uint64) *pb.Range { return s.loop.replicas.tombstones[rangeID] }

func (s registry) Discard(r *replica.Replica) {
	desc, st := r.Range(), s.loop.stripeOf(r)
	s.cfg.Logger.Warn("the range has gained voters that this copy of the folder never knew, so its replica is thrown away and rebuilt", "range", desc.Id)
	r.Stop()
	st.env.FinishDivision(desc.Id)
	st.env.Batch.Clear(desc.Id, replica.Space(desc.Id), desc.Span)
	st.alone(func() {
		s.strikeFromRunRecord(r)
		s.log.Remove(desc.Id, r.Group().ID())
		s.absences.backlog.Drop(desc.Id)
		s.loop.replicas.remove(r)
	})
}

func (s registry) Remove(r *replica.Replica, by *pb.Range) {
	st := s.loop.stripeOf(r)
	s.cfg.Logger.Debug("replica removed", "range", by.Id, "generation", by.Generation)
	r.Stop()
	st.env.FinishDivision(by.Id)
	replica.WriteTombstone(st.env.Batch, r.Range(), by)
	st.alone(func() {
		s.strikeFromRunRecord(r)
		s.loop.replicas.remove(r)
		s.loop.replicas.tombstones[by.Id] = by
		s.dropLog(by.Id)
		s.cfg.Router.Directory().Learn(&pb.Route{Range: by})
	})
}

func (s registry) SendSnapshot(r *replica.Replica, to uint64) {
	s.loop.stripeOf(r).alone(func() { s.sender.offerSnapshot(r, to) })
}
