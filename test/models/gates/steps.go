package gates

// visitor is given each step that can be taken, and the state after it.
type visitor func(Step, *State)

// take visits the state after a change, if that is possible.
func (visit visitor) take(s *State, possible bool, st Step, change func(*State)) {
	if possible {
		next := *s
		change(&next)
		visit(st, &next)
	}
}

// Next gives every step that can be taken.
func (m Model) Next(s *State, visit func(Step, *State)) {
	m.coordinate(s, visit)
	m.settle(s, visit)
	for n := range s.nodes {
		m.runNode(s, n, visit)
	}
	for i, r := range s.ranges {
		if r.exists {
			m.runRange(s, i, visit)
			m.answer(s, i, visit)
		}
	}
}

func (m Model) coordinate(s *State, visit visitor) {
	visit.take(s, !s.keepersLost && !s.heard, Step{what: "the timekeepers are lost"}, func(s *State) { s.keepersLost = true })
	if s.dead {
		return
	}
	visit.take(s, true, Step{what: "the coordinator dies"}, func(s *State) { s.dead = true })
	all := true
	for i, r := range s.ranges {
		all = all && (!r.exists || r.log == armed)
		visit.take(s, r.exists && r.log == unarmed && s.phase == arming, Step{what: "arms range", which: i}, func(s *State) {
			s.ranges[i].log, s.ranges[i].cleared, s.nodes[r.leader].sawArming = armed, true, true
		})
	}
	visit.take(s, all && s.phase == arming, Step{what: "begins gating"}, func(s *State) { s.phase = gating })
	visit.take(s, !s.keepersLost && !s.heard, Step{what: "hears the timekeepers"}, func(s *State) { s.heard, s.clock = true, max(s.clock, acknowledged) })
	ready := s.answered == 1<<parts-1 && (s.heard || m.NoRound)
	visit.take(s, ready && (s.phase == gating || m.BlindCommit && s.phase == aborted), Step{what: "commits"}, func(s *State) { s.phase, s.commit = committed, s.clock+1 })
}

// settle gives the steps by which an attempt ends everywhere.
func (m Model) settle(s *State, visit visitor) {
	visit.take(s, s.phase <= gating && (!s.dead || !m.OnlyCoordinatorAborts), Step{what: "the record is aborted"}, func(s *State) { s.phase = aborted })
	for n, known := range s.nodes {
		visit.take(s, s.phase > gating && known.outcome == 0, Step{what: "the outcome reaches node", which: n}, func(s *State) {
			s.nodes[n].outcome, s.nodes[n].clock = s.phase, max(known.clock, s.commit)
		})
	}
	for i, r := range s.ranges {
		visit.take(s, r.inFlight != 0, Step{what: "a write is applied in range", which: i}, func(s *State) { s.ranges[i].written, s.ranges[i].inFlight = r.inFlight, 0 })
		outcome := s.nodes[r.leader].outcome
		visit.take(s, r.log == armed && outcome != 0, Step{what: "the outcome is logged in range", which: i}, func(s *State) { s.ranges[i].log = outcome })
	}
}

func (m Model) runNode(s *State, n int, visit visitor) {
	gate := s.nodes[n].gate
	// The request may come at any time after gating has begun, however late.
	visit.take(s, s.phase != arming && gate != closed, Step{what: "a loop sees the gate on node", which: n}, func(s *State) { s.nodes[n].gate++ })
	visit.take(s, m.ReopensByTimer && gate == closed, Step{what: "the gate is overdue on node", which: n}, func(s *State) { s.nodes[n].gate = open })
	visit.take(s, s.faults < m.Faults, Step{what: "restarts node", which: n}, func(s *State) {
		s.faults, s.nodes[n] = s.faults+1, node{clock: s.nodes[n].clock}
		for i, r := range s.ranges {
			if r.exists && int(r.leader) == n {
				s.elect(i, n)
			}
		}
	})
}

// elect gives a range a new leadership. A write that was in flight is applied first.
func (s *State) elect(i, n int) {
	r := &s.ranges[i]
	r.written = max(r.written, r.inFlight)
	r.leader, r.deposed, r.cleared, r.inFlight = uint8(n), 0, false, 0
	s.nodes[n].clock = max(s.nodes[n].clock, r.written, r.read)
}

func (m Model) runRange(s *State, i int, visit visitor) {
	r := s.ranges[i]
	// Nothing that a range does once it has logged the outcome can be wrong.
	calls := s.calls < m.Calls && r.log <= armed && r.inFlight == 0
	// A caller may have seen any timestamp, so the clock may leap past the rewind's.
	for _, leap := range []uint8{1, acknowledged + 2} {
		stamp := func(s *State) uint8 {
			s.calls++
			s.nodes[r.leader].clock += leap
			return s.nodes[r.leader].clock
		}
		visit.take(s, calls && m.serves(s, i), Step{"a write is stamped in range", i, int(leap)}, func(s *State) { s.ranges[i].inFlight = stamp(s) })
		visit.take(s, calls && (m.serves(s, i) || m.ClosesPastGate), Step{"a time is read or closed in range", i, int(leap)}, func(s *State) { s.ranges[i].read = stamp(s) })
	}
	visit.take(s, r.log == armed && !r.cleared && s.phase == arming, Step{what: "the record is seen arming by range", which: i}, func(s *State) {
		s.ranges[i].cleared, s.nodes[r.leader].sawArming = true, true
	})
	visit.take(s, s.faults < m.Faults, Step{what: "the other node takes over range", which: i}, func(s *State) {
		s.faults++
		s.elect(i, int(1-r.leader))
		s.ranges[i].deposed = r.leader + 1
	})
	for n := range s.nodes {
		visit.take(s, s.faults < m.Faults && i == left && !s.ranges[right].exists && r.inFlight == 0, Step{"splits range", i, n}, func(s *State) {
			s.faults, s.ranges[right] = s.faults+1, r
			if s.elect(right, n); m.HalfIsUnarmed {
				s.ranges[right].log = unarmed
			}
		})
	}
}

// answer gives the steps in which a node tells the coordinator that a range is behind its gate.
func (m Model) answer(s *State, i int, visit visitor) {
	r := s.ranges[i]
	for n, at := range s.nodes {
		leads := int(r.leader) == n && (r.inFlight == 0 || m.NoDrain) || m.NoEcho && int(r.deposed) == n+1
		shut := at.gate == closed || m.OneLoop && at.gate == closing
		visit.take(s, leads && shut && s.phase == gating && !s.dead, Step{"a node answers for range", i, n}, func(s *State) {
			s.clock = max(s.clock, at.clock)
			for part := range s.planned {
				if s.rangeOf(part) == i && s.answered&(1<<part) == 0 {
					s.answered, s.planned[part] = s.answered|1<<part, r.written
				}
			}
		})
	}
}
