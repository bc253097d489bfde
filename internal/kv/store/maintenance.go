package store

import (
	"time"

	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/replica"
)

const (
	// restPerWork keeps settling and collection to about a fifth of one core.
	restPerWork = 4
	// Storing, flushing and compacting what settling writes costs several times as much again, and one
	// marker costs a reader little. So on a node that is short of CPU, settling rests for longer, and
	// all but stops until compaction has caught up with the damage.
	busyRestPerWork   = 24
	behindRestPerWork = 120
	// longestRest keeps a step that was held up from delaying the next for long.
	longestRest = 250 * time.Millisecond
	// longChain is the number of markers at which reads slow enough to settle without resting.
	longChain = 4
	// longBacklog is how long the queue may go without emptying before collection stops resting too.
	// Settling holds collection up, so it gives up its longer rests after longSettling, and all after as long again.
	longBacklog  = time.Minute
	longSettling = 5 * time.Minute
)

// maintainer is the queue of replicas with markers to settle or history to collect.
type maintainer struct {
	queue worklist
	// urgent has those of them with a long chain, which would otherwise refuse rewinds until all ahead were done.
	urgent  worklist
	work    sched.Signal
	standby standby
}

// maintain works through the queue in small steps, and rests between them so that traffic does not notice.
func (s *Store) maintain() {
	for s.maintainer.work.Wait(s.ctx, sched.Forever) {
		began := s.rt.Mono()
		var step maintenanceAction
		var owed time.Duration
		next := func() {
			if s.snapshots.ingesting > 0 {
				step.pause = tickEvery
				return
			}
			if step.step != nil {
				step.step.End()
			}
			step = s.nextStep(s.now() - began)
		}
		for s.onLoop(next) == nil && step != (maintenanceAction{}) {
			if step.pause > 0 {
				sched.Sleep(s.ctx, s.rt, step.pause)
				continue
			}
			start := s.rt.Mono()
			if err := step.step.Run(s.sizes.maintenanceBudget); err != nil {
				s.fail(err)
				return
			}
			owed += time.Duration(step.restPerWork) * (s.rt.Mono() - start)
			if s.cfg.Simulated {
				owed = tickEvery // work takes no simulated time, and faults must be able to land in it
			}
			if owed >= time.Millisecond {
				sched.Sleep(s.ctx, s.rt, min(owed, longestRest))
				owed = 0
			}
		}
	}
}

// maintenanceAction is a step and how to rest after it, or else a pause. It is zero if the queue is empty.
type maintenanceAction struct {
	step        *replica.MaintenanceStep
	restPerWork int
	pause       time.Duration
}

// nextStep takes a step of the first replica in the queue. Staying with one until it is done keeps its blocks in
// the cache and frees its reads from markers soonest. A long chain ignores a standby: the rewind may be waiting for it.
func (s *Store) nextStep(backlog time.Duration) (step maintenanceAction) {
	s.env.Settling = max(s.env.Settling, s.roomToSettle()) // setRoom lowers it
	r := s.maintainer.urgent.first(hasLongChain)
	if r == nil {
		if r = s.maintainer.queue.first((*replica.Replica).NeedsMaintenance); r == nil {
			return maintenanceAction{}
		}
		if pause := s.maintainer.standby.left(s.now()); pause > 0 {
			return maintenanceAction{pause: pause}
		}
		busy := s.batching.interval > 0 && s.traffic.serving
		step.restPerWork = restFor(r.Markers() > 0, busy, s.engine.Behind(), backlog)
	}
	var err error
	if step.step, err = r.BeginMaintenance(); err != nil {
		s.fail(err)
		return maintenanceAction{}
	}
	return step
}

// restFor returns the rest for each unit of work, once the queue has gone so long without emptying.
func restFor(settling, busy, behind bool, backlog time.Duration) int {
	switch {
	case backlog >= 2*longSettling || backlog >= longBacklog && !settling:
		return 0
	case backlog >= longSettling || !settling || !busy:
		return restPerWork
	case behind:
		return behindRestPerWork
	}
	return busyRestPerWork
}

func hasLongChain(r *replica.Replica) bool { return r.NeedsMaintenance() && r.Markers() >= longChain }
