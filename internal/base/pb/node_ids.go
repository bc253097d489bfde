package pb

import "slices"

// Forgot reports whether a recovery has closed a node id that the registry lacks. Any folder with that id is lost.
func (p *Policy) Forgot(id uint32) bool {
	return slices.ContainsFunc(p.GetForgotten().GetRuns(), func(r *NodeIDs_Run) bool { return r.First <= id && id <= r.Last })
}

// Highest returns the last id of the set, or 0.
func (s *NodeIDs) Highest() (id uint32) {
	for _, r := range s.GetRuns() {
		id = max(id, r.Last)
	}
	return id
}

// Skip returns the last id of the run that directly follows one, or else that id.
func (s *NodeIDs) Skip(id uint32) uint32 {
	if i := slices.IndexFunc(s.GetRuns(), func(r *NodeIDs_Run) bool { return r.First == id+1 }); i >= 0 {
		return s.Runs[i].Last
	}
	return id
}
