package store

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/replica"
	"github.com/ebbkv/ebb/internal/replication/consensus"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

const (
	maxReceiving = 64
	// abandonAfter is how long a snapshot may go without its next piece.
	abandonAfter = 10 * time.Second
	// simulatedInstall stands for the flush, which takes no simulated time, so that heartbeats and faults can land in it.
	simulatedInstall = 250 * time.Millisecond
)

// snapshotReceiver takes in snapshots and installs them. Its state is used only on the loop.
type snapshotReceiver struct {
	*resources
	loop  *loop
	space *diskSpace
	// expectMeta is called when an offer of the meta range is accepted, before any of its data arrives.
	expectMeta func()
	// arrived is given each replica that has just been installed.
	arrived func(*replica.Replica)

	// incoming are the snapshots on their way in, and dropped those whose files are being deleted.
	incoming, dropped []*incoming
	installed         uint64
	// withheld is how many of the maxReceiving places are not offered. Snapshots that share a slow link can all
	// be abandoned between two pieces, over and over. So each that is halves the places, and each that arrives adds one.
	withheld int
}

// incoming is a snapshot on its way in.
type incoming struct {
	offer  *pb.SnapshotChunk
	data   *mvcc.Incoming
	buffer []byte
	next   uint32
	heard  time.Duration
	// busy is set while a task has data.
	busy bool
	// clearing is set while the snapshot is being installed: the span whose data it replaces.
	clearing *pb.Span
}

func (s *snapshotReceiver) installing(rangeID uint64) bool {
	return slices.ContainsFunc(s.incoming, func(in *incoming) bool { return in.clearing != nil && in.offer.Range.Id == rangeID })
}

func (s *snapshotReceiver) receiving(rangeID uint64) bool {
	return slices.ContainsFunc(s.incoming, func(in *incoming) bool { return in.offer.Range.Id == rangeID })
}

// receivesValuesOf reports whether a snapshot on its way in may have values of the erasures up to an id.
func (s *snapshotReceiver) receivesValuesOf(id uint64) bool {
	return slices.ContainsFunc(slices.Concat(s.incoming, s.dropped), func(in *incoming) bool { return in.offer.Scrubbed < id })
}

func (s *snapshotReceiver) largeIncoming() (count int) {
	for _, in := range s.incoming {
		if in.offer.Large {
			count++
		}
	}
	return count
}

func (s *snapshotReceiver) receiveChunk(chunk *pb.SnapshotChunk) (err error) {
	if chunk.Sequence == 0 {
		if err := s.loop.checkNotLastCopy(chunk.Range); err != nil {
			return err
		}
	}
	var in *incoming
	if stopped := s.loop.onLoop(func() { in, err = s.admitChunk(chunk) }); stopped != nil || in == nil {
		return cmp.Or(stopped, err)
	}
	data, err := in.dataOf(chunk)
	if err == nil {
		err = in.data.Add(data)
	}
	if err == nil && chunk.Last {
		err = s.install(in)
	}
	failed := err != nil
	return cmp.Or(err, s.loop.onLoop(func() {
		if in.busy, in.heard = false, s.loop.now(); failed || chunk.Last {
			s.dropIncoming(func(other *incoming) bool { return other == in })
		}
	}))
}

