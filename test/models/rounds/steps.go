package rounds

import "fmt"

type action uint8

const (
	writes action = iota
	takesOver
	losesHold
	timesOut
	resolves
	beginsRound
	reads
	failsToRead
	stages
	stagesUnanswered
	failsToStage
	endsRound
	beginsFence
	asks
	endsSweep
	solves
	commits
	givesUp
	withdraws
)

// Step is one of Model.
type Step struct {
	action action
	who, r int
	event  event
}

// Describe puts a step in words.
func (Model) Describe(st Step) string {
	who, where := fmt.Sprintf("coordinator %d ", st.who), fmt.Sprintf("range %d", st.r)
	keys := []string{"", "A", "B", "A and B", "C", "A and C", "B and C", "every key"}[st.event.keys]
	return [...]string{
		writes:           []string{"a good put of ", "a bad put of ", "an erasure of "}[st.event.kind] + keys,
		takesOver:        "coordinator 1 takes over",
		losesHold:        where + " loses its hold",
		timesOut:         where + " finds its fence overdue",
		resolves:         where + " learns the outcome",
		beginsRound:      who + "begins a round",
		reads:            who + "reads " + where,
		failsToRead:      who + "fails to read " + where,
		stages:           who + "stages in " + where,
		stagesUnanswered: who + "stages in " + where + ", and gets no answer",
		failsToStage:     who + "fails to stage in " + where,
		endsRound:        who + "solves, and ends the round",
		beginsFence:      who + "begins to fence",
		asks:             who + "asks " + where + " to fence, hold or confirm",
		endsSweep:        who + "ends the sweep",
		solves:           who + "solves inside the fence",
		commits:          who + "tries to commit",
		givesUp:          who + "runs out of time, and lifts the fences",
		withdraws:        who + "withdraws the attempt",
	}[st.action]
}

// move is a state that a step is changing.
type move struct {
	*Model
	State
}

// mover offers the steps from one state.
type mover struct {
	from  *State
	next  move
	visit func(Step, *State)
}

func (v *mover) step(st Step, possible bool, change func(*move)) {
	if possible {
		v.next.State = *v.from
		change(&v.next)
		v.visit(st, &v.next.State)
	}
}

func (v *mover) fault(st Step, possible bool, change func(*move)) {
	v.step(st, possible && v.from.faults < v.next.Faults, func(n *move) {
		n.faults++
		change(n)
	})
}

// Next offers every step. A coordinator that has been taken over goes on until the record refuses it.
func (m Model) Next(s *State, visit func(Step, *State)) {
	v := &mover{from: s, next: move{Model: &m}, visit: visit}
	open := !s.record.committed
	for _, e := range traffic {
		v.step(Step{action: writes, event: e}, open && int(s.now) < len(m.Damage)+int(m.Events) && s.admits(e), func(n *move) { n.add(e) })
	}
	v.fault(Step{action: takesOver}, open && s.record.owner == 0, func(n *move) {
		n.record.owner, n.record.attempt = 1, n.record.attempt+1
		n.coordinators[1] = coordinator{phase: between, attempt: n.record.attempt}
	})
	for r, sh := range s.shards {
		v.fault(Step{action: losesHold, r: r}, open && sh.hold != 0, func(n *move) { n.shards[r].hold = 0 })
		v.fault(Step{action: timesOut, r: r}, open && sh.fence == s.record.attempt, func(n *move) {
			if m.Mistake != LiftsAlone {
				n.record.attempt++
			}
			n.lift(r, sh.fence)
		})
		attempt := max(sh.fence, sh.hold)
		v.step(Step{action: resolves, r: r}, attempt != 0 && (attempt < s.record.attempt || !open), func(n *move) {
			if sh.fence == n.record.attempt {
				n.shards[r].marked = true
			} else {
				n.lift(r, attempt)
			}
		})
	}
	for who := range s.coordinators {
		v.coordinate(who)
	}
}

func (s *State) admits(e event) bool {
	for r, sh := range s.shards {
		if e.meets(r) && (sh.fence != 0 || sh.hold != 0) {
			return false
		}
	}
	return true
}

// coordinate offers one coordinator's steps. Its readings go on beside its staging and its sweeps.
func (v *mover) coordinate(who int) {
	c := &v.from.coordinators[who]
	for r := range ranges {
		unread, unsent, sh := c.unread>>r&1 != 0, c.unsent[r] != piece{}, &v.from.shards[r]
		v.step(Step{action: reads, who: who, r: r}, unread, func(n *move) { n.read(who, r) })
		v.fault(Step{action: failsToRead, who: who, r: r}, unread, func(n *move) { n.failRead(who, r) })
		v.step(Step{action: stages, who: who, r: r}, unsent, func(n *move) {
			n.logPiece(who, r)
			n.coordinators[who].unsent[r] = piece{}
		})
		v.fault(Step{action: stagesUnanswered, who: who, r: r}, unsent, func(n *move) {
			n.logPiece(who, r)
			n.failStage(who, r)
		})
		v.fault(Step{action: failsToStage, who: who, r: r}, unsent, func(n *move) { n.failStage(who, r) })
		free := (sh.fence == 0 || sh.fence == c.attempt) && (sh.hold == 0 || sh.hold == c.attempt)
		v.step(Step{action: asks, who: who, r: r}, c.unasked>>r&1 != 0 && free, func(n *move) { n.ask(who, r) })
	}
	quiet := c.unread == 0 && c.unsent == [ranges]piece{}
	sweeping := c.phase == holding || c.phase == confirming
	v.step(Step{action: beginsRound, who: who}, c.phase == between, func(n *move) { n.beginRound(who) })
	v.step(Step{action: endsRound, who: who}, c.phase == catchingUp && quiet, func(n *move) { n.endRound(who) })
	v.step(Step{action: beginsFence, who: who}, c.phase == between && c.caughtUp, func(n *move) { n.beginFence(who) })
	v.step(Step{action: endsSweep, who: who}, sweeping && c.unasked == 0, func(n *move) { n.endSweep(who) })
	v.step(Step{action: solves, who: who}, c.phase == lastReading && quiet, func(n *move) { n.solveLast(who) })
	v.step(Step{action: commits, who: who}, c.phase == lastStaging && quiet, func(n *move) { n.commit(who) })
	v.fault(Step{action: givesUp, who: who}, c.phase >= holding && c.phase < givingUp, func(n *move) { n.giveUp(who) })
	v.step(Step{action: withdraws, who: who}, c.phase == givingUp && quiet, func(n *move) { n.withdraw(who) })
}
