package rewind

import (
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestPinnedRepairStartsThoughAPinOfLeftKeysHasJustGone(t *testing.T) {
	simulate(t, 1, 3, func(c *cluster) {
		jobs, to := c.nodes[0].jobs, c.epoch-time.Hour.Microseconds()
		damage, released := &pb.Pin{Name: "damage", Spans: span(0, 1), At: to}, &pb.Pin{Name: "other", Spans: span(1, 2), At: to}
		db := c.meta.Seeded(t)
		_, err := db.PutPin(t.Context(), damage, 0, nil)
		c.check(err == nil, "pinning: %v", err)
		err = db.Configure(t.Context(), &pb.Configure{Settings: &pb.Settings{Retention: time.Minute.Microseconds()}})
		c.check(err == nil, "shortening the retention: %v", err)
		jobs.cfg.Policy = func() *pb.Policy { return &pb.Policy{Pins: []*pb.Pin{damage, released}} }
		job, err := c.try(0, &pb.StartRewind{Spans: span(0, 1), Leave: span(1, 3), To: to, OnlyTag: "bad"})
		c.check(err == nil, "starting: %v", err)
		c.wantEnd(job.Id, pb.Job_DONE)
	})
}
