package store

import (
	"context"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/replica"
)

const (
	// maxProblems bounds the problems that one node reports.
	maxProblems = 8
	// maxTroubled is how many replicas that are in trouble one report looks at again, though they have not changed.
	maxTroubled = 512
)

// State describes the node's replicas.
func (s *Store) State(context.Context) (*pb.StoreState, error) {
	if err := s.checkAside(); err != nil {
		return nil, err
	}
	state := &pb.StoreState{DiskBytes: s.engine.DiskBytes(), Mended: s.mender.mended.Load()}
	var anyWaits bool
	if err := s.loop.drain(&s.loop.replicas.uncounted, func(r *replica.Replica) { s.loop.countOne(r, state) }); err != nil {
		return nil, err
	}
	err := s.loop.onLoop(func() {
		window, clock := &s.shared.Window, s.cfg.Clock
		if s.diskFull() {
			state.Problems = append(state.Problems, &pb.Problem{
				Kind: pb.Problem_DISK_FULL, Node: s.cfg.Node, Message: s.space.room.whyFull() + ", so the node takes no more data; ranges with a majority of such nodes refuse all writes but deletes",
			})
		}
		if p := s.ailing(); p != nil {
			state.Problems = append(state.Problems, p)
		}
		s.loop.count(state)
		anyWaits = s.loop.replicas.census.Waiting > 0 || s.health.awaited.Load() != nil
		state.Problems = append(state.Problems, s.sender.failingCopies()...)
		state.Problems = append(state.Problems, s.failingLinks()...)
		if state.Replicas > 0 {
			state.ClockOffset = s.rt.Wall().UnixMicro() - clock.Physical()
		}
		state.Neighbours = uint32(len(s.leases.Peers()))
		if window.Policy.IsRead() {
			state.Earliest = window.Earliest(clock.Now(), s.now())
		}
		state.ShortOfRoom = s.space.room.short()
		state.DiskFree, state.DiskBytes = s.space.room.free, state.DiskBytes+uint64(s.log.Bytes()+s.log.AsideBytes())
		state.CollectedBytes = s.shared.Collected
		state.PacketsSent, state.LogSyncs, state.Snapshots = s.neighbours.sent, s.loop.logSync.syncs, s.receiver.installed
		state.Refused, state.Busy = s.loop.pressure.refused.Load(), s.loop.pressure.busyTurns
		for _, env := range s.loop.envs {
			state.Reads, state.Writes, state.Refused = state.Reads+env.Reads, state.Writes+env.Writes, state.Refused+env.Refused
			state.Elections, state.Handovers = state.Elections+env.Elections, state.Handovers+env.Handovers
		}
	})
	if err != nil || !anyWaits {
		return state, err
	}
	var w waiters
	if err := s.loop.visitAll(w.add); err != nil {
		return nil, err
	}
	return state, s.loop.onLoop(func() { state.Waiting = s.waiting(w) })
}

// count adds the replicas to a node's state. It follows a visit to those that have changed, and visits some
// of those in trouble and a slice of the rest: idle ranges that have a leader all close time together.
func (l *loop) count(state *pb.StoreState) {
	x := &l.replicas
	for r := range x.slice(&l.upkeep.sampled, l.sliceLength()) {
		l.countOne(r, state)
	}
	seen := 0
	var stranded []*pb.Problem // kept apart, so that they crowd out nothing that needs an operator
	x.troubled.eachWhile(func() bool { return seen < maxTroubled }, func(r *replica.Replica) bool {
		seen++
		l.countOne(r, state)
		if n := l.upkeep.notes[r]; n != nil && n.leaderless != 0 && x.has(r) && !r.Group().Led() && !r.Abandoned() && len(state.Problems) < maxProblems {
			state.Problems = append(state.Problems, &pb.Problem{
				Kind: pb.Problem_RANGE_UNAVAILABLE, Node: l.cfg.Node, Range: r.Range().Id, Message: r.WhyLeaderless(),
			})
		}
		if len(stranded) < maxProblems && x.has(r) && r.Leading() {
			if p := r.Stranded(); p != nil {
				stranded = append(stranded, p)
			}
		}
		return false
	})
	state.Problems = append(state.Problems, stranded...)
	c := x.census
	state.Replicas, state.Leaders, state.Leaderless = uint32(len(x.byID)), c.Leaders, c.Leaderless
	state.Bytes, state.Load, state.Markers, state.Locks = c.Bytes, c.Load, c.Markers, c.Locks
	state.Decisions, state.CollectionBacklog = c.Decisions, c.Uncollected
}

// countOne brings a replica's part of the census up to date, and notes how far behind it closes time.
func (l *loop) countOne(r *replica.Replica, state *pb.StoreState) {
	x, now := &l.replicas, l.cfg.Clock.Now()
	if x.recount(r); !x.has(r) || r.Abandoned() {
		return
	}
	at, cause := r.Closing.Lagging()
	if at > 0 && now-at > state.ClosedLag {
		state.ClosedLag, state.ClosedLagRange, state.ClosedLagCause = now-at, r.Range().Id, "waiting for "+cause
	}
	if r.Counted.Leaderless+r.Counted.Waiting+r.Counted.Locks > 0 || now-at > time.Second.Microseconds() {
		x.troubled.add(r)
	}
}

// Led returns the users' ranges that this node leads: all, or those that have changed much since the last call.
func (s *Store) Led(_ context.Context, all bool) (states []*pb.RangeState, err error) {
	u := &s.loop.upkeep
	visit := func(r *replica.Replica) {
		id := r.Range().Id
		switch last := u.reported[id]; {
		case !r.Leading() || id == pb.MetaRange:
			delete(u.reported, id)
		case all || last == nil || last.Route.Range != r.Range() || last.Route.Term != r.Group().Term() || !slices.Equal(last.Behind, r.Group().Behind()) ||
			last.LearnerSilent != r.Group().LearnerSilent() ||
			differs(last.Bytes, r.Bytes(), 1<<10) || differs(uint64(last.Load), uint64(r.Rate()), 50):
			u.reported[id] = r.State()
			states = append(states, u.reported[id])
		}
	}
	if all {
		err = s.loop.visitAll(visit)
	} else {
		err = s.loop.drain(&s.loop.replicas.unreported, visit)
	}
	return states, err
}

// differs reports whether two figures are further apart than both a quarter of the first and noise.
func differs(was, is, noise uint64) bool { return max(was, is)-min(was, is) > max(was/4, noise) }

// Routes returns the routes of the users' ranges that have replicas here: all, or those that know no leader.
func (s *Store) Routes(_ context.Context, all bool) (routes []*pb.Route, err error) {
	err = s.loop.visitAll(func(r *replica.Replica) {
		if r != s.loop.replicas.meta && (all || !r.Group().Led()) {
			routes = append(routes, r.Route())
		}
	})
	return routes, err
}
