package pb

// LogsCounters reports whether ranges log the rules of counters. A recovery may begin that before the gate opens, since the lost
// nodes hold the cluster version back. It first makes sure of the builds of those that remain.
func (s *Settings) LogsCounters() bool {
	return s.GetCountersRevision() != 0 || GateCounterRules.OpenAt(s.GetVersion())
}

// CounterRules returns what the settings say of counters, or nil if ranges do not log that yet.
func (s *Settings) CounterRules() *CounterRules {
	if !s.LogsCounters() {
		return nil
	}
	return &CounterRules{Revision: s.CountersRevision, Prefixes: s.Counters, LostDraws: s.LostDraws}
}

// Before reports whether some rules, which may be nil, are to give way to those of a revision.
func (r *CounterRules) Before(revision int64) bool { return r == nil || r.Revision < revision }

// Later returns the later of two sets of rules, either of which may be nil.
func (r *CounterRules) Later(other *CounterRules) *CounterRules {
	if other != nil && r.Before(other.Revision) {
		return other
	}
	return r
}
