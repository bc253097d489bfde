package store

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/replica"
)

// intake bounds the entries that neighbours have sent and the disk has yet to take. Raft bounds them only
// for each range. Room comes back with a sync or a flush, whatever any other node does.
type intake struct {
	// bytes counts the entries of ordinary packets, from Deliver until they are synced.
	bytes atomic.Int64
	// missed are the ranges whose entries found no room. The inbox's lock guards it.
	missed []uint64
	// large is held by the one large packet that is on its way to disk.
	large sched.Mutex
}

// admitEntries counts a packet's entries. If there is no room it takes them out, as a network might
// have lost them, and leaves the heartbeat and all else.
func (s *Store) admitEntries(a arrival) arrival {
	if s.intake.bytes.Load() < s.sizes.intake {
		s.intake.bytes.Add(a.entryBytes)
		return a
	}
	return s.loop.sortMessages(a.With(slices.DeleteFunc(slices.Clone(a.Messages), func(m *pb.RangeMessage) bool {
		if len(m.Entries) > 0 && !slices.Contains(s.intake.missed, m.Range) {
			s.intake.missed = append(s.intake.missed, m.Range)
		}
		return len(m.Entries) > 0
	})))
}

// releaseEntries gives back the room of entries that are on disk. Once half is free, it asks for those that were
// turned away, since their leaders would take two heartbeats to miss the answer.
func (s *Store) releaseEntries(bytes int64) {
	if s.intake.bytes.Add(-bytes) > s.sizes.intake/2 {
		return
	}
	s.loop.inbox.mu.Lock()
	missed := s.intake.missed
	s.intake.missed = nil
	s.loop.inbox.mu.Unlock()
	for _, id := range missed {
		if r := s.loop.replicas.byID[id]; r != nil {
			r.Group().PokeLeader()
		}
	}
}

// receiveAll takes a turn's packets.
func (s *Store) receiveAll(packets []arrival) {
	for _, p := range packets {
		var stored func()
		if bytes := p.entryBytes; bytes > 0 {
			stored = func() { s.releaseEntries(bytes) }
		}
		s.loop.traffic.requests += p.traffic.requests
		s.receive(p, false, stored)
	}
}

// flooded reports whether large entries should wait for a flush. A full disk may never flush, so then none waits.
func (l *loop) flooded() bool { return l.engine.Flooded() && l.state.Room == pb.Room_AMPLE }

// advanceOne is Advance, unless the replica would pour much more into a flooded engine, or anything into one that is
// ingesting. The entries of several leaders can commit at once, however slowly they came.
func (s *stripe) advanceOne(r *replica.Replica) (more bool) {
	if l := s.loop; l.flooded() && r.CanPutOffLarge(l.sizes.turn/2) || l.ingesting > 0 && r.Group().CanPutOff(0) {
		s.postponed.add(r)
		return false
	}
	return r.Advance()
}

// resumePostponed gives the postponed replicas another try, in their order.
func (s *stripe) resumePostponed() {
	if !s.loop.flooded() && s.loop.ingesting == 0 {
		s.postponed.each(func(r *replica.Replica) bool {
			host{s}.Wake(r)
			return false
		})
	}
}

// DeliverLarge takes a large packet, and returns when it is on disk. It drops the packet if ctx ends while it waits.
//
// Such packets go one at a time, for the next promise to a neighbour is logged behind them. They also wait
// while the engine is flooded, since they will soon be applied.
func (s *Store) DeliverLarge(ctx context.Context, p *pb.Packet) {
	_, _ = sched.WithLock(ctx, s.intake.large, func() (stored bool, _ error) {
		for s.engine.Flooded() {
			if !sched.Sleep(ctx, s.rt, tickEvery) {
				return false, nil
			}
		}
		synced, a := s.rt.NewSignal(), s.loop.sortMessages(p)
		err := s.loop.onLoop(func() {
			s.noticeRevert(a)
			s.receive(a, true, synced.Notify)
		})
		return err == nil && synced.Wait(s.ctx, sched.Forever), nil
	})
}