// admitChunk accepts an offer, or a piece that it has had before, or returns the snapshot that a new piece continues.
func (s *snapshotReceiver) admitChunk(chunk *pb.SnapshotChunk) (*incoming, error) {
	if chunk.Sequence > 0 {
		for _, in := range s.incoming {
			switch {
			case in.offer.Stream != chunk.Stream:
			case in.busy:
				return nil, pb.Errorf(pb.Code_INTERRUPTED, "node %d is still at work on an earlier copy of the piece", s.cfg.Node)
			case chunk.Sequence < in.next:
				return nil, nil
			case chunk.Sequence == in.next:
				in.busy = true
				in.next++
				return in, nil
			}
		}
		return nil, pb.Errorf(pb.Code_NOT_FOUND, "node %d has given up on the snapshot", s.cfg.Node)
	}
	desc := chunk.Range
	s.dropIncoming(func(in *incoming) bool { return in.offer.Range.Id == desc.Id && !in.busy })
	if err := s.checkOffer(chunk); err != nil {
		return nil, err
	}
	full := !s.hasRoomFor(chunk) || len(s.incoming) >= maxReceiving-s.withheld || chunk.Large && s.largeIncoming() >= s.sizes.largeSnapshots
	if full && desc.Id != pb.MetaRange || len(s.incoming) >= maxReceiving {
		return nil, s.noRoom()
	}
	data, err := s.engine.NewIncoming(desc.Id, replica.Space(desc.Id), desc.Span)
	if err == nil {
		if s.space.room.cramped() {
			data.Cramped()
		} else {
			data.BuildChangeIndex(replica.ChangeIndexPlanner(&s.loop.shared.Window, s.sizes.indexChunk))
		}
		if desc.Id == pb.MetaRange {
			s.expectMeta()
		}
		s.incoming = append(s.incoming, &incoming{offer: chunk, data: data, next: 1, heard: s.loop.now()})
	}
	return nil, err
}

func (s *snapshotReceiver) hasRoomFor(offer *pb.SnapshotChunk) bool {
	var replaced, others uint64
	if r := s.loop.replicas.byID[offer.Range.Id]; r != nil {
		replaced = r.Bytes()
	}
	for _, in := range s.incoming {
		others += in.offer.Bytes
	}
	return s.space.room.fits(offer.Bytes, replaced, others)
}

func (s *snapshotReceiver) noRoom() error {
	return pb.Errorf(pb.Code_OVERLOADED, "node %d has no room for a snapshot", s.cfg.Node)
}

// checkOffer refuses a snapshot that would set a replica back, or overwrite another's keys.
func (s *snapshotReceiver) checkOffer(offer *pb.SnapshotChunk) error {
	desc := offer.Range
	refuse := func(why string) error {
		return pb.Errorf(pb.Code_CONFLICT, "node %d refuses a snapshot of range %d: %s", s.cfg.Node, desc.Id, why)
	}
	me := desc.Member(s.cfg.Node)
	if by := s.loop.replicas.tombstones[desc.Id]; me == nil || by != nil && consensus.Excludes(by, consensus.ID(me)) {
		return refuse("it is not a member")
	}
	if s.loop.shared.Dividing(desc.Id) {
		return mvcc.Dividing(desc.Id)
	}
	// This also finds the halves that a copy of the folder split off while it ran alone, and that no other node knows of.
	for _, r := range s.loop.replicas.startingIn(desc) {
		if !r.Stopped() && r.Group().OutgrownBy(desc) {
			s.loop.shared.Registry.Discard(r)
		}
	}
	r := s.loop.replicas.byID[desc.Id]
	switch {
	case r == nil:
	case r.MayHaveUnappliedSplit(desc):
		return refuse("it has yet to apply its own log")
	case !r.Stopped() && consensus.Excludes(desc, r.Group().ID()):
		s.loop.shared.Registry.Remove(r, desc)
	case r.Index() >= offer.Index:
		return pb.Errorf(pb.Code_STALE, "node %d has no need of a snapshot of range %d", s.cfg.Node, desc.Id)
	}
	if s.loop.replicas.intruder(desc) != nil {
		return refuse("another replica still holds some of the keys")
	}
	for _, in := range s.incoming {
		if in.clearing != nil && replica.Space(in.offer.Range.Id) == replica.Space(desc.Id) && keys.Overlap(in.clearing, desc.Span) {
			return refuse("another snapshot of the keys is being installed")
		}
	}
	return nil
}

