package store

import (
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/replica"
)

// registry is the store as replicas see it when one is made, removed or copied.
type registry struct{ *Store }

func (s registry) EnvOf(uint64) *replica.Env { return s.loop.env }

func (s registry) Born(r *replica.Replica) {
	s.loop.replicas.add(r)
	s.loop.keepDividing(r)
	s.cfg.Router.Directory().Learn(r.Route())
}

func (s registry) Tombstone(rangeID uint64) *pb.Range { return s.loop.replicas.tombstones[rangeID] }

func (s registry) Discard(r *replica.Replica) {
	desc := r.Range()
	s.cfg.Logger.Warn("the range has gained voters that this copy of the folder never knew, so its replica is thrown away and rebuilt", "range", desc.Id)
	r.Stop()
	s.strikeFromRunRecord(r)
	s.log.Remove(desc.Id, r.Group().ID())
	s.absences.backlog.Drop(desc.Id)
	s.loop.env.FinishDivision(desc.Id)
	s.loop.env.Batch.Clear(desc.Id, replica.Space(desc.Id), desc.Span)
	s.loop.replicas.remove(r)
}

func (s registry) Remove(r *replica.Replica, by *pb.Range) {
	s.cfg.Logger.Debug("replica removed", "range", by.Id, "generation", by.Generation)
	r.Stop()
	s.strikeFromRunRecord(r)
	s.loop.env.FinishDivision(by.Id)
	replica.WriteTombstone(s.loop.env.Batch, r.Range(), by)
	s.loop.replicas.remove(r)
	s.loop.replicas.tombstones[by.Id] = by
	s.dropLog(by.Id)
	s.cfg.Router.Directory().Learn(&pb.Route{Range: by})
}

func (s registry) SendSnapshot(r *replica.Replica, to uint64) { s.sender.offerSnapshot(r, to) }
