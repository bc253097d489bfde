package restarts

// One node's disk may be cloned once, and the clone started beside the original. Either may have the higher life.
// From then on the node counts as an old disk. Its place in the cluster holds whichever copy its address leads to,
// and that may change at any step.

// cloned is the node.
const cloned = 1

// lives is the order of the two lives, as far as anyone knows it. Before the cloning, the present life counts as the higher.
type lives struct {
	other   node // the copy that the address does not lead to
	twinned bool
	lower   bool  // the address leads to the lower life
	trusted bool  // the present life has been trusted
	refuses set   // the nodes that have the higher life on disk
	named   uint8 // a bit for each change that names it
}

// heeds reports whether a node acts on what another says.
func (s *cluster) heeds(n, from uint8) bool {
	return from != cloned || !s.lives.lower || s.lives.refuses&bit(n) == 0
}

// hearOfHigher makes a node refuse the lower life. The lower life itself stops.
func (m *model) hearOfHigher(s *cluster, n uint8) {
	switch l := &s.lives; {
	case !m.clones || m.anyLife:
	case n != cloned:
		l.refuses |= bit(n)
	case l.lower:
		s.node[n] = node{down: true}
	}
}

// knowsHigher reports whether a node would name the higher life.
func (s *cluster) knowsHigher(n uint8) bool {
	return s.lives.refuses&bit(n) != 0 || n == cloned && !s.lives.lower
}

// greet is the part of a meeting that concerns the order of lives.
func (m *model) greet(s *cluster, a, b uint8) {
	if (a == cloned || b == cloned) && !s.lives.lower {
		m.hearOfHigher(s, a+b-cloned)
	}
}

// forgetLives is what a node's new life, on its latest disk or an old one, does to the order.
func (m *model) forgetLives(s *cluster, n uint8, oldDisk bool) {
	l := &s.lives
	if n == cloned {
		l.refuses, l.named, l.trusted = 0, 0, false
	} else if oldDisk || m.livesInMemory {
		l.refuses &^= bit(n)
	}
}

// nameInChange is what the leader writes into its next change of members.
func (m *model) nameInChange(s *cluster, n uint8) {
	l := &s.node[n].replica[parent].log
	change := bit(l.changes(l.n))
	if s.lives.named &^= change; m.clones && s.knowsHigher(n) && !m.changesNameNoLife {
		s.lives.named |= change
	}
}

// cloneSteps starts the clone from any disk that the node has had, or turns the address to the other copy.
func (m *model) cloneSteps(s *cluster, e *emitter) {
	if s.lives.twinned {
		t := e.begin()
		t.node[cloned], t.lives.other, t.lives.lower = t.lives.other, t.node[cloned], !t.lives.lower
		m.forgetMeetings(t, cloned)
		e.end(step{kind: doTurn, a: cloned})
		return
	}
	if !m.mayLoseData(s, cloned) || m.faults != 0 && s.faults == m.faults {
		return
	}
	start := func(disk stored, latest uint8) {
		for lower := range uint8(2) {
			if lower == 1 && s.lives.trusted && !m.backupBesideTrusted {
				continue
			}
			t := e.begin()
			m.endLife(t, cloned)
			if lower == 1 {
				t.lives = s.lives
			}
			t.lives.other, t.lives.twinned, t.lives.lower = s.node[cloned], true, lower == 1
			t.node[cloned].replica[parent].stored, t.node[cloned].old = disk, true
			e.end(step{kind: doClone, a: cloned, k: lower, x: latest, disk: [2]stored{disk}})
		}
	}
	start(s.node[cloned].durable(), 1)
	m.earlierDisks(s, parent, cloned, func(disk stored) { start(disk, 0) })
}
