package rewind

import (
	"bytes"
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
