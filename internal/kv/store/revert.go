package store

import (
	"cmp"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/replication/consensus"
	"github.com/ebbkv/ebb/internal/replication/lease"
)

// Reverted tells the store of evidence that its machine has gone back to a snapshot. It never blocks.
func (s *Store) Reverted(evidence string) {
	s.neighbours.reverted.Store(&evidence)
	s.loop.runner.Wake()
}

// noticeRevert begins a new incarnation if there is such evidence, from Reverted or in any of the packets.
// It comes before they are acted on, since the first of them may ask for a vote.
func (s *Store) noticeRevert(packets ...arrival) {
	if s.neighbours.reverted.Load() != nil {
		s.newIncarnation(*s.neighbours.reverted.Swap(nil))
	}
	for _, p := range packets {
		if evidence := cmp.Or(s.leases.Reverted(s.neighbour(p.From).Peer, p.Packet), s.revertedAcrossStop(p.Packet)); evidence != "" {
			s.cfg.Clock.Forward(p.Clock)
			s.newIncarnation(evidence)
		}
	}
}

// noticeSilence gives the node the time to look for other evidence of a revert, before any range elects a leader without the silent neighbour.
func (s *Store) noticeSilence() {
	before := s.neighbours.silent
	s.neighbours.silent = 0
	for _, p := range s.leases.Peers() {
		if p.Shared > 0 && s.now()-p.Heard() > lease.Interval*5/2 {
			s.neighbours.silent++
		}
	}
	if s.neighbours.silent > before && s.cfg.NeighbourSilent != nil {
		s.cfg.NeighbourSilent()
	}
}

// lastStop is what the record of a clean stop, or a run record, says of the holders' clocks.
type lastStop struct {
	// clocks has those that have yet to be compared.
	clocks map[uint32]*pb.PeerClock
	// lasted is the time from the stop to the start of this incarnation. It is by the wall clock, or for a run record by the monotonic one.
	lasted    time.Duration
	monotonic bool
}

// recordClocks completes the record of a clean stop.
func (s *Store) recordClocks(stop *pb.CleanStop) {
	stop.Wall = s.wallAt(s.now()).UnixNano()
	for _, p := range s.leases.Peers() {
		holds := func(r *pb.StoppedReplica) bool { return consensus.NodeOf(r.Holder) == p.Node }
		if clock := s.leases.PeerClock(p); clock != nil && slices.ContainsFunc(stop.Replicas, holds) {
			stop.Clocks = append(stop.Clocks, clock)
		}
	}
}

func (s *Store) wallAt(mono time.Duration) time.Time { return s.rt.Wall().Add(mono - s.rt.Mono()) }

func (s *Store) resyncClocks(stop *pb.CleanStop, lasted time.Duration) {
	s.neighbours.lastStop = lastStop{clocks: map[uint32]*pb.PeerClock{}, lasted: lasted, monotonic: stop.Monotonic != 0}
	for _, clock := range stop.Clocks {
		s.neighbours.lastStop.clocks[clock.Node] = clock
	}
}

// revertedAcrossStop judges a holder's first answer to this incarnation. Any word by which it could vouch comes no sooner.
func (s *Store) revertedAcrossStop(p *pb.Packet) (evidence string) {
	last := &s.neighbours.lastStop
	then := last.clocks[p.From]
	if then == nil || p.EchoBoot != s.boot {
		return ""
	}
	delete(last.clocks, p.From)
	return s.leases.RevertedAcrossStop(then, last.lasted, last.monotonic, p)
}
