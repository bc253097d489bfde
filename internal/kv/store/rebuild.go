package store

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/replica"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// This file has a node's part in a last-resort recovery: see package recovery. Calls must not overlap.
// Each new replica is durable before it starts, and the range's other members then get snapshots from it.

// Describe returns the node's incarnation, replicas and tombstones.
func (s *Store) Describe() (_ *pb.RecoveryStepResult, err error) {
	all := new(pb.RecoveryStepResult)
	stopped := s.loop.onLoop(func() {
		all.Incarnation = s.boot
		for r := range s.loop.replicas.all() {
			state, failed := r.Describe()
			all.Replicas, err = append(all.Replicas, state), cmp.Or(err, failed)
			all.Counters = all.Counters.Later(r.Counting.Rules())
		}
		for _, id := range slices.Sorted(maps.Keys(s.loop.replicas.tombstones)) {
			all.Tombstones = append(all.Tombstones, s.loop.replicas.tombstones[id])
		}
	})
	return all, cmp.Or(stopped, err)
}

// DropReplicas destroys the replicas of some ranges that have been replaced.
func (s *Store) DropReplicas(ranges []uint64) error {
	if err := s.change(func() error {
		for _, id := range ranges {
			if r := s.loop.replicas.byID[id]; r != nil && !r.Stopped() {
				r.Drop()
			}
		}
		return nil
	}); err != nil {
		return err
	}
	return s.engine.Flush()
}

// mostHeirs bounds the routes that a replica without a leader asks for. Past that, only another recovery drops it.
const mostHeirs = 64

// replaced reports whether the routes of a survivor's keys show that it is of no more use, as when an old disk brings it back.
// A recovery that is under way may still need it until all its keys have later ranges.
func replaced(desc *pb.Range, routes []*pb.Route) bool {
	rest := []*pb.Span{desc.Span}
	for _, route := range routes {
		if route.Range.Generation > desc.Generation {
			rest = keys.Subtract(rest, []*pb.Span{route.Range.Span})
		}
	}
	return len(rest) == 0 && keys.Replaces(routes[0].Range, desc)
}

var errSurvivorChanged = pb.Errorf(pb.Code_UNAVAILABLE, "the node's replicas have changed since it listed them")

// rebirth is new ranges whose records are in the engine. They replace a stopped replica, if that is not nil.
type rebirth struct {
	survivor *replica.Replica
	ranges   []*pb.Range
}

// RebuildFromSurvivors makes replicas out of others.
func (s *Store) RebuildFromSurvivors(asked *pb.Rebuild) (err error) {
	parts, heirs := asked.Parts, map[uint64][]*pb.Rebuild_Part{}
	for _, p := range parts {
		heirs[p.Survivor] = append(heirs[p.Survivor], p)
	}
	var made []rebirth
	for _, p := range parts {
		if own := heirs[p.Survivor]; own[0] == p && err == nil {
			err = s.change(func() error {
				r, err := s.bequeath(p.Survivor, own, asked)
				if err == nil {
					made = append(made, rebirth{r, rangesOf(own)})
				}
				return err
			})
		}
	}
	return cmp.Or(s.startRebuilt(made...), err)
}

func rangesOf(parts []*pb.Rebuild_Part) (ranges []*pb.Range) {
	for _, p := range parts {
		ranges = append(ranges, p.Range)
	}
	return ranges
}

// change runs f on the loop, between two commits of all that has been applied.
func (s *Store) change(f func() error) error {
	return s.loop.tryOnLoop(func() (err error) {
		s.loop.commit()
		if err = f(); err == nil {
			s.loop.commit()
		}
		return err
	})
}

func (s *Store) bequeath(id uint64, heirs []*pb.Rebuild_Part, with *pb.Rebuild) (*replica.Replica, error) {
	r := s.loop.replicas.byID[id]
	if r == nil || r.Stopped() {
		return nil, errSurvivorChanged
	}
	if err := r.ApplyTail(); err != nil {
		return nil, err
	}
	// The tail must not reach the disk without the rest, or after a crash the survivor would take it for committed.
	records, err := s.loop.stripeOf(r).env.Batch.RecordsOf(id)
	if err == nil {
		err = r.Bequeath(records, heirs, with)
	}
	if !r.LastCopy {
		s.loop.replicas.tombstones[id] = r.Epitaph()
	}
	s.fail(err)
	return r, err
}

