package store

import "github.com/ebbkv/ebb/internal/base/pb"

// Reverted tells the store of evidence that its machine has gone back to a snapshot. It never blocks.
func (s *Store) Reverted(evidence string) {
	s.neighbours.reverted.Store(&evidence)
	s.loop.Wake()
}

// noticeRevert begins a new life if there is such evidence, from Reverted or in any of the packets.
// It comes before they are acted on, since the first of them may ask for a vote.
func (s *Store) noticeRevert(packets ...*pb.Packet) {
	if s.neighbours.reverted.Load() != nil {
		s.newLife(*s.neighbours.reverted.Swap(nil))
	}
	for _, p := range packets {
		if evidence := s.env.Leases.Reverted(s.neighbour(p.From).Peer, p); evidence != "" {
			s.cfg.Clock.Forward(p.Clock)
			s.newLife(evidence)
		}
	}
}
