package drafts

import (
	"fmt"
	"strings"
)

type action uint8

const (
	begin action = iota
	follow
	fence
	decide
	commit
	again
	collect
	otherPut
	otherAdd
	spanDelete
	takeBack
	plainRewind
	undo
)

// Step is one transition.
type Step struct {
	action    action
	key, time uint8
	script    [maxTxns][maxKeys]op
}

// stepper offers a step if it is possible, with the change that it makes.
type stepper func(step Step, possible bool, change func(s *State))

// Next visits every successor of a state.
func (m Model) Next(from *State, visit func(Step, *State)) {
	var s State
	offer := func(step Step, possible bool, change func(s *State)) {
		if possible {
			s = *from
			change(&s)
			visit(step, &s)
		}
	}
	if from.phase == idle {
		m.scripts(Step{action: begin}, 0, offer)
	}
	m.coordinate(from, offer)
	if from.events < m.Events {
		m.disturb(from, offer)
	}
}

// scripts offers each way to go on with a script from a transaction. One names at most two keys, and writes some.
func (m Model) scripts(step Step, txn uint8, offer stepper) {
	if txn == m.Txns || m.Restore {
		offer(step, true, func(s *State) {
			s.phase, s.began, s.followed = following, s.now, s.now
			for i := range m.Txns {
				s.drafts[i].ops = step.script[i]
				m.draft(s, i)
			}
		})
		return
	}
	for code := range 1 << (2 * m.Keys) {
		ops := [maxKeys]op{op(code & 3), op(code >> 2 & 3), op(code >> 4)}
		if step.script[txn] = ops; min(ops[0], ops[1], ops[2]) == 0 && max(ops[0], ops[1], ops[2]) >= puts {
			m.scripts(step, txn+1, offer)
		}
	}
}

func (m Model) coordinate(from *State, offer stepper) {
	offer(Step{action: follow}, from.phase == following && from.fenced == 0, func(s *State) {
		if m.Mistake == SinceFirstRound && s.followed == s.began {
			s.followed = s.now
		}
		m.follow(s)
	})
	unfenced := m.toFence(from) &^ from.fenced
	for key := range m.Keys {
		offer(Step{action: fence, key: key}, from.phase == following && unfenced>>key&1 != 0, func(s *State) { s.fenced |= 1 << key })
	}
	offer(Step{action: decide}, from.phase == following && unfenced == 0, func(s *State) {
		if s.phase = decided; m.Mistake != NoLastRound {
			m.follow(s)
		}
	})
	offer(Step{action: commit}, from.phase == decided, m.commit)
	offer(Step{action: again}, from.phase == committed && from.events < m.Events && m.Mistake == NoRecord, func(s *State) {
		s.phase, s.events = following, s.events+1
	})
}

// disturb offers what others may do, before the fix and after it.
func (m Model) disturb(from *State, offer stepper) {
	event := func(step Step, possible bool, change func(s *State)) {
		offer(step, possible, func(s *State) {
			s.events++
			change(s)
		})
	}
	rewind := func(step Step, on links) {
		switched := on ^ from.on[from.now]
		possible := switched != 0 && step.time > from.threshold
		for key := range m.Keys {
			possible = possible && (from.fenced>>key&1 == 0 || switched&from.ofKey(key) == 0)
		}
		event(step, possible, func(s *State) {
			s.switchTo(on)
			if s.lastRewind = s.now; step.action == takeBack { // a plain rewind may cut, and so may its undo
				s.judgeWhole()
			}
		})
	}
	for key := range m.Keys {
		write := func(a action, k kind, number uint8) {
			event(Step{action: a, key: key}, from.fenced>>key&1 == 0, func(s *State) {
				s.tick()
				s.write(key, k, number, s.now)
			})
		}
		write(otherPut, put, 2) // which the first key already holds
		write(otherAdd, added, 1)
		if from.value(key, from.now) == 0 {
			write(spanDelete, passed, 0)
		} else {
			write(spanDelete, deleted, 0)
		}
		for to := uint8(1); to < from.now; to++ {
			rewind(Step{action: plainRewind, key: key, time: to}, from.plain(key, to))
		}
	}
	for at := uint8(1); at <= from.now; at++ {
		rewind(Step{action: takeBack, time: at}, from.without(from.where(func(w link) bool { return w.at == at })))
	}
	if from.lastRewind != 0 {
		rewind(Step{action: undo, time: from.lastRewind}, from.undone(from.lastRewind))
	}
	event(Step{action: undo, time: from.fixedAt}, from.phase == committed && from.fixedAt > from.threshold, func(s *State) {
		s.switchTo(s.undone(s.fixedAt))
		s.lastRewind = s.now
		s.judgeWhole()
		s.judgeUndo(m)
	})
	pinned := from.phase != idle && m.Mistake != NoPin
	event(Step{action: collect}, !pinned && from.phase != committed, func(s *State) { s.threshold = s.now })
}

// Describe tells a step in words.
func (m Model) Describe(step Step) string {
	key := string(rune('a' + step.key))
	return [...]string{
		begin:       "the fix is drafted: " + m.describeScript(step),
		follow:      "the coordinator reads what has changed",
		fence:       "the range of " + key + " is fenced",
		decide:      "the last round ends",
		commit:      "the fix commits",
		again:       "the same plan is applied again",
		collect:     "deletions are collected",
		otherPut:    "somebody puts " + key,
		otherAdd:    "somebody adds to " + key,
		spanDelete:  "somebody deletes the span of " + key,
		takeBack:    fmt.Sprintf("a repair takes back what was written at %d", step.time),
		plainRewind: fmt.Sprintf("%s is rewound to %d", key, step.time),
		undo:        fmt.Sprintf("what committed at %d is undone", step.time),
	}[step.action]
}

func (m Model) describeScript(step Step) string {
	if m.Restore {
		return "a restore"
	}
	var txns []string
	for _, ops := range step.script[:m.Txns] {
		var words []string
		for key, o := range ops {
			if o != 0 {
				words = append(words, [...]string{reads: "read ", puts: "put ", adds: "add "}[o]+string(rune('a'+key)))
			}
		}
		txns = append(txns, strings.Join(words, ", "))
	}
	return strings.Join(txns, "; ")
}
