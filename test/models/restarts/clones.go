package restarts

// One node's disk may be cloned once, and the clone started beside the original. Either may have the higher incarnation.
// From then on the node counts as an old disk. Its place in the cluster holds whichever copy its address leads to,
// and that may change at any step.

// cloned is the node.
const cloned = 1

// incarnations is the order of the two incarnations, as far as anyone knows it. Before the cloning, the present incarnation counts as the higher.
type incarnations struct {
	other   node // the copy that the address does not lead to
	twinned bool
	lower   bool  // the address leads to the lower incarnation
	trusted bool  // the present incarnation has been trusted
	refuses set   // the nodes that have the higher incarnation on disk
	named   uint8 // a bit for each change that names it
}

// heeds reports whether a node acts on what another says.
func (s *cluster) heeds(n, from uint8) bool {
	return from != cloned || !s.incarnations.lower || s.incarnations.refuses&bit(n) == 0
}

// hearOfHigher makes a node refuse the lower incarnation. The lower incarnation itself stops.
func (m *model) hearOfHigher(s *cluster, n uint8) {
	switch l := &s.incarnations; {
	case !m.clones || m.anyIncarnation:
	case n != cloned:
		l.refuses |= bit(n)
	case l.lower:
		s.node[n] = node{down: true}
	}
}

// knowsHigher reports whether a node would name the higher incarnation.
func (s *cluster) knowsHigher(n uint8) bool {
	return s.incarnations.refuses&bit(n) != 0 || n == cloned && !s.incarnations.lower
}

// greet is the part of a meeting that concerns the order of incarnations.
func (m *model) greet(s *cluster, a, b uint8) {
	if (a == cloned || b == cloned) && !s.incarnations.lower {
		m.hearOfHigher(s, a+b-cloned)
	}
}

// forgetIncarnations is what a node's new incarnation, on its latest disk or an old one, does to the order.
func (m *model) forgetIncarnations(s *cluster, n uint8, oldDisk bool) {
	l := &s.incarnations
	if n == cloned {
		l.refuses, l.named, l.trusted = 0, 0, false
	} else if oldDisk || m.incarnationsInMemory {
		l.refuses &^= bit(n)
	}
}

// nameInChange is what the leader writes into its next change of members.
func (m *model) nameInChange(s *cluster, n uint8) {
	l := &s.node[n].replica[parent].log
	change := bit(l.changes(l.n))
	if s.incarnations.named &^= change; m.clones && s.knowsHigher(n) && !m.changesNameNoIncarnation {
		s.incarnations.named |= change
	}
}

// cloneSteps starts the clone from any disk that the node has had, or turns the address to the other copy.
func (m *model) cloneSteps(s *cluster, e *emitter) {
	if s.incarnations.twinned {
		t := e.begin()
		t.node[cloned], t.incarnations.other, t.incarnations.lower = t.incarnations.other, t.node[cloned], !t.incarnations.lower
		m.forgetMeetings(t, cloned)
		e.end(step{kind: doTurn, a: cloned})
		return
	}
	if !m.mayLoseData(s, cloned) || m.faults != 0 && s.faults == m.faults {
		return
	}
	start := func(disk stored, latest uint8) {
		for lower := range uint8(2) {
			if lower == 1 && s.incarnations.trusted && !m.backupBesideTrusted {
				continue
			}
			t := e.begin()
			m.endIncarnation(t, cloned)
			if lower == 1 {
				t.incarnations = s.incarnations
			}
			t.incarnations.other, t.incarnations.twinned, t.incarnations.lower = s.node[cloned], true, lower == 1
			t.node[cloned].replica[parent].stored, t.node[cloned].old = disk, true
			e.end(step{kind: doClone, a: cloned, k: lower, x: latest, disk: [2]stored{disk}})
		}
	}
	start(s.node[cloned].durable(), 1)
	m.earlierDisks(s, parent, cloned, func(disk stored) { start(disk, 0) })
}