// install replaces the replica. It is stopped meanwhile, so that no read sees the new data under the old threshold.
func (s *snapshotReceiver) install(in *incoming) (err error) {
	var old *replica.Replica
	desc := in.offer.Range
	if err := s.loop.checkNotLastCopy(desc); err != nil { // the copy may have taken minutes
		return err
	}
	stopped := s.loop.onLoop(func() {
		if err = s.checkOffer(in.offer); err != nil {
			return
		}
		in.clearing = desc.Span
		if old = s.loop.replicas.byID[desc.Id]; old != nil {
			in.clearing = old.Range().Span
			old.Stop()
		}
		s.loop.commit()
	})
	if stopped != nil || err != nil {
		return cmp.Or(stopped, err)
	}
	records, err := s.commitSnapshot(in)
	if err == nil {
		records, err = in.data.StoreChangeIndex(records)
	}
	if s.cfg.Simulated {
		sched.Sleep(s.ctx, s.rt, sched.Jitter(s.rt, simulatedInstall))
	}
	var refusal error
	if errors.Is(err, mvcc.ErrNoRoomForSnapshot) {
		if refusal, err = s.noRoom(), nil; old != nil {
			stopped = s.loop.onLoop(old.Resume)
		}
	} else if err == nil {
		stopped = s.loop.onLoop(func() {
			if err = s.restore(desc, old, records); err == nil && s.loop.replicas.byID[desc.Id] != nil {
				s.arrived(s.loop.replicas.byID[desc.Id])
			}
		})
	}
	s.fail(err)
	return cmp.Or(stopped, err, refusal)
}

// commitSnapshot puts the data in the engine. Pebble makes every batch wait while it takes in tables, which reads and
// syncs files. So the replicas put off applying for that moment, and the loop has no batch to wait with.
func (s *snapshotReceiver) commitSnapshot(in *incoming) ([]mvcc.Record, error) {
	if ingests, err := in.data.Prepare(); err != nil {
		return nil, err
	} else if ingests {
		if err := s.loop.onLoop(func() {
			s.loop.commit()
			s.loop.ingesting++
		}); err != nil {
			return nil, err
		}
		defer s.loop.soon(func() { s.loop.ingesting-- })
	}
	return in.data.Commit(in.clearing)
}

func (s *snapshotReceiver) restore(desc *pb.Range, old *replica.Replica, records []mvcc.Record) error {
	s.installed, s.withheld = s.installed+1, max(s.withheld-1, 0)
	if old != nil {
		return old.Restore(records)
	}
	if r := s.loop.replicas.emptied[s.loop.memberOf(desc)]; r != nil {
		delete(s.loop.replicas.emptied, s.loop.memberOf(desc))
		defer s.loop.replicas.add(r)
		return r.Restore(records)
	}
	r, err := replica.Load(s.loop.stripeFor(desc.Id).env, records)
	if err == nil {
		s.loop.replicas.add(r)
	}
	return err
}

func (s *snapshotReceiver) dropIncoming(drop func(*incoming) bool) {
	s.incoming = slices.DeleteFunc(s.incoming, func(in *incoming) bool {
		if !drop(in) {
			return false
		}
		s.dropped = append(s.dropped, in)
		s.tasks.Go(func() {
			in.data.Abort()
			s.loop.soon(func() { s.dropped = slices.DeleteFunc(s.dropped, func(other *incoming) bool { return other == in }) })
		})
		return true
	})
}

func (s *snapshotReceiver) expireSnapshots() {
	sharing := len(s.incoming)
	s.dropIncoming(func(in *incoming) bool { return !in.busy && s.loop.now()-in.heard > abandonAfter })
	if len(s.incoming) < sharing && sharing > 1 {
		s.withheld = max(s.withheld, maxReceiving-sharing/2)
	}
}

func (s *snapshotReceiver) abortSnapshots() {
	for _, in := range s.incoming {
		in.data.Abort()
	}
}
