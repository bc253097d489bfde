package rewind

import (
	"bytes"
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// Whenever every range is asked, one answers only after longer than a round is given at first. Asked by itself, it then does at once.
func TestSlowArmingGetsMoreTime(t *testing.T) {
	simulate(t, 1, 10, func(c *cluster) {
		slow, ready, answered := c.ranges[5], time.Duration(0), true
		c.before = func(req *pb.Request) {
			if !isProbe(req) || !bytes.Equal(req.GetProbe().Spans[0].Start, slow.Span.Start) {
				return
			}
			if answered {
				ready = c.world.Now() + basePatience*3/2
			}
			if answered, slow.refusal = c.world.Now() >= ready, nil; !answered {
				slow.refusal = errDown
			}
		}
		job := c.wantEnd(c.start(1, span(0, 10)), pb.Job_DONE)
		c.check(len(job.Setbacks) > 0 && job.Attempt == 1, "no sweep was too slow, or a fence was: %v", job)
	})
}

// fenceInTurn lets each range take an attempt's fence only some time after the range before.
func (c *cluster) fenceInTurn(each time.Duration) { c.fenceLate(0, each) }

// fenceLate is fenceInTurn after a time in which no range takes its fence.
func (c *cluster) fenceLate(silence, each time.Duration) {
	began := map[uint64]time.Duration{}
	c.before = func(req *pb.Request) {
		l := req.GetPrepare().GetLock()
		r := c.rangeOf(slices.Concat(l.GetSpans(), req.GetProbe().GetSpans(), req.GetResolve().GetSpans(), req.GetPage().GetSpans())[0].Start)
		if r.refusal = nil; l != nil {
			attempt := l.Fence.Attempt
			if began[attempt] = cmp.Or(began[attempt], c.world.Now()); c.world.Now() < began[attempt]+silence+each*time.Duration(r.Id) {
				r.refusal = errDown
			}
		}
	}
}

// The first fences are overdue long before the last is logged.
func TestSlowFencingCommitsInItsFirstAttempt(t *testing.T) {
	const ranges, each = 999, 4500 * time.Microsecond
	simulate(t, 1, ranges, func(c *cluster) {
		c.fenceInTurn(each)
		job := c.wantEnd(c.start(1, span(0, ranges)), pb.Job_DONE)
		c.check(job.Attempt == 1 && len(job.Setbacks) == 0, "it did not commit at once: %v", job)
	})
}

// No range answers for longer than maxStretch alone allows, so there is no progress that could extend an attempt.
func TestSlowFencingGetsTheTimeThatItsPaceCallsFor(t *testing.T) {
	const ranges = 999
	simulate(t, 1, ranges, func(c *cluster) {
		c.fenceLate(maxStretch*basePatience+400*time.Millisecond, 0)
		job := c.wantEnd(c.start(1, span(0, ranges)), pb.Job_DONE)
		c.check(job.Attempt == 2, "it did not commit in its second attempt: %v", job)
	})
}

func TestExtendedAttemptStillEnds(t *testing.T) {
	for name, test := range map[string]struct {
		ranges       int
		each, within time.Duration
		meanwhile    func(*cluster, uint64)
	}{
		"answers only trickle":     {20, 300 * time.Millisecond, 4 * time.Second, func(*cluster, uint64) {}},
		"answers stop":             {600, 4 * time.Millisecond, 5 * time.Second, func(c *cluster, _ uint64) { c.fenceInTurn(time.Hour) }},
		"the coordinator restarts": {600, 4 * time.Millisecond, 5 * time.Second, func(c *cluster, _ uint64) { c.restart(1) }},
		"it is cancelled": {600, 4 * time.Millisecond, 2500 * time.Millisecond, func(c *cluster, id uint64) {
			c.check(c.cancel(0, id) == nil, "it could not be cancelled")
		}},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, test.ranges, func(c *cluster) {
				c.fenceInTurn(test.each)
				id, began := c.start(1, span(0, test.ranges)), c.world.Now()
				stands := func() bool { return c.ranges[0].fence.GetFence().GetAttempt() == 1 }
				c.main.Sleep(basePatience + decisionTime + 200*time.Millisecond)
				c.check(stands(), "the attempt was not extended: %v", c.get(0, id, false))
				for test.meanwhile(c, id); stands(); c.main.Sleep(10 * time.Millisecond) {
					c.check(c.world.Now()-began < test.within, "its fence still stands")
				}
				c.check(len(c.ranges[0].markers) == 0, "it has committed")
			})
		})
	}
}
