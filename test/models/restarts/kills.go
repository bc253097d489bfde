package restarts

// A process can be killed while its machine runs on. It then leaves a run record in the machine's memory, which lists the
// replicas that had caught up. That is a stop record with three differences:
//
//   - Any voter that the disk knows may vouch for it.
//   - It counts only with the very disk that the incarnation left, since it has the length of the log.
//   - It is not copied with the disk, and the next incarnation on the machine uses it up.
//
// So it can outlast a later incarnation only if that one runs on another machine.

func (m *model) killSteps(s *cluster, n uint8, e *emitter) {
	m.kill(e.begin(), n)
	e.end(step{kind: doKill, a: n})
	if m.restorable&bit(n) == 0 {
		return
	}
	t := e.begin()
	m.kill(t, n)
	m.copyDisk(t, n)
	t.copy.atHome = true
	m.loseRunRecord(t, n)
	e.end(step{kind: doKillAndLeave, a: n})
	for holder := range m.nodes {
		if holder != n {
			m.killInStop(e.begin(), n, holder)
			e.end(step{kind: doKillInStop, a: n, b: holder})
		}
	}

	if m.recordAnyDisk && m.mayLoseData(s, n) {
		m.earlierDisks(s, parent, n, func(disk stored) {
			t := e.begin()
			m.kill(t, n)
			r := &t.node[n].replica[parent]
			disk.holder, disk.killed = r.holder, true
			r.stored, t.node[n].old = disk, true
			e.end(step{kind: doKill, a: n, k: 1, disk: [2]stored{disk}})
		})
	}
}

// kill ends an incarnation without a last sync, and leaves its run record.
func (m *model) kill(s *cluster, n uint8) {
	me := &s.node[n]
	var vouchers, again [2]set
	for g := range m.groups() {
		r := &me.replica[g]
		// A replica is listed after the sync that follows its catching up. The model does not know when it caught
		// up, so it lists every replica but that of an old disk, where the entries that it lacked may be the unsynced ones.
		listed := r.caughtUp() && (!me.old || !me.unsynced || m.recordUnsynced) || m.recordUnsound
		if !r.exists || !listed || m.noRunRecords {
			continue
		}
		known := m.members(g, [2]stored{me.durable(), r.stored}[g].applied)
		if vouchers[g], again[g] = known.voters()&^bit(n), known.again; m.recordAnyVoter {
			vouchers[g], again[g] = (bit(m.nodes)-1)&^bit(n), m.chain[len(m.chain)-1].again
		}
	}
	if m.split && !m.hasSplit(me) {
		vouchers[child] = vouchers[parent]
	}
	me.synced.holder, me.synced.killed = 0, false
	m.endRecordedIncarnation(s, n, vouchers[parent]|vouchers[child])
	for g := range m.groups() {
		r := &me.replica[g]
		r.holder, r.holderAgain, r.killed = vouchers[g], again[g], true
	}
}

// killInStop ends an incarnation that has written its stop record, and still has its run record. The node then starts
// from a copy on another machine, by the stop record, and the original stays beside the run record.
func (m *model) killInStop(s *cluster, n, holder uint8) {
	m.stop(s, n, holder)
	m.copyDisk(s, n)
	s.copy.atHome = true
	for g := range m.groups() {
		s.copy.replica[g].killed = true
	}
	if r := &s.copy.replica[parent]; m.recordStaysWide && r.holder != 0 {
		r.holder = m.members(parent, r.applied).voters() &^ bit(n)
		for w := range m.nodes {
			if r.holder&bit(w) != 0 {
				s.node[w].previous[n] |= onCopy
			}
		}
	}
}

// loseRunRecord is the end of an incarnation that has used one, or a start on another machine.
func (m *model) loseRunRecord(s *cluster, n uint8) {
	for g := range m.groups() {
		if r := &s.node[n].replica[g]; r.killed {
			r.holder, r.killed = 0, false
		}
	}
}
