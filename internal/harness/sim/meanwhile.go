package sim

import (
	"time"

	"github.com/ebbkv/ebb/internal/base/sched"
)

// meanwhile has a new client repeat some work, with a pause in between, until stop is called.
func (c *cluster) meanwhile(pause time.Duration, work func(a *actor)) (stop func()) {
	a, group, stopped := c.newActor(), sched.NewGroup(c.driver), false
	a.timeout = time.Second
	group.Go(func() {
		for !stopped {
			work(a)
			a.process.Sleep(c.world.Between(0, 2*pause))
		}
	})
	return func() { stopped = true; group.Wait() }
}

// during sleeps with a fault in force.
func (c *cluster) during(undo func(), d time.Duration) {
	c.driver.Sleep(d)
	undo()
}
