package sim

import (
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

// A piece takes a second, so one piece of each of sixteen snapshots takes longer than a receiver waits for the next.
func TestSnapshotsThatShareASlowLinkArrive(t *testing.T) {
	s := calm(3)
	s.splitKeys = keySpace[1:]
	play(t, s, func(c *cluster) {
		c.withoutBacklogs()
		receiver := c.machines[2]
		mend := c.isolate(receiver)
		for range 6 {
			for _, key := range keySpace {
				c.succeed(5*time.Second, "a write", func() *check.Call { return &c.admin.putBytes(key, 1<<10).Call })
			}
		}
		var free time.Duration
		c.network.Sturdy = true
		c.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
			if req, _ := message.(*pb.Request); len(req.GetSnapshotChunk().GetData()) > 0 {
				free = max(free, c.world.Now()) + time.Second
				return free - c.world.Now(), false
			}
			return 0, false
		}
		c.during(mend, 4*time.Second)
		c.within(4*time.Minute, "the receiver to catch up", func() error { return c.caughtUp(receiver, keySpace...) })
	})
}
