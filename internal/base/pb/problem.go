package pb

import "slices"

// Has reports whether a store, which may be nil, has a problem of some kind.
func (s *StoreState) Has(kind Problem_Kind) bool {
	return slices.ContainsFunc(s.GetProblems(), func(p *Problem) bool { return p.Kind == kind })
}

// Harmless reports whether stopping or restoring a node is as safe beside a problem of this kind as the cluster's layout allows.
func (k Problem_Kind) Harmless() bool {
	switch k {
	case Problem_CLOCK_OFFSET, Problem_COLLECTION_HELD, Problem_VERSION_HELD, Problem_DECOMMISSION_STUCK, Problem_FREEZE_UNFINISHED, Problem_FRAGILE,
		Problem_CERTIFICATE_EXPIRING, Problem_RANGE_ABANDONED, Problem_BACKUP_LATE, Problem_BACKUPS_UNCONFIRMED, Problem_CHECKS_UNCONFIRMED,
		Problem_COUNTERS_HELD:
		return true
	default:
		return false
	}
}

// Rank orders the kinds, the worst first.
func (k Problem_Kind) Rank() int {
	if k == Problem_TIMEKEEPERS_UNAVAILABLE {
		return -1
	}
	return int(k)
}

// NotLost is the refusal to give up a node that answers.
func (n *Node) NotLost() error {
	return Errorf(Code_CONFLICT, "node %d is running at %s, so it is not lost; decommission it, or stop it first", n.Id, n.Address)
}
