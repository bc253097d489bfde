package store

import (
	"time"

	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/replica"
	"github.com/ebbkv/ebb/internal/replication/lease"
)

const (
	// tickEvery is the pace of the replicas that are awake.
	tickEvery = 20 * time.Millisecond
	// upkeepEvery is the pace of looking over all replicas for splits, garbage and the like.
	upkeepEvery = time.Second
	// maxRounds bounds the Raft work of one turn. A replica with more left gets the next at once.
	maxRounds = 4
	// ceilingLead is the furthest that the ceiling is ahead of physical time.
	ceilingLead = lease.Longest + ceilingSlack*3/2
)

// timers holds when each periodic job is next due.
type timers struct {
	tick, heartbeat, upkeep, rounds time.Duration
	// unticked counts the replicas that the present round of ticks has yet to reach.
	unticked int
}

func (s *Store) run() {
	var m mail
	s.passCeiling()
	s.inbox.setState(true, false)
	s.loop.Run(s.ctx, func(late time.Duration) time.Duration {
		if s.ctx.Err() != nil {
			return sched.Forever
		}
		s.inbox.swap(&m)
		s.noteBacklog(&m)
		s.turn(&m)
		took := s.rt.Mono() - s.now()
		s.noteDelay(late + took)
		s.env.Lag = s.lag.endTurn(s.now(), took)
		return s.untilDue()
	})

	s.disk.durableCeiling.Store(0)
	s.inbox.setState(false, true)
	s.inbox.swap(&m)
	for _, q := range m.requests {
		q.Done(s.notServing())
	}
	s.admission.release(sched.Forever-1, func(q *replica.Request) { q.Done(s.notServing()) })
	s.env.RefuseUnordered(s.notServing)
	for _, call := range m.calls {
		call()
	}
	if !s.failed.Load() && !s.diskFull() {
		s.sealIndexes() // so that the next life has no gaps
		s.commit()
	}
	for r := range s.replicas.all() {
		r.Stop()
	}
}

// passCeiling starts the clock above every bound that an earlier life promised. After a quick
// restart that is still in the future, and jumping there would drag the whole cluster's time along.
// So the node waits until cluster time has passed it or, if it cannot learn the time, must have.
// Meanwhile it applies what its log knows to be committed, which after a crash takes about as long.
func (s *Store) passCeiling() {
	clock, ceiling := s.cfg.Clock, s.log.Ceiling()
	for began := s.rt.Mono(); clock.Read() < ceiling && s.rt.Mono()-began < ceilingLead; {
		s.advance()
		s.commit()
		if s.ctx.Err() != nil || len(s.ready.replicas) == 0 && !sched.Sleep(s.ctx, s.rt, tickEvery) {
			break
		}
	}
	clock.Lift(ceiling)
	s.disk.ceiling = ceiling
	s.ceilingIsDurable(ceiling)
}

// Wake asks for a turn. It never blocks.
func (s *Store) Wake() { s.loop.Wake() }

func (s *Store) untilDue() time.Duration {
	if len(s.ready.replicas)+len(s.neighbours.untold.replicas)+s.timers.unticked+s.neighbours.unheard.messages > 0 {
		return 0
	}
	due := min(s.env.Leases.NextLapse(s.timers.heartbeat), s.timers.rounds, s.pingsDue(), s.batchingDue(), s.admission.due())
	if len(s.awake.replicas) > 0 || s.env.CandidatesWait() {
		due = min(due, s.timers.tick)
	}
	return max(0, due-s.now())
}

// turn takes its number and reads the clock once, after taking the mail. So its packets leave after
// every request in the mail was sent, however long the turn takes.
func (s *Store) turn(m *mail) {
	s.env.Leases.Advance(s.cfg.Clock.Tick())
	s.collectAnswers()
	s.noticeRevert(m.packets...)
	s.receiveAll(m.packets)
	for _, call := range m.calls {
		call()
	}
	s.tellReplicas()
	if len(m.packets) > 0 {
		s.sendConfirmed()
	}
	s.env.ServeOrdered()
	s.sendAnswers()
	s.collectAnswers()
	s.releaseSynced()
	for _, q := range m.requests {
		s.admit(q)
	}
	s.admission.release(s.now(), s.dispatch)
	s.runTimers()
	s.releaseProposals()
	s.advance()
	s.receiveStrays()
	s.sendPings()
	if s.now() >= s.timers.heartbeat {
		// Neighbours beat at the same moments of cluster time, so an idle node wakes once for them all.
		past := time.Duration(s.cfg.Clock.Physical()) * time.Microsecond % lease.Interval
		s.timers.heartbeat = s.now() + (lease.Interval*3/2-past)%lease.Interval + lease.Interval/2
		s.heartbeat()
		s.loop.Align(time.Duration(s.cfg.Clock.Read()) * time.Microsecond)
	}

	s.keepSuccession()
	s.sealUnlessEarly()
	s.flushPackets()
	s.timers.rounds = s.now() + min(s.env.FlushRounds(), upkeepEvery)
	s.gets.start()
	s.scans.start()
	s.plans.start()
	s.sendAnswers()
	s.commitSoon()
}

func (s *Store) runTimers() {
	now := s.now()
	if now >= s.timers.upkeep {
		s.timers.upkeep = now + upkeepEvery
		s.lookOver()
	} else if s.upkeep.position > 0 && now >= s.upkeep.nextSlice {
		s.lookAtSlice()
	}
	s.tick()
}

// tick starts a round of ticks if one is due, or goes on with the last.
func (s *Store) tick() {
	t := &s.timers
	if t.unticked == 0 && s.now() >= t.tick {
		s.env.CallCandidates()
		t.tick, t.unticked = s.now()+tickEvery, len(s.awake.replicas)
	}
	share := s.newRation(ticking)
	if t.unticked > 0 {
		// Work that has been left for a later turn may need ticks once it is done.
		s.awake.eachWhile(func() bool { return share.steps < t.unticked && share.take() }, func(r *replica.Replica) bool {
			s.replicas.touch(r)
			return r.Tick() || s.ready.has(r)
		})
	}
	t.unticked -= share.steps
	if meta := s.replicas.meta; t.unticked > 0 && s.awake.has(meta) {
		meta.Tick()
	}
	s.lag.ticks.note(share.steps, t.unticked)
}

// advance does the turn's Raft work. It leaves the rest for the next turn once its ration is spent or it has copied many bytes, or
// large entries in several ranges would together hold up the heartbeats, and all be in memory at once.
func (s *Store) advance() {
	copied := func() int64 { return s.log.Appended() + s.env.Batch.Written() }
	limit, share := copied()+s.sizes.turn, s.newRation(advancing)
	s.resumePostponed()
	for round := 0; round < maxRounds && len(s.ready.replicas) > 0; round++ {
		s.ready.eachWhile(func() bool { return copied() < limit && share.take() }, s.advanceOne)
	}
	if meta := s.replicas.meta; share.spent && s.ready.has(meta) {
		s.advanceOne(meta)
	}
	s.lag.ready.note(share.steps, len(s.ready.replicas))
	s.env.Stamped = 0
}
