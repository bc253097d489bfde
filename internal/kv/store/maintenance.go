package store

import (
	"cmp"
	"time"

	"github.com/ebbkv/ebb/internal/base/budget"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/replica"
)

const (
	// The debt of maintenance is 1 once the queue has gone longBacklog without emptying. One marker costs a reader little,
	// and settling it costs much, so that has longSettling.
	longBacklog  = time.Minute
	longSettling = 5 * time.Minute
	// Either may have to read all of a node's data, so a large node has the time that this takes at leisurelyRate, in bytes a second.
	leisurelyRate = 32 << 20
)

// maintainer is the queue of replicas with markers to settle or history to collect.
type maintainer struct {
	queue worklist
	// urgent has those of them with a long chain, which would otherwise refuse rewinds until all ahead were done.
	urgent worklist
	// unindexed has those that lack part of their index. Repairs would otherwise scan them for as long as the queue takes, which may be hours.
	unindexed worklist
	work      sched.Signal
}

// first returns the replica to work on, or nil.
func (m *maintainer) first() *replica.Replica {
	return cmp.Or(m.urgent.first(hasLongChain), m.unindexed.first(awaitsIndex), m.queue.first(func(r *replica.Replica) bool { return r.Maintenance.Due() }))
}

func (l *loop) queueMaintenance(r *replica.Replica) {
	l.maintainer.queue.add(r)
	if hasLongChain(r) {
		l.maintainer.urgent.add(r)
	}
	if awaitsIndex(r) {
		l.maintainer.unindexed.add(r)
	}
	l.maintainer.work.Notify()
}

// maintain works through the queue in small steps, as fast as the budget allows.
func (s *Store) maintain() {
	for s.loop.maintainer.work.Wait(s.ctx, sched.Forever) {
		began, work := s.rt.Mono(), s.budget.Begin(budget.Maintenance)
		var step *replica.MaintenanceStep
		var waiting bool
		next := func() {
			if waiting = s.loop.ingesting > 0; waiting {
				return
			}
			if step != nil {
				step.End()
			}
			if step, waiting = nil, s.space.awaitsReclaiming() || s.loop.flooded(); !waiting {
				step = s.nextStep(s.now() - began)
			}
		}
		for s.loop.onLoop(next) == nil && (step != nil || waiting) {
			if waiting {
				sched.Sleep(s.ctx, s.rt, tickEvery)
				work.Resume()
				continue
			}
			step.Pace(work)
			if err := step.Run(s.sizes.maintenanceBudget); err != nil {
				s.fail(err)
				return
			}
			work.Step()
		}
		s.budget.SetDebt(budget.Maintenance, 0)
	}
}

// nextStep takes a step of the first replica in the queue, or returns nil. Staying with one until it is done keeps
// its blocks in the cache and frees its reads from markers soonest.
func (s *Store) nextStep(backlog time.Duration) *replica.MaintenanceStep {
	s.shared.Settling = max(s.shared.Settling, s.space.roomToSettle()) // setRoom lowers it
	r := s.loop.maintainer.first()
	if r == nil {
		return nil
	}
	debt := 1.0 // and no more: a backlog is as often the end of a pin as the result of writes, so slowing those would be no cure
	if r.Markers() < replica.LongChain && !s.space.room.short() {
		allowed := timeToMaintain(r.Markers() > 0, r.Maintenance.LacksIndex(), s.loop.replicas.census.Bytes, s.shared.Window.CollectEvery())
		debt = min(float64(backlog)/float64(allowed), 1)
	}
	s.budget.SetDebt(budget.Maintenance, debt)
	step, err := r.Maintenance.Begin()
	if err != nil {
		s.fail(err)
		return nil
	}
	return step
}

// timeToMaintain returns how long the queue may go without emptying before its work stops giving way to requests.
// It should be empty well before the next round of collection.
func timeToMaintain(settling, lacksIndex bool, nodeBytes uint64, collectEvery time.Duration) time.Duration {
	halfRound, reading := collectEvery/2+time.Second, time.Duration(nodeBytes/leisurelyRate)*time.Second
	switch {
	case settling:
		return max(longSettling, min(reading, halfRound))
	case lacksIndex:
		return min(longBacklog, halfRound)
	}
	return min(max(longBacklog, reading), halfRound)
}

func awaitsIndex(r *replica.Replica) bool {
	return r.Markers() == 0 && r.Maintenance.Due() && r.Maintenance.LacksIndex()
}

func hasLongChain(r *replica.Replica) bool {
	return r.Maintenance.Due() && r.Markers() >= replica.LongChain
}