// RebuildEmpty makes replicas that have no data.
func (s *Store) RebuildEmpty(asked *pb.Rebuild) error {
	parts := asked.Parts
	if err := s.change(func() error {
		if slices.ContainsFunc(parts, func(p *pb.Rebuild_Part) bool { return s.loop.replicas.intruder(p.Range) != nil }) {
			return errSurvivorChanged
		}
		for _, p := range parts {
			from := &pb.RestoreSource{Freezes: asked.Freezes, Counters: asked.Counters, Gaps: []*pb.Gap{p.From.Gap}}
			replica.BootstrapRestored(s.loop.stripeFor(p.Range.Id).env.Batch, p.Range, new(mvcc.Restorer), mvcc.Thresholds{}, from)
		}
		return nil
	}); err != nil {
		return err
	}
	return s.startRebuilt(rebirth{ranges: rangesOf(parts)})
}

// RebuildMeta makes a replica of the meta range, out of the one that the node has, if any. amend is given
// that one's records under some prefixes, and returns the writes that must be made before it serves.
func (s *Store) RebuildMeta(desc *pb.Range, term uint64, prefixes []string, amend func([]*pb.MetaRecord) ([]*pb.Write, error)) error {
	var r *replica.Replica
	if err := s.change(func() (err error) {
		var records []*pb.MetaRecord
		if r = s.loop.replicas.meta; r != nil && r.Stopped() {
			return errSurvivorChanged
		} else if r != nil {
			if err := r.ApplyTail(); err != nil {
				return err
			}
			records, err = r.Latest(prefixes)
		}
		writes, failed := amend(records)
		if err = cmp.Or(err, failed); err == nil {
			replica.RebuildMeta(s.loop.stripeFor(desc.Id).env, r, desc, term, writes)
		}
		s.fail(err)
		return err
	}); err != nil {
		return err
	}
	return s.startRebuilt(rebirth{r, []*pb.Range{desc}})
}

func (s *Store) startRebuilt(made ...rebirth) error {
	err := s.engine.Flush()
	for i := 0; i < len(made) && err == nil; i++ {
		if stopped := s.loop.onLoop(func() { err = s.startInPlace(made[i]) }); stopped != nil {
			return stopped
		}
	}
	s.fail(err)
	return err
}

func (s *Store) startInPlace(b rebirth) error {
	if old := b.survivor; old != nil {
		s.strikeFromRunRecord(old)
		s.loop.replicas.remove(old)
		if old.LastCopy { // it keeps its vote and its admission
			s.loop.replicas.emptied[s.loop.memberOf(old.Range())] = old
		} else {
			s.log.Remove(old.Range().Id, old.Group().ID())
		}
		s.absences.backlog.Drop(old.Range().Id)
	}
	for _, desc := range b.ranges {
		env := s.loop.stripeFor(desc.Id).env
		records, err := env.Batch.RecordsOf(desc.Id)
		if err != nil {
			return err
		}
		r, err := replica.Load(env, records)
		if err != nil {
			return err
		}
		s.shared.Registry.Born(r)
	}
	return nil
}

// evict destroys a survivor whose keys come from elsewhere.
func (s *Store) evict(r *replica.Replica) error {
	switch {
	case r.LastCopy:
		if _, err := s.bequeath(r.Range().Id, nil, nil); err != nil {
			return err
		}
		return s.startInPlace(rebirth{survivor: r})
	case r.Stopped() || r.Group().Led():
		return errSurvivorChanged
	}
	r.Drop()
	return nil
}

// Adopt copies a replica from a store that has been filled from a backup. It destroys the survivors that are in its way.
func (s *Store) Adopt(ctx context.Context, from *Restoring, desc *pb.Range) error {
	out, err := from.Engine.NewOutgoing(desc.Id, mvcc.User, desc.Span)
	if err != nil {
		return err
	}
	defer out.Close()
	err = s.change(func() error {
		for r := s.loop.replicas.intruder(desc); r != nil; r = s.loop.replicas.intruder(desc) {
			if err := s.evict(r); err != nil {
				return err
			}
		}
		return nil
	})
	for chunk := (&pb.SnapshotChunk{Stream: s.rt.Uint64(), Range: desc, Index: 1}); err == nil; {
		if err = cmp.Or(s.receiver.receiveChunk(chunk), ctx.Err()); err != nil || chunk.Last {
			break
		}
		chunk = &pb.SnapshotChunk{Stream: chunk.Stream, Sequence: chunk.Sequence + 1}
		chunk.Data, chunk.Last, err = out.Next(s.sizes.snapshotChunk)
	}
	return err
}
