package drafts

type verdict uint8

const (
	notSerial verdict = iota + 1
	unseenWrite
	addOnOtherWrites
	appliedTwice
	needlessConflict
	notAsBackedUp
	laterWriteLost
	cut
	undoLeavesTooMuch
)

// Wrong returns what the last step was found to have done.
func (Model) Wrong(s *State) string {
	return [...]string{
		notSerial:         "running the accepted transactions at the commit gives other values",
		unseenWrite:       "a put lies on other writes than it saw",
		addOnOtherWrites:  "an add was drafted for a number that has since been replaced or rewound",
		appliedTwice:      "a transaction of the fix applied twice",
		needlessConflict:  "a transaction was left out needlessly",
		notAsBackedUp:     "a restored key differs from the backup",
		laterWriteLost:    "a restore overwrote what was written after the damage",
		cut:               "a transaction of the fix was taken back in part",
		undoLeavesTooMuch: "the undo left a transaction that nothing builds on",
	}[s.wrong]
}

func (s *State) condemn(wrong bool, v verdict) {
	if wrong && s.wrong == 0 {
		s.wrong = v
	}
}

// judgeCommit looks only at which writes are on, and not at what the coordinator was told.
func (s *State) judgeCommit(m Model, accepted []uint8) {
	if m.Restore {
		s.judgeRestore(m)
		return
	}
	before := s.now - 1
	var values [maxKeys]uint8
	for key := range m.Keys {
		values[key] = s.value(key, before)
	}
	for _, i := range accepted {
		afresh := draft{ops: s.drafts[i].ops}
		for key := range m.Keys {
			if afresh.reads(key) {
				afresh.found[key] = values[key]
			}
		}
		afresh.compute(i)
		snapshot := s.drafts[i].snapshot
		laterAdds := s.where(func(w link) bool { return w.kind == added && w.at > snapshot })
		for key := range m.Keys {
			if afresh.writes(key) {
				values[key] = afresh.kind(key).apply(values[key], afresh.numbers[key])
			}
			moved := (s.on[before] ^ s.on[snapshot]) & s.ofKey(key)
			s.condemn(afresh.ops[key] == puts && moved != 0, unseenWrite)
			s.condemn(afresh.ops[key] == adds && moved&^laterAdds != 0, addOnOtherWrites)
		}
		s.condemn(s.applied>>i&1 != 0, appliedTwice)
		s.applied |= 1 << i
	}
	for key := range m.Keys {
		s.condemn(values[key] != s.value(key, s.now), notSerial)
	}
	s.condemn(len(accepted) < int(m.Txns) && (m.Redraft || s.commutes(m, before)), needlessConflict)
}

// commutes reports whether all that others have done since the fix began is to add to keys that it does not read.
func (s *State) commutes(m Model, upTo uint8) bool {
	for key := range m.Keys {
		for _, change := range s.changes[key][s.began+1 : upTo+1] {
			for _, d := range s.drafts {
				if change != 0 && d.ops[key] != 0 && (change != added || d.reads(key)) {
					return false
				}
			}
		}
	}
	return true
}

func (s *State) judgeRestore(m Model) {
	for key := range m.Keys {
		kept := false
		for _, change := range s.changes[key][damageEnded+1 : s.now] {
			kept = kept || m.Until && change != 0
		}
		s.condemn(kept && s.changes[key][s.now] != 0, laterWriteLost)
		s.condemn(!kept && s.value(key, s.now) != backup(key), notAsBackedUp)
	}
}

func (s *State) carried(txn int) (set links) {
	for _, position := range s.carriers[txn] {
		set |= 1 << position >> 1
	}
	return set
}

// judgeWhole follows a filtered rewind, or the undo of the fix.
func (s *State) judgeWhole() {
	for txn := range s.carriers {
		wasOn := s.carried(txn) & s.on[s.now-1]
		s.condemn(wasOn&s.on[s.now] != 0 && wasOn&^s.on[s.now] != 0, cut)
	}
}

// judgeUndo follows the undo of the fix.
func (s *State) judgeUndo(m Model) {
	later := s.on[s.now] & s.where(func(w link) bool { return w.at > s.fixedAt })
	for _, txn := range s.inOrder() {
		own := s.carried(int(txn)) & s.on[s.now]
		s.condemn(own != 0 && m.unit(s, txn) == 1<<txn && !s.builtOn(own, later), undoLeavesTooMuch)
	}
}
