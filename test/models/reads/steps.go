package reads

import "fmt"

type action uint8

const (
	tick action = iota
	send
	receive
	reply
	hear
	elect
	closeTime
	revert
	begin
	retry
	arrive
	apply
	confirm
)

// Step is one transition. call and try number those concerned, and detail depends on the action.
type Step struct {
	action            action
	call, try, detail uint8
}

// Which clocks miss a tick.
const (
	leaderPaused = 1 << iota
	followerPaused
)

// stepper offers a step if it is possible, with the change that it makes.
type stepper func(step Step, possible bool, change func(s *State))

// Next visits every successor of a state.
func (m Model) Next(from *State, visit func(Step, *State)) {
	offer := func(step Step, possible bool, change func(s *State)) {
		if possible {
			s := *from
			change(&s)
			visit(step, &s)
		}
	}
	m.passTime(from, offer)
	m.exchange(from, offer)
	for i := range m.Calls {
		m.serve(from, i, offer)
	}
}

func (m Model) passTime(from *State, offer stepper) {
	for paused := range uint8(4) {
		offer(Step{action: tick, detail: paused}, from.ticks < m.Ticks && (m.Pauses || paused == 0), func(s *State) {
			if s.ticks++; paused&leaderPaused == 0 {
				s.leader.clock++
			}
			if f := &s.follower; paused&followerPaused == 0 {
				if f.clock++; f.clock >= f.until {
					f.epoch = 0
				}
			}
		})
	}
	// A follower that has promised again supports nobody until it says so, and may vote meanwhile.
	f := &from.follower
	supporting := f.epoch != 0 && (f.epoch == 1 || f.epoch == from.back.support || f.epoch == from.leader.support)
	offer(Step{action: elect}, !supporting && from.written == 0, func(s *State) {
		if s.follower.voted, s.written = true, max(f.clock, f.bound)+1; m.NoBound {
			s.written = f.clock + 1
		}
	})
	offer(Step{action: closeTime}, from.leader.leased(), func(s *State) { s.leader.closed = s.leader.clock })
	offer(Step{action: revert}, m.Revert, func(s *State) { s.follower = firstFollower })
}

// exchange moves packets. One stays on its way until another replaces it, so it may arrive again and again.
func (m Model) exchange(from *State, offer stepper) {
	offer(Step{action: send}, true, func(s *State) { s.out = ask{1, s.leader.turn, s.leader.clock} })
	offer(Step{action: receive}, from.out.exists != 0, func(s *State) {
		f := &s.follower
		if f.epoch == 0 {
			f.epochs++
			f.epoch = f.epochs
		}
		f.heard, f.until, f.bound = s.out, f.clock+promiseTicks, max(f.bound, s.out.sent+promiseTicks)
	})
	offer(Step{action: reply}, from.follower.heard.exists != 0, func(s *State) {
		f := &s.follower
		if s.back = (answer{1, f.heard.turn, f.epoch, f.epoch, f.heard.sent}); f.voted {
			s.back.support = 0
		}
	})
	offer(Step{action: hear}, from.back.exists != 0, func(s *State) {
		l := &s.leader
		if l.heard, l.support = s.back, max(l.support, s.back.support); m.AnyEcho {
			l.heard.echo = l.turn
		}
	})
}

func (m Model) serve(from *State, i uint8, offer stepper) {
	c := &from.calls[i]
	for kind := Get; kind <= Conditional; kind++ {
		offer(Step{action: begin, call: i, detail: uint8(kind)}, c.kind == 0 && (i == 0 || kind == Get && from.calls[0].kind == Get), func(s *State) {
			s.calls[i] = call{kind: kind, after: s.written != 0, tries: [2]try{{stage: forwarded, late: s.written != 0}}}
		})
	}
	offer(Step{action: retry, call: i}, i == 0 && c.kind != 0 && !c.answered && c.tries[1].stage == 0, func(s *State) {
		s.calls[i].tries[1] = try{stage: forwarded, late: s.written != 0}
	})
	for n, t := range c.tries {
		step := func(a action) Step { return Step{action: a, call: i, try: uint8(n)} }
		offer(step(arrive), t.stage == forwarded && from.leader.leased(), func(s *State) {
			s.leader.turn++
			s.calls[i].tries[n] = try{stage: waiting, turn: s.leader.turn, time: s.leader.clock}
		})
		offer(step(apply), t.stage == forwarded && t.late && c.kind == Conditional, func(s *State) {
			s.calls[i].tries[n], s.calls[i].applied = try{stage: ended}, true
		})
		offer(step(confirm), t.stage == waiting && m.confirmed(&from.leader, c.kind, n, t), func(s *State) {
			s.calls[i].tries[n] = try{stage: ended}
			if n == 0 && c.tries[1].stage != 0 && !m.LateAnswers {
				return
			}
			for j := range s.calls {
				if other := &s.calls[j]; j == int(i) || m.SharedTries && other.kind == Get && c.kind == Get {
					other.answered, other.time = true, t.time
				}
			}
		})
	}
}

// Describe tells a step in words.
func (Model) Describe(step Step) string {
	which := fmt.Sprintf("try %d of call %d", step.try+1, step.call+1)
	return [...]string{
		tick:      "time passes" + [...]string{"", ", but not for the leader", ", but not for the follower", ", for neither"}[step.detail],
		send:      "the leader sends a packet",
		receive:   "the follower hears it, and promises",
		reply:     "the follower sends a packet",
		hear:      "the leader hears it",
		elect:     "a new leader acknowledges a write",
		closeTime: "the leader closes time",
		revert:    "the follower is reverted with its memory",
		begin:     fmt.Sprintf("call %d begins: %s", step.call+1, [...]string{"", Get: "a get", Now: "now", Conditional: "a conditional write"}[step.detail]),
		retry:     fmt.Sprintf("call %d is tried again", step.call+1),
		arrive:    which + " reaches the old leader",
		apply:     which + " applies at the new leader, whose answer is lost",
		confirm:   "the old leader answers " + which,
	}[step.action]
}
