package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

// A node is dead, and the only spare is cut off from a range's leader once it has become a learner.
func TestRepairGoesRoundALinkThatIsCutInTheCopy(t *testing.T) {
	s := calm(4)
	s.settings.RepairAfter = 2 * time.Second
	play(t, s, func(c *cluster) {
		c.write("f")
		c.driver.Sleep(10 * time.Second) // for placement to come to rest
		replicas, id := c.replicasOf("f"), c.routeOf("f").Range.Id
		spare := c.machines[slices.IndexFunc(c.machines, func(m *machine) bool { return !slices.Contains(replicas, m) })]
		defer c.powerOff(replicas[2])()
		sender, _ := c.await(20*time.Second, func(r *pb.Request) bool { return r.GetSnapshotChunk().GetRange().GetId() == id })
		defer c.separate([]string{sender.address}, []string{spare.address})()
		c.within(40*time.Second, "the range to be repaired", func() error {
			c.write("f")
			if route := c.routeOf("f"); route.Range.Member(spare.id) == nil || route.Range.Member(spare.id).Learner {
				return fmt.Errorf("%v", route)
			}
			return nil
		})
	})
}

// Each snapshot takes longer over its link than the writes take to turn over all the log that is kept for it.
func TestWritesOutrunASnapshot(t *testing.T) {
	s := calm(3)
	s.splitKeys, s.settings.Retention, s.settings.RangeBytes = nil, time.Second, 64<<20
	play(t, s, func(c *cluster) {
		follower := c.replicasOf("a")[1]
		c.succeed(5*time.Second, "a write", func() *check.Call { return &c.admin.putBytes("b", 900<<10).Call })
		defer c.meanwhile(15*time.Millisecond, func(a *actor) { a.putLarge("a") })()
		c.during(c.isolate(follower), 4*time.Second)
		c.network.Sturdy = true
		copies := 0
		c.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
			req, _ := message.(*pb.Request)
			if req.GetSnapshotChunk().GetLast() {
				copies++
			}
			return time.Duration(len(req.GetSnapshotChunk().GetData())) * time.Second / (128 << 10), false
		}
		verdict := c.caughtUp(follower, "a")
		for until := c.world.Now() + time.Minute; verdict != nil && c.world.Now() < until; c.driver.Sleep(time.Second) {
			verdict = c.caughtUp(follower, "a")
		}
		if verdict != nil {
			verdict = fmt.Errorf("behind after %d whole snapshots: %w", copies, verdict)
		}
		knownbug.Shows(t, `^behind after [2-9] whole snapshots`, verdict)
		c.network.Divert = nil
	})
}
