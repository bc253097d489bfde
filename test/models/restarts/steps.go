package restarts

import (
	"bytes"

	"github.com/ebbkv/ebb/test/models/search"
)

// emitter hands out a scratch copy of a state, and passes it on once a step has changed it.
type emitter struct {
	m       *model
	from    *cluster
	scratch cluster
	visit   func(step, *cluster)
}

func (e *emitter) begin() *cluster { e.scratch = *e.from; return &e.scratch }
func (e *emitter) end(st step) {
	if bytes.Equal(search.Memory(&e.scratch), search.Memory(e.from)) {
		return
	}
	e.m.forget(&e.scratch)
	e.visit(st, &e.scratch)
}

// forget clears what can no longer matter, so that equivalent states are equal.
func (m *model) forget(s *cluster) {
	var copyHolders set
	for n := range m.nodes {
		me, holders := &s.node[n], set(0)
		settled := me.replica[parent].admitted && (!m.split || me.replica[child].admitted)
		for w := range m.nodes {
			peer := &s.node[w]
			if peer.previous[n] == 0 {
				continue
			}
			if peer.met&bit(n) != 0 {
				if peer.previous[n] &^= onCopy; settled || peer.previous[n] == 0 {
					peer.previous[n], peer.met = 0, peer.met&^bit(n)
				}
			}
			if peer.previous[n]&onDisk != 0 {
				holders |= bit(w)
			}
			if peer.previous[n]&onCopy != 0 {
				copyHolders |= bit(w)
			}
		}
		me.synced.holder &= holders
		me.synced.killed = me.synced.killed && me.synced.holder != 0
		if holders == 0 {
			me.namedStopped &^= onDisk
		}
		if s.copy.of != bit(n) {
			me.namedStopped &^= onCopy
		}
		for g := range m.groups() {
			r := &me.replica[g]
			if !m.recordAlone {
				r.holder &= holders
			}
			r.holderAgain, r.killed = r.holderAgain&r.holder, r.killed && r.holder != 0
			if !m.tokenPlainRaft && (r.barred || !r.admitted) {
				r.vote = 0
			}
			if r.highest <= r.term {
				r.highest = 0
			}
			if r.floor <= r.log.position() {
				r.floor = 0
			}
			if r.caughtUp() {
				me.said = [3]answer{}
			}
			for f := range m.nodes {
				if r.match[f] <= r.commit {
					r.match[f] = 0
				}
				if f < 3 && (r.acks[f].index <= r.commit || !me.unsynced) {
					r.acks[f] = ack{}
				}
			}
		}
	}
	for w := range m.nodes {
		for n := range m.nodes {
			if s.node[w].previous[n] == 0 {
				s.node[w].met &^= bit(n)
			}
		}
	}
	if copyHolders == 0 && !m.recordAlone {
		s.copy = diskCopy{}
	}
}

// Next visits every step that is possible.
func (m *model) Next(s *cluster, visit func(step, *cluster)) {
	e := &emitter{m: m, from: s, visit: visit}
	if m.script != nil {
		m.scriptSteps(s, e)
	}
	if m.clones {
		m.cloneSteps(s, e)
	}
	if q := s.delayed; q.kind != 0 && !s.node[q.to].down {
		t := e.begin()
		t.delayed = request{}
		m.deliver(t, q)
		e.end(step{kind: doDeliver})
	}
	for n := range m.nodes {
		me := &s.node[n]
		if me.down {
			continue
		}
		if m.script == nil {
			m.faultSteps(s, n, e)
		}
		if me.unsynced {
			m.sync(e.begin(), n)
			e.end(step{kind: doSync, a: n})
		}
		if !me.replica[parent].exists {
			m.add(e.begin(), n)
			e.end(step{kind: doAdd, a: n})
		}
		if m.hasSplit(me) && !me.replica[child].exists {
			m.createBySnapshot(e.begin(), n)
			e.end(step{kind: doCreate, a: n})
		}
		for g := range m.groups() {
			r := &me.replica[g]
			if r.exists {
				m.raftSteps(s, g, n, e)
			}
			for w := range m.nodes {
				if w == n || !m.asks(r, w) {
					continue
				}
				if !s.node[w].down {
					m.answer(e.begin(), g, n, w)
					e.end(step{kind: doAnswer, group: g, a: n, b: w})
				}
				if m.excuseAddress && r.heard != 0 || m.excuseLost && s.node[w].down {
					t := e.begin()
					t.node[n].replica[g].heard |= bit(w)
					m.decide(t, g, n)
					e.end(step{kind: doExcuse, group: g, a: n, b: w})
				}
			}
		}
	}
}

// Wrong says which property a state breaks.
func (m *model) Wrong(s *cluster) string {
	if why := m.unsafeState(s); why != "" || m.script == nil {
		return why
	}
	return m.stalled(s)
}
