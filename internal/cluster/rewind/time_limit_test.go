package rewind

import (
	"context"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestAnExtensionEndsWithTheAttemptThatIsTakenOver(t *testing.T) {
	simulate(t, 1, 10, func(c *cluster) {
		c.when(isPrepare, c.nodes[1].Kill)
		id := c.start(1, span(0, 10))
		c.main.Sleep(50 * time.Millisecond)
		c.ranges[5].refusal = errDown // so the next attempt stays open
		for _, r := range c.ranges {
			r.fence = nil // so no range ends the attempt first
		}
		n := c.nodes[2]
		n.Go(func() {
			job, err := n.jobs.change(context.Background(), id, func(job *pb.Job) { job.FencingUntil = c.now() + time.Hour.Microseconds() })
			c.check(err == nil && job.Phase == pb.Job_FENCING, "extended %v: %v", job, err)
		})
		c.main.Sleep(10 * time.Second)
		job := c.get(2, id, false)
		c.check(job.Takeovers == 1 && job.Attempt == 2, "it was not taken over: %v", job)
		c.check(job.FencingUntil == 0, "the next attempt's fences would wait for the old extension: %v", job)
	})
}
