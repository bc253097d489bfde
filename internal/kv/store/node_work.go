package store

import (
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/replica"
	"github.com/ebbkv/ebb/internal/replication/lease"
)

// This file has the whole node's work that is done on the loop: before it serves, in each turn, and after it has stopped.

func (s *Store) run() {
	s.passClockBound()
	s.loop.serve()
	s.disk.durableClockBound.Store(0)
	s.loop.stop()
}

// passClockBound starts the clock above every bound that an earlier incarnation promised. After a quick
// restart that is still in the future, and jumping there would drag the whole cluster's time along.
// So the node waits until cluster time has passed it or, if it cannot learn the time, must have.
// Meanwhile it applies what its log knows to be committed, which after a crash takes about as long.
func (s *Store) passClockBound() {
	clock, clockBound := s.cfg.Clock, s.log.ClockBound()
	for began := s.rt.Mono(); clock.Read() < clockBound && s.rt.Mono()-began < clockBoundLead; {
		s.loop.runStripes((*stripe).advance)
		s.loop.commit()
		more := slices.ContainsFunc(s.loop.stripes, func(st *stripe) bool { return len(st.ready.replicas) > 0 })
		if s.ctx.Err() != nil || !more && !sched.Sleep(s.ctx, s.rt, tickEvery) {
			break
		}
	}
	clock.Lift(clockBound)
	s.disk.clockBound = clockBound
	s.clockBoundIsDurable(clockBound)
}

// Wake asks for a turn. It never blocks.
func (s *Store) Wake() { s.loop.runner.Wake() }

// beginTurn takes the turn's number and reads the clock once. The loop has taken its mail by then, so the turn's
// packets leave after every request in that mail was sent, however long the turn takes. Reads rely on that: see package lease.
func (s *Store) beginTurn(packets []arrival) {
	s.leases.Advance(s.cfg.Clock.Tick())
	s.noticeRevert(packets...)
	s.receiveAll(packets)
}

func (s *Store) everySecond() {
	s.checkHealth()
	s.checkLog()
	s.saveRunRecord()
	s.receiver.expireSnapshots()
	s.forgetStrays()
}

func (s *Store) checkReplica(r *replica.Replica) {
	s.offerSmaller(r)
	s.listInRunRecord(r)
	r.WatchLocks()
}

func (s *Store) renewLeases() {
	if s.now() >= s.neighbours.nextHeartbeat {
		// Neighbours beat at the same moments of cluster time, so an idle node wakes once for them all.
		past := time.Duration(s.cfg.Clock.Physical()) * time.Microsecond % lease.Interval
		s.neighbours.nextHeartbeat = s.now() + (lease.Interval*3/2-past)%lease.Interval + lease.Interval/2
		s.heartbeat()
		s.neighbours.listSilent(s.leases, s.cfg.Node)
		s.loop.runner.Align(time.Duration(s.cfg.Clock.Read()) * time.Microsecond)
		s.neighbours.nextGreeting = s.now() + lease.Interval/4
	} else if s.now() >= s.neighbours.nextGreeting {
		// A renewal waits for a heartbeat and about two turns at either end. When the turns are long, there is no time for the former.
		s.neighbours.nextGreeting = s.now() + lease.Interval/4
		for _, p := range s.leases.Peers() {
			if max(s.state.Lag, p.Lag) > lease.Interval && !p.Silent(s.now()) {
				s.greet(s.neighbour(p.Node))
			}
		}
	}
	s.keepSuccession()
}

func (s *Store) nextDue() time.Duration { return s.leases.NextLapse(s.neighbours.nextHeartbeat) }
