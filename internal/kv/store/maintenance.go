package store

import (
	"cmp"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/budget"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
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
	workers   []*maintenanceWorker
	// starved says that the first worker has found every replica taken. Another then gives its own up, since it may pause for long.
	starved bool
}

// maintenanceWorker takes one step at a time. The first does any work, and alone has a deadline. The others help after a rewind,
// while the disk has room.
type maintenanceWorker struct {
	class budget.Class
	work  sched.Signal
	// span is that of the step under way, or nil. No other may touch its keys, even once their range has split.
	span *pb.Span
}

func newMaintainer(rt sched.Runtime, workers int) maintainer {
	m := maintainer{queue: worklist{mark: maintenanceMark}, urgent: worklist{mark: urgentMark}, unindexed: worklist{mark: unindexedMark}}
	for range workers {
		m.workers = append(m.workers, &maintenanceWorker{class: budget.Settling, work: rt.NewSignal()})
	}
	m.workers[0].class = budget.Maintenance
	return m
}

func (w *maintenanceWorker) takes(r *replica.Replica) bool {
	return w.class == budget.Maintenance || r.Markers() < replica.LongChain && (r.Markers() > 0 || r.Maintenance.LacksChangeIndex())
}

// next returns the replica for a worker, or nil. Staying with one until it is done keeps its blocks in the cache and frees its
// reads from markers soonest.
func (m *maintainer) next(w *maintenanceWorker) *replica.Replica {
	free := func(r *replica.Replica) bool {
		return w.takes(r) && !slices.ContainsFunc(m.workers, func(o *maintenanceWorker) bool { return o.span != nil && keys.Overlap(o.span, r.Range().Span) })
	}
	return cmp.Or(m.urgent.first(hasLongChain, free), m.unindexed.first(awaitsChangeIndex, free), m.queue.first(isDue, free))
}

func (l *loop) queueMaintenance(r *replica.Replica) {
	l.maintainer.queue.add(r)
	if hasLongChain(r) {
		l.maintainer.urgent.add(r)
	}
	if awaitsChangeIndex(r) {
		l.maintainer.unindexed.add(r)
	}
	for _, w := range l.maintainer.workers {
		if w.takes(r) {
			w.work.Notify()
		}
	}
}

// maintain works through the queue in small steps, as fast as the budget allows.
func (s *Store) maintain(w *maintenanceWorker) {
	for w.work.Wait(s.ctx, sched.Forever) {
		began, work := s.rt.Mono(), s.budget.Begin(w.class)
		var step *replica.MaintenanceStep
		var waiting bool
		next := func() {
			if waiting = s.loop.ingesting > 0; waiting {
				return
			}
			if step != nil {
				step.End()
			}
			if step, w.span, waiting = nil, nil, s.space.awaitsReclaiming() || s.loop.flooded() || s.engine.Congested(); !waiting {
				step, waiting = s.nextStep(w, s.now()-began)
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
		s.budget.SetDebt(w.class, 0)
	}
}

// nextStep returns a worker's, or nil. It then reports whether the worker must wait for another's to end.
func (s *Store) nextStep(w *maintenanceWorker, backlog time.Duration) (_ *replica.MaintenanceStep, wait bool) {
	s.shared.Settling = max(s.shared.Settling, s.space.roomToSettle()) // setRoom lowers it
	m, first := &s.loop.maintainer, w.class == budget.Maintenance
	if !first && (s.shared.Settling != replica.SettleAll || m.starved) {
		m.starved = false
		return nil, false
	}
	r := m.next(w)
	if first {
		m.starved = r == nil && len(m.queue.replicas) > 0
	}
	if r == nil {
		return nil, first && m.starved
	}
	debt := 1.0 // and no more: a backlog is as often the end of a pin as the result of writes, so slowing those would be no cure
	if r.Markers() < replica.LongChain && !s.space.room.short() {
		allowed := timeToMaintain(r.Markers() > 0, r.Maintenance.LacksChangeIndex(), s.loop.replicas.census.Bytes, s.shared.Window.CollectEvery())
		debt = min(float64(backlog)/float64(allowed), 1)
	}
	if w.span = cmp.Or(r.Range().Span, keys.All()); first {
		s.budget.SetDebt(w.class, debt)
	}
	step, err := r.Maintenance.Begin()
	if err != nil {
		s.fail(err)
		return nil, false
	}
	return step, false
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

func isDue(r *replica.Replica) bool { return r.Maintenance.Due() }

func awaitsChangeIndex(r *replica.Replica) bool {
	return r.Markers() == 0 && r.Maintenance.Due() && r.Maintenance.LacksChangeIndex()
}

func hasLongChain(r *replica.Replica) bool {
	return r.Maintenance.Due() && r.Markers() >= replica.LongChain
}
