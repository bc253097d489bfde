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

// The ranges take their fences one after another, in longer than maxStretch alone allows.
func TestSlowFencingGetsTheTimeThatItsPaceCallsFor(t *testing.T) {
	const ranges, each = 999, 4500 * time.Microsecond
	simulate(t, 1, ranges, func(c *cluster) {
		began := map[uint64]time.Duration{}
		c.before = func(req *pb.Request) {
			l := req.GetPrepare().GetLock()
			r := c.rangeOf(slices.Concat(l.GetSpans(), req.GetProbe().GetSpans(), req.GetResolve().GetSpans(), req.GetPage().GetSpans())[0].Start)
			if r.refusal = nil; l != nil {
				attempt := l.Fence.Attempt
				if began[attempt] = cmp.Or(began[attempt], c.world.Now()); c.world.Now() < began[attempt]+each*time.Duration(r.Id) {
					r.refusal = errDown
				}
			}
		}
		job := c.wantEnd(c.start(1, span(0, ranges)), pb.Job_DONE)
		c.check(job.Attempt == 2, "it did not commit in its second attempt: %v", job)
	})
}
