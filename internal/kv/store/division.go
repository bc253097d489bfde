package store

import (
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/replica"
)

// divisionPause leaves most of the loop's time to others between the steps of a division.
const divisionPause = tickEvery / 2

// keepDividing starts the task that works through the divisions, if a replica is in one and there is none.
func (l *loop) keepDividing(r *replica.Replica) {
	if l.upkeep.dividing || !l.shared.Dividing(r.Range().Id) {
		return
	}
	l.upkeep.dividing = true
	l.tasks.Go(func() {
		more := true
		step := func() {
			if l.ingesting == 0 && !l.engine.Flooded() {
				more = l.stripeOf(r).env.Divide()
				l.upkeep.dividing = more
			}
		}
		for more && sched.Sleep(l.ctx, l.rt, divisionPause) {
			if l.onLoop(step) != nil {
				return
			}
		}
	})
}
