package restarts

// A node that is down can do no more than one that has restarted and is silent. So in the checks of safety
// a crash and the next start are one step, and a node with an empty disk is one that is silent for ever.

// write must come before a change to a replica that need not be synced at once.
func (m *model) write(s *cluster, n uint8) {
	if me := &s.node[n]; m.unsynced && !me.unsynced {
		me.unsynced, me.synced = true, me.replica[parent].stored
	}
}

func (m *model) sync(s *cluster, n uint8) {
	if me := &s.node[n]; me.unsynced {
		me.unsynced, me.synced = false, stored{}
		m.checkCaughtUp(s, n)
		if me.replica[parent].role == leader {
			m.commit(s, parent, n)
		}
	}
}

// durable returns what a crash would leave of a node's first replica.
func (me *node) durable() stored {
	if me.unsynced {
		return me.synced
	}
	return me.replica[parent].stored
}

// mayLoseData is the fault assumption. Only the planted rule that excuses lost nodes needs them to count.
func (m *model) mayLoseData(s *cluster, n uint8) bool {
	h, old := &s.history[parent].committed, 0
	for w := range m.nodes {
		replaced := s.node[w].down && m.members(parent, h.changes(h.n)).voters()&bit(w) == 0
		if w != n && (s.node[w].old || w == cloned && s.incarnations.twinned) && !replaced {
			old++
		}
	}
	return old < max(1, m.oldDisks)
}

func (m *model) faultSteps(s *cluster, n uint8, e *emitter) {
	me := &s.node[n]
	if !m.noTrust && m.mayTrust(s, n) {
		m.trust(e.begin(), n)
		e.end(step{kind: doTrust, a: n})
	}
	if m.faults != 0 && s.faults == m.faults || n == cloned && s.incarnations.twinned {
		return
	}
	if m.faulty&bit(n) != 0 {
		m.endIncarnation(e.begin(), n)
		e.end(step{kind: doCrash, a: n})
		if m.kills {
			m.killSteps(s, n, e)
		}
		for w := range m.nodes {
			if w != n && !m.noTokens && (me.replica[parent].admitted || me.replica[child].admitted || m.tokenUnsound) {
				m.stop(e.begin(), n, w)
				e.end(step{kind: doStop, a: n, b: w})
			}
		}
	}
	if m.excuseLost && m.mayLoseData(s, n) {
		t := e.begin()
		m.endIncarnation(t, n)
		t.node[n] = node{down: true, old: true}
		e.end(step{kind: doWipe, a: n})
	}
	if m.restorable&bit(n) == 0 {
		return
	}
	killed := me.replica[parent].killed || me.replica[child].killed
	if me.replica[parent].holder|me.replica[child].holder != 0 && (!killed || m.recordOnDisk) {
		m.copyDisk(e.begin(), n)
		e.end(step{kind: doCopy, a: n})
	}
	if !m.mayLoseData(s, n) {
		return
	}
	restore := func(disk [2]stored, fromCopy bool, st step) {
		t := e.begin()
		m.endIncarnation(t, n)
		m.forgetIncarnations(t, n, true)
		t.node[n].answered = [3]uint8{}
		t.node[n].replica[parent].stored, t.node[n].replica[child].stored, t.node[n].old = disk[parent], disk[child], true
		swap := func(records *uint8) {
			if *records &^= onDisk; fromCopy && *records&onCopy != 0 {
				*records |= onDisk
			}
		}
		for w := range m.nodes {
			swap(&t.node[w].previous[n])
		}
		if swap(&t.node[n].namedStopped); fromCopy && t.copy.atHome {
			m.forgetCopy(t) // this incarnation uses the run record up
		}
		e.end(st)
	}
	if s.copy.of == bit(n) {
		restore(s.copy.replica, true, step{kind: doRestore, a: n})
	}
	if m.added&bit(n) != 0 {
		restore([2]stored{}, false, step{kind: doGoBack, a: n})
	}
	m.earlierDisks(s, parent, n, func(p stored) {
		st := step{kind: doGoBack, a: n, disk: [2]stored{p}}
		restore(st.disk, false, st)
		if m.split && p.applied == m.splitAt() && me.replica[child].exists {
			m.earlierDisks(s, child, n, func(c stored) {
				st.disk[child] = c
				restore(st.disk, false, st)
			})
		}
	})
}

// copyDisk replaces the copy with a node's disk.
func (m *model) copyDisk(s *cluster, n uint8) {
	me := &s.node[n]
	m.forgetCopy(s)
	s.copy = diskCopy{of: bit(n), replica: [2]stored{me.durable(), me.replica[child].stored}}
	for w := range m.nodes {
		s.node[w].previous[n] |= s.node[w].previous[n] & onDisk * onCopy
	}
	me.namedStopped |= me.namedStopped & onDisk * onCopy
}

func (m *model) forgetCopy(s *cluster) {
	s.copy = diskCopy{}
	for w := range m.nodes {
		for of := range m.nodes {
			s.node[w].previous[of] &^= onCopy
		}
		s.node[w].namedStopped &^= onCopy
	}
}

// earlierDisks lists every state that a replica's disk can ever have been in, and some more: any term up to
// the present one, with any prefix of any leader's log. So there is no limit on the number or age of copies.
func (m *model) earlierDisks(s *cluster, g, n uint8, f func(stored)) {
	now := &s.node[n].replica[g]
	for term := 1 - g; term <= now.term; term++ {
		f(stored{exists: true, term: term})
		for writer := uint8(1); writer <= term; writer++ {
			l := &s.history[g].written[writer-1]
			for k := l.n; k > 0 && l.e[k-1]>>1 == writer; k-- {
				for c := max(1, l.changes(k)) - 1; c <= min(l.changes(k), now.applied); c++ {
					if c == 0 || l.prefix(l.indexOfChange(c)) == now.log.prefix(now.log.indexOfChange(c)) {
						f(stored{exists: true, term: term, log: l.prefix(k), applied: c})
					}
				}
			}
		}
	}
}
