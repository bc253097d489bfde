package store

import (
	"context"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/replica"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// errandLimit bounds one attempt at a job that will be started again if it fails.
const errandLimit = 5 * time.Second

// host is the store as its replicas see it.
type host struct{ *Store }

func (h host) Wake(r *replica.Replica) {
	h.ready.add(r)
	h.awake.add(r)
	h.replicas.touch(r)
}

func (h host) Republish(r *replica.Replica) { h.changed.add(r) }
func (h host) Gathering(r *replica.Replica) { h.batching.gathering.add(r) }
func (h host) Later(f func())               { h.later(f) }
func (h host) Soon(f func())                { h.soon(f) }
func (h host) Fatal(err error)              { h.fail(err) }

func (h host) Reader(view mvcc.View) (*mvcc.Reader, error) {
	h.commit()
	return h.engine.NewReader(view)
}

func (h host) AwaitCommits() { h.commitHanded() }

func (h host) Offload(lane replica.Lane, read func()) bool {
	switch lane {
	case replica.Plans:
		return h.plans.add(read)
	case replica.Scans:
		return h.scans.add(read)
	default:
		return h.gets.add(read)
	}
}

func (h host) Born(r *replica.Replica) {
	h.replicas.add(r)
	h.keepDividing(r)
	h.cfg.Router.Directory().Learn(r.Route())
}

func (h host) Tombstone(rangeID uint64) *pb.Range { return h.replicas.tombstones[rangeID] }

func (h host) Discard(r *replica.Replica) {
	desc := r.Range()
	h.cfg.Logger.Warn("the range has gained voters that this copy of the folder never knew, so its replica is thrown away and rebuilt", "range", desc.Id)
	r.Stop()
	h.log.Remove(desc.Id, r.Group().ID())
	h.absences.backlog.Drop(desc.Id)
	h.env.FinishDivision(desc.Id)
	h.env.Batch.Clear(desc.Id, replica.Space(desc.Id), desc.Span)
	h.replicas.remove(r)
}

func (h host) Remove(r *replica.Replica, by *pb.Range) {
	h.cfg.Logger.Debug("replica removed", "range", by.Id, "generation", by.Generation)
	r.Stop()
	h.env.FinishDivision(by.Id)
	replica.WriteTombstone(h.env.Batch, r.Range(), by)
	h.replicas.remove(r)
	h.replicas.tombstones[by.Id] = by
	h.dropLog(by.Id)
	h.cfg.Router.Directory().Learn(&pb.Route{Range: by})
}

func (h host) SendSnapshot(r *replica.Replica, to uint64) { h.offerSnapshot(r, to) }

func (h host) QueueMaintenance(r *replica.Replica) {
	h.maintainer.queue.add(r)
	if hasLongChain(r) {
		h.maintainer.urgent.add(r)
	}
	h.maintainer.work.Notify()
}

// errand runs a job outside the loop, then done on it.
func (s *Store) errand(what string, done func(), job func(context.Context) error) {
	s.spawn(errandLimit, func(ctx context.Context) {
		if err := job(ctx); err != nil {
			s.cfg.Logger.Debug(what, "error", err)
		}
		s.later(done)
	})
}
