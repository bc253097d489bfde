package store

import (
	"context"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// maxProblems bounds the problems that one node reports.
const maxProblems = 8

// State describes the node's replicas.
func (s *Store) State(context.Context) (*pb.StoreState, error) {
	if err := s.checkAside(); err != nil {
		return nil, err
	}
	state := &pb.StoreState{DiskBytes: s.engine.DiskBytes()}
	return state, s.onLoop(func() {
		env, clock := s.env, s.cfg.Clock
		if s.diskFull() {
			state.Problems = append(state.Problems, &pb.Problem{
				Kind: pb.Problem_DISK_FULL, Node: s.cfg.Node, Message: "the disk is full, so the node takes no more data; ranges with a majority of such nodes refuse all writes but deletes",
			})
		}
		if p := s.ailing(); p != nil {
			state.Problems = append(state.Problems, p)
		}
		for r := range s.replicas.all() {
			r.Count(state)
			if n := s.upkeep.notes[r]; n != nil && n.leaderless != 0 && !r.Group().Led() && len(state.Problems) < maxProblems {
				state.Problems = append(state.Problems, &pb.Problem{
					Kind: pb.Problem_RANGE_UNAVAILABLE, Node: s.cfg.Node, Range: r.Range().Id, Message: r.WhyLeaderless(),
				})
			}
		}
		state.Waiting = s.waiting()
		if state.Replicas > 0 {
			state.ClockOffset = s.rt.Wall().UnixMicro() - clock.Physical()
		}
		state.Neighbours, state.Earliest = uint32(len(env.Leases.Peers())), env.Window.Earliest(clock.Now(), s.now())
		state.ShortOfRoom = s.disk.room.short()
		state.DiskFree, state.DiskBytes = s.disk.room.free, state.DiskBytes+uint64(s.log.Bytes())
		state.Reads, state.Writes, state.CollectedBytes = env.Reads, env.Writes, env.Collected
		state.Elections, state.Handovers = env.Elections, env.Handovers
		state.PacketsSent, state.LogSyncs, state.Snapshots = s.neighbours.sent, s.disk.syncs.Load(), s.snapshots.installed
		state.Refused, state.Busy = env.Refused+s.inbox.refused.Load(), s.inbox.busyTurns
	})
}

// Led returns the users' ranges that this node leads: all, or those that have changed much since the last call.
func (s *Store) Led(_ context.Context, all bool) (states []*pb.RangeState, err error) {
	err = s.onLoop(func() {
		u := &s.upkeep
		if u.reported == nil || all {
			u.reported = map[uint64]*pb.RangeState{}
		}
		for _, r := range s.replicas.user {
			id := r.Range().Id
			last := u.reported[id]
			if !r.Leading() {
				if last != nil {
					delete(u.reported, id)
				}
				continue
			}
			if last == nil || last.Route.Range != r.Range() || last.Route.Term != r.Group().Term() ||
				differs(last.Bytes, r.Bytes(), 1<<10) || differs(uint64(last.Load), uint64(r.Rate()), 50) {
				u.reported[id] = r.State()
				states = append(states, u.reported[id])
			}
		}
	})
	return states, err
}

// differs reports whether two figures are further apart than both a quarter of the first and noise.
func differs(was, is, noise uint64) bool { return max(was, is)-min(was, is) > max(was/4, noise) }

// Leaderless returns the routes of the users' ranges whose replicas here know no leader.
func (s *Store) Leaderless(context.Context) (routes []*pb.Route, err error) {
	err = s.onLoop(func() {
		for _, r := range s.replicas.user {
			if !r.Group().Led() {
				routes = append(routes, r.Route())
			}
		}
	})
	return routes, err
}
