package rewind

import (
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestARecordSaysWhenItsAttemptBeganToFence(t *testing.T) {
	simulate(t, 1, 3, func(c *cluster) {
		c.nodes[0].jobs.cfg.Policy = func() *pb.Policy { return &pb.Policy{Settings: &pb.Settings{Version: pb.SpanDeletesRecorded}} }
		c.ranges[1].refusal = pb.Errorf(pb.Code_UNAVAILABLE, "the range is down")
		id := c.start(0, span(0, 3))
		c.main.Sleep(time.Minute)
		back := c.now()
		c.ranges[1].refusal = nil
		job := c.wantEnd(id, pb.Job_DONE)
		c.check(back <= job.FencingSince && job.FencingSince < job.At, "the range came back at %d, and the record is %v", back, job)
	})
}
