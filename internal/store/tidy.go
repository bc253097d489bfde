package store

import (
	"time"

	"github.com/ebbkv/ebb/internal/replica"
	"github.com/ebbkv/ebb/internal/sched"
)

const (
	// restPerWork keeps settling and collection to about a fifth of one core.
	restPerWork = 4
	// longChain is the number of markers at which reads slow enough to settle without resting.
	longChain = 4
	// longBacklog is how long the queue may go without emptying before resting stops too.
	longBacklog = time.Minute
)

// tidier is the queue of replicas with markers to settle or history to collect.
type tidier struct {
	untidy worklist
	// urgent has those of them with a long chain, which would otherwise refuse rewinds until all ahead were done.
	urgent worklist
	work   sched.Signal
}

// tidy works through the queue in small steps, and rests between them so that traffic does not notice.
func (s *Store) tidy() {
	for s.tidier.work.Wait(s.ctx, sched.Forever) {
		began := s.rt.Mono()
		var chore *replica.Chore
		var urgent bool
		var owed time.Duration
		next := func() {
			if chore != nil {
				chore.End()
			}
			chore, urgent = s.nextChore()
		}
		for s.onLoop(next) == nil && chore != nil {
			start := s.rt.Mono()
			if err := chore.Run(s.sizes.choreBudget); err != nil {
				s.fail(err)
				return
			}
			if !urgent && start-began < longBacklog {
				owed += restPerWork * (s.rt.Mono() - start)
			}
			if s.cfg.Simulated {
				owed = tickEvery // work takes no simulated time, and faults must be able to land in it
			}
			if owed >= time.Millisecond {
				sched.Sleep(s.ctx, s.rt, owed)
				owed = 0
			}
		}
	}
}

// nextChore takes a step of the first replica in the queue. Staying with one until it is done
// keeps its blocks in the cache and frees its reads from markers soonest.
func (s *Store) nextChore() (chore *replica.Chore, urgent bool) {
	r := s.tidier.urgent.first(hasLongChain)
	if urgent = r != nil; !urgent {
		if r = s.tidier.untidy.first((*replica.Replica).Untidy); r == nil {
			return nil, false
		}
	}
	chore, err := r.BeginChore()
	if s.fail(err); err != nil {
		return nil, false
	}
	return chore, urgent
}

func hasLongChain(r *replica.Replica) bool { return r.Untidy() && r.Markers() >= longChain }
