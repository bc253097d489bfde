package rewind

import (
	"context"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// The guard has added what the settings leave today to the question of a narrow user's client of 0.4.0.
func TestUnnamedRewindIsListedByWhatItLeft(t *testing.T) {
	simulate(t, 1, 3, func(c *cluster) {
		job := c.wantEnd(c.start(0, span(0, 1)), pb.Job_DONE)
		for left, at := range []int64{job.At - 1, job.At} {
			asked := &pb.PreviewRewind{Spans: job.Spans, To: job.To, At: at, Leave: span(2, 3), LeaveIsComplete: true, LeavesAsRewind: keys.RewindJustAfter}
			n, done := c.nodes[0], c.main.NewSignal()
			var err error
			n.Go(func() { asked, err = n.jobs.withAlwaysLeft(context.Background(), asked); done.Notify() })
			answered := done.Wait(context.Background(), time.Minute)
			c.check(answered && err == nil && len(asked.Leave) == left, "as of %d it leaves %v, %v", at, asked.GetLeave(), err)
		}
	})
}
