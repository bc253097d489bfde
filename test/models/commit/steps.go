package commit

import "fmt"

// Step is one transition, and the number of the attempt, range or time that its words name, if any.
type Step struct {
	words  string
	number int
}

// Describe tells a step in words.
func (Model) Describe(step Step) string {
	if step.number < 0 {
		return step.words
	}
	return fmt.Sprintf(step.words, step.number)
}

// stepper offers a step if it is possible, with the change that it makes.
type stepper func(words string, number int, possible bool, change func(s *State))

const unnumbered = -1

// Next visits every successor of a state.
func (m Model) Next(from *State, visit func(Step, *State)) {
	var s State
	offer := func(words string, number int, possible bool, change func(s *State)) {
		if possible {
			s = *from
			change(&s)
			visit(Step{words, number}, &s)
		}
	}
	for n := range from.attempts {
		m.prepare(from, n, offer)
		m.commit(from, n, offer)
		m.resolve(from, n, offer)
	}
	for place := range from.ranges {
		m.replicate(from, place, offer)
		m.read(from, place, offer)
		m.rewind(from, place, offer)
	}
	m.get(from, offer)
	m.retry(from, offer)
	m.withdraw(from, offer)
}

// unlocked reports whether a command may be logged now, behind the resolve that it brings along.
func (r *replica) unlocked() bool {
	return r.logged.fence == 0 && (r.logged.lock.attempt == 0 || r.notice.known)
}

func (m Model) prepare(from *State, n int, offer stepper) {
	a, p := &from.attempts[n], &from.ranges[payer]
	offer("attempt %d hears its round", n, a.stage != unsent && a.stage < committing && !a.heard, func(s *State) {
		s.attempts[n].heard, s.attempts[n].clock = true, max(a.clock, s.keepers)
	})
	takeLock := func(s *State) {
		r, own := &s.ranges[payer], &s.attempts[n]
		m.logResolve(s)
		r.clock = max(r.clock, a.clock)
		r.logged.lock = lock{uint8(n + 1), r.stamp(), r.logged.balance}
		own.stage, own.term = locking, r.term
	}
	mayLock := a.stage == preparing && p.unlocked() && !m.stale(from, payer, n)
	offer("attempt %d locks the payer, and reads it", n, mayLock, takeLock)
	offer("attempt %d locks the payer, and is judged there", n, mayLock && (!m.OldHome || m.Mistake == VerdictUngated), func(s *State) {
		takeLock(s)
		s.attempts[n].inPlace = true
	})
	l := p.durable.lock
	if m.Mistake == PreparedBeforeDurable {
		l = p.logged.lock
	}
	offer("attempt %d hears that it is prepared", n, a.stage == locking && int(l.attempt) == n+1 && p.term == a.term, func(s *State) {
		own := &s.attempts[n]
		if own.stage, own.found, own.term = prepared, l.balance, 0; m.Mistake != RoundsClockOnly {
			own.clock = max(own.clock, l.stamp)
		}
	})
}

func (m Model) commit(from *State, n int, offer stepper) {
	a, h := &from.attempts[n], &from.ranges[home]
	ordered := a.heard || m.Mistake == CommitBeforeRound || m.Mistake == HomeAwaitsRound
	undecided := !h.logged.decisions[n].known || m.Mistake == LateCommit
	offer("the home judges attempt %d", n, a.stage == prepared && ordered && undecided && h.unlocked() && !m.stale(from, home, n), func(s *State) {
		m.judge(s, n)
		s.attempts[n].stage, s.attempts[n].term = committing, h.term
	})
	offer("attempt %d hears its decision", n, a.stage == committing && h.settled() && h.term == a.term, func(s *State) {
		s.attempts[n] = attempt{stage: decided, outcome: h.durable.decisions[n]}
	})
	// A client takes no answer to a try that it has since repeated.
	awaited := a.stage >= decided && !a.answered && (n == 1 || from.attempts[1] == attempt{})
	offer("attempt %d answers its clients, after a round", n, awaited, func(s *State) {
		s.attempts[n].answered = true
		for i, at := range a.outcome.at {
			m.tell(s, i, at)
		}
	})
}

func (m Model) tell(s *State, member int, at uint8) {
	if m.Mistake != OneRoundOnly {
		s.keepers = max(s.keepers, at)
	}
	s.condemn(s.keepers < at, unacked)
	if s.told[member] = made; at == 0 {
		s.told[member] = refused
	}
}

func (m Model) resolve(from *State, n int, offer stepper) {
	a, p, h := &from.attempts[n], &from.ranges[payer], &from.ranges[home]
	awaits, decision := int(p.logged.lock.attempt) == n+1 && !p.notice.known, h.durable.decisions[n]
	notify := func(o outcome) func(*State) { return func(s *State) { s.ranges[payer].notice = o } }
	offer("attempt %d tells the payer's leader its outcome", n, awaits && a.stage >= decided, notify(a.outcome))
	offer("attempt %d gives up, as when its round is late", n, awaits && (a.stage == locking || a.stage == prepared), func(s *State) {
		s.attempts[n], s.ranges[payer].notice = attempt{stage: finished, answered: true}, outcome{known: true}
	})
	offer("the payer's leader asks about attempt %d, and the home logs that it is aborted", n, awaits && !h.logged.decisions[n].known, func(s *State) {
		s.ranges[home].logged.decisions[n] = outcome{known: true}
	})
	offer("the payer's leader learns the decision of attempt %d from the home", n, awaits && decision.known, notify(decision))
	resolved := int(p.durable.lock.attempt) != n+1 && int(p.logged.lock.attempt) != n+1 || p.notice.known && m.Mistake == NoticeAcknowledged
	offer("the home hears that attempt %d is resolved, and forgets it", n, resolved && decision.at != [2]uint8{} && h.settled(), func(s *State) {
		s.ranges[home].logged.decisions[n], s.attempts[n].stage = outcome{}, finished
		s.attempts[n].answered = a.answered || !a.outcome.known // if it has not heard by now, it never does
	})
}

