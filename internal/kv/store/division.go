package store

import (
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/replica"
)

// divisionPause leaves most of the loop's time to others between the steps of a division.
const divisionPause = tickEvery / 2

// keepDividing starts the task that works through the divisions, if a replica is in one and there is none.
func (s *Store) keepDividing(r *replica.Replica) {
	if s.upkeep.dividing || !s.env.Dividing(r.Range().Id) {
		return
	}
	s.upkeep.dividing = true
	s.tasks.Go(func() {
		more := true
		step := func() {
			if s.snapshots.ingesting == 0 && !s.engine.Flooded() {
				more = s.env.Divide()
				s.upkeep.dividing = more
			}
		}
		for more && sched.Sleep(s.ctx, s.rt, divisionPause) {
			if s.onLoop(step) != nil {
				return
			}
		}
	})
}
