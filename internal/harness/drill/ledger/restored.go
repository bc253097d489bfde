package ledger

import "slices"

// Restored tells a service with no traffic that its store has been replaced by a restore as of a timestamp.
// It forgets all that it was told of later times, and returns how many committed transactions that was.
func (s *Service) Restored(at int64) (lost int) {
	lost = len(s.txns)
	s.txns = slices.DeleteFunc(s.txns, func(t txn) bool { return t.at > at })
	s.observations = slices.DeleteFunc(s.observations, func(o observation) bool { return o.at > at })
	for i := range s.floors {
		s.floors[i].Store(0)
	}
	return lost - len(s.txns)
}
