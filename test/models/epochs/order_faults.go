package epochs

// faults has no limit on crashes. One keeper at a time may forget, and then forgets everything, which is the worst case.
// One with an empty disk is a new node, so the old one is simply silent.
func (m Order) faults(s OrderState, i uint8, visit func(OrderState, Step)) {
	k, t := s.keepers[i], s
	c := &t.keepers[i]
	emit := func(format string) { visit(t, Step{format, k.register, i}); t = s }
	if c.register, c.unbroken = k.clockBound, 0; m.Mistake == SealInMemory {
		c.sealed = 0
	}
	emit("a keeper at %d crashes and restarts")
	if k.forgot != 0 && k.forgot <= s.open {
		if c.forgot = 0; m.Mistake != CaughtUpUnsealed {
			c.sealed = max(k.sealed, s.open)
		}
		for n := range uint8(len(s.nodes)) {
			t.tallies[n].outlasted = s.tallies[n].outlasted || m.Reverts && has(k.answered, n)
		}
		emit("a keeper at %d has caught up")
	}
	if m.Operator && k.forgot == 0 {
		*c = keeper{member: k.member, lost: true}
		emit("a keeper at %d is declared lost")
	}
	if !m.mayForget(&s, k) {
		return
	}
	forget := func() { c.register, c.clockBound, c.sealed, c.forgot = 0, 0, 0, s.named+1 }
	forget()
	c.unbroken = 0
	for n, a := range s.nodes {
		if a.asking && has(k.member, a.epoch) && m.Mistake != RoundMeetsNewIncarnation {
			c.answered |= 1 << n
		}
	}
	emit("a keeper at %d restarts from an old disk")
	// A revert keeps the incarnation, so it is assumed that no one round spans both it and another keeper's recovery.
	if m.Reverts && !s.tallies[0].outlasted && !s.tallies[1].outlasted {
		forget()
		emit("a keeper at %d is reverted with its memory")
	}
}

func (m Order) mayForget(s *OrderState, k keeper) bool {
	others := s.forgetful()
	if k.forgot != 0 {
		others--
	}
	return (others == 0 || others == 1 && m.Mistake == TwoOldDisks) && k.clockBound+k.sealed > 0 && !s.overridden
}

func (s *OrderState) forgetful() (count int) {
	for _, k := range s.keepers {
		if k.forgot != 0 {
			count++
		}
	}
	return count
}

// operatorSteps opens the named epoch with whatever seals there are. The keepers that have not given one are attested to be
// off, and may return at any time. So may either node, which is then not sealed either.
func (m Order) operatorSteps(s OrderState, visit func(OrderState, Step)) {
	if t := s; s.overridden {
		for i, k := range s.keepers {
			if k.member != 0 && !k.lost {
				t.keepers[i].sealed = max(k.sealed, s.open)
			}
		}
		t.overridden = false
		visit(t, Step{"every keeper is back and has epoch %d", s.open, 0})
	}
	var unsealed uint8
	for _, k := range s.keepers {
		if has(k.member, s.open) && !k.lost && !has(k.answered, sealing) {
			unsealed++
		}
	}
	seals, size := s.tallies[sealing], m.size(s.open)
	if s.named == s.open || m.quorum(seals, s.open) || s.forgetful() > 0 && m.Mistake != FalseWord || unsealed > size/2 && m.Mistake != QuorumUnsealed {
		return
	}
	for off := range uint8(1 << len(s.nodes)) {
		// If a whole quorum of keepers is missing, the first write must have been on some node that still runs.
		if has(off, 0) && size-seals.count > size/2 {
			continue
		}
		t := s
		t.open, t.floor, t.overridden = s.named, max(s.floor, seals.highest), true
		t.end(sealing)
		for n := range uint8(len(s.nodes)) {
			if t.end(n); !has(off, n) && m.Mistake != KeepersClocksOnly {
				t.floor = max(t.floor, s.nodes[n].clock)
			}
		}
		for n := range uint8(len(s.nodes)) {
			if a := &t.nodes[n]; !has(off, n) && a.phase != acknowledged {
				a.epoch, a.clock = t.open, max(a.clock, t.floor)
			}
		}
		visit(t, Step{"the operator opens the next epoch with floor %d, while the set of nodes %02b is off", t.floor, off})
	}
}
