package pb

import "slices"

// Has reports whether a store, which may be nil, has a problem of some kind.
func (s *StoreState) Has(kind Problem_Kind) bool {
	return slices.ContainsFunc(s.GetProblems(), func(p *Problem) bool { return p.Kind == kind })
}
