package rewind

import (
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// arming is a sweep that asks the ranges whether they can be fenced. It blocks nobody. While some cannot, it asks only those.
// Until it has been awaited, the coordinator may plan, but must make no other sweep and leave its job as it is.
type arming struct {
	task    *sched.Group
	awaited sched.Signal
	// whole says that it asks every range.
	whole  bool
	result *round
}

// armingSweeps is how many sweeps in a row a range may miss before the job stops waiting for its plan. They outlast an election.
const armingSweeps = 3

// beginArming starts one. While that fails and is not awaited, it asks the missing ranges again. In the end it calls interrupt,
// since the plan is then most likely waiting for the same range. The job's record must say which that is.
func (c *coordinator) beginArming(interrupt func()) {
	a := &arming{task: sched.NewGroup(c.rt), awaited: c.rt.NewSignal(), whole: len(c.unarmed) == 0}
	c.arming = a
	a.task.Go(func() {
		took := c.arm(a)
		c.quick = min(max(quickRound, sweepsInRound*took), slowestQuickRound)
		for n := 1; a.result.err != nil && !a.awaited.Wait(c.ctx, max(c.patience()-took, 0)); n++ {
			if n == armingSweeps || a.result.final() {
				interrupt()
				return
			}
			a.whole, took = false, c.arm(a)
		}
	})
}

// arm makes one sweep, and returns its time.
func (c *coordinator) arm(a *arming) time.Duration {
	began := c.rt.Mono()
	a.result = c.sweep(&c.unarmed, func(part []*pb.Span) *pb.Request {
		return &pb.Request{Pinned: true, Op: &pb.Request_Probe{Probe: &pb.Probe{Spans: part, Arm: c.job.To, Requested: c.job.Requested}}}
	})
	return c.rt.Mono() - began
}

// await returns once the sweep has ended, and reports whether every range has just said that it can be fenced.
func (a *arming) await() bool {
	a.awaited.Notify()
	a.task.Wait()
	return a.whole && a.result.err == nil
}

// plansWhileArming reports whether the plan need not wait for arming. A job that has met trouble waits, or it would
// begin a plan again and again.
func (c *coordinator) plansWhileArming() bool {
	return c.job.Rule.Selective() && c.fix == nil && c.job.List == nil && c.matched && c.setbacks == 0
}
