package pb

import "slices"

// Has reports whether a store, which may be nil, has a problem of some kind.
func (s *StoreState) Has(kind Problem_Kind) bool {
	return slices.ContainsFunc(s.GetProblems(), func(p *Problem) bool { return p.Kind == kind })
}

// Harmless reports whether it is safe to stop or restore a node beside a problem of this kind.
func (k Problem_Kind) Harmless() bool {
	return k == Problem_CLOCK_OFFSET || k == Problem_COLLECTION_HELD || k == Problem_VERSION_HELD
}

// NotLost is the refusal to give up a node that answers.
func (n *Node) NotLost() error {
	return Errorf(Code_CONFLICT, "node %d is running at %s, so it is not lost; decommission it, or stop it first", n.Id, n.Address)
}