func (m Model) replicate(from *State, place int, offer stepper) {
	r := &from.ranges[place]
	offer("the payer's leader logs the outcome", unnumbered, r.notice.known, m.logResolve)
	offer("range %d replicates", place, !r.settled(), func(s *State) { s.replicate(place) })
	offer("range %d fails over, and loses what was in flight", place, from.failovers < m.Failovers, func(s *State) {
		s.failovers++
		s.ranges[place] = replica{durable: r.durable, logged: r.durable, clock: r.clock, term: r.term + 1}
	})
}

// read is at a time that the range has closed, so it may as well be at a follower.
func (m Model) read(from *State, place int, offer stepper) {
	r := &from.ranges[place]
	for at := uint8(1); m.Read && at <= latestRead; at++ {
		locked := r.durable.lock.attempt != 0 && r.durable.lock.stamp <= at && (!r.notice.known || m.Mistake != ReaderPassesNotice)
		possible := !from.saw[place].known && (from.readAt == 0 || from.readAt == at) && r.settled() && !locked && r.durable.fence == 0
		offer([...]string{"the payer is read as of %d", "the home is read as of %d"}[place], int(at), possible, func(s *State) {
			s.readAt, s.saw[place], s.ranges[place].clock = at, outcome{true, r.durable.written}, max(r.clock, at)
		})
	}
}

// get has only the answer that passes a lock. Its first try may find none and still leave it waiting, as if another's had stood there.
func (m Model) get(from *State, offer stepper) {
	g, r := &from.get, &from.ranges[payer]
	offer("a get begins", unnumbered, m.Get && !g.begun, func(s *State) { s.get = get{begun: true, owed: s.committed} })
	tried, stamp := g.tried && g.metIn == r.term, r.durable.lock.stamp
	offer("the payer's leader first tries the get", unnumbered, g.begun && !tried && !g.saw.known, func(s *State) {
		s.get.tried, s.get.metIn, s.get.metAt = true, r.term, stamp
	})
	passes := stamp > g.metAt || stamp != 0 && m.Mistake == GetPassesAnyLock
	offer("the get passes the lock with the stamp %d", int(stamp), tried && passes, func(s *State) {
		if s.get = (get{begun: true, owed: g.owed, at: stamp, saw: outcome{true, r.durable.written}}); m.Mistake == GetNamesTheClock {
			s.get.at = r.clock
		}
	})
}

func (m Model) rewind(from *State, place int, offer stepper) {
	r := &from.ranges[place]
	offer("a rewind fences range %d", place, m.Rewind && from.rewoundAt == 0 && r.unlocked(), func(s *State) {
		if place == payer && m.Mistake != FencePassesNotice {
			m.logResolve(s)
		}
		s.ranges[place].logged.fence = s.ranges[place].stamp()
	})
	fences := [2]uint8{from.ranges[payer].durable.fence, from.ranges[home].durable.fence}
	offer("the rewind commits", unnumbered, place == home && from.rewoundAt == 0 && min(fences[0], fences[1]) != 0, func(s *State) {
		s.rewoundAt = max(fences[0], fences[1], s.keepers) + 1
	})
	offer("range %d turns its fence into a marker", place, from.rewoundAt != 0 && r.logged.fence != 0, func(s *State) {
		own := &s.ranges[place]
		own.logged.fence, own.clock = 0, max(r.clock, s.rewoundAt)
		s.version(&own.logged, s.rewoundAt)
	})
}

// retry reaches the anchor, which waits for the first try's lock, and looks for its receipt.
func (m Model) retry(from *State, offer stepper) {
	r := &from.ranges[m.anchor()]
	locked := r.logged.lock.attempt != 0 && (!r.notice.known || m.Mistake != RetryPassesNotice)
	offer("the client sends the transfer again", unnumbered, m.Retry && from.told[0] == 0 && from.attempts[1] == attempt{} && r.settled() && !locked, func(s *State) {
		if at := r.durable.written[0]; at != 0 {
			m.tell(s, 0, at)
			return
		}
		s.ranges[m.anchor()].retried, s.attempts[1] = true, attempt{stage: preparing, anchorTerm: r.term}
	})
}

func (m Model) withdraw(from *State, offer stepper) {
	offer("somebody withdraws what the payer has", unnumbered, m.Withdrawal && !from.withdrawn && from.ranges[payer].unlocked(), func(s *State) {
		r := &s.ranges[payer]
		if s.withdrawn = true; m.Mistake != WriterPassesNotice {
			m.logResolve(s)
		}
		r.clock, r.logged.balance = max(r.clock, s.keepers), 0
		s.version(&r.logged, r.stamp())
	})
}
