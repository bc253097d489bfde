package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

// Each rewind spoils the plans of the others, so they commit in turn, and each sends back writes that have earned a respite.
func TestQueueOfRewindsWaitsForNoYoungerWrite(t *testing.T) {
	play(t, longMemory(3), func(c *cluster) {
		c.network.Sturdy = true
		to := c.write(keySpace...)
		queue := make([]*rewind, 16)
		for i := range queue {
			tag := fmt.Sprint("bad-", i)
			c.require("a write", &c.admin.put(tag, "c").Call, check.OK)
			queue[i] = rewindOf(points("c", "d"), to, tag)
		}
		c.network.Lag = func(req *pb.Request) time.Duration {
			if req.GetTxn().GetTag() == "slow" {
				return 1100 * time.Millisecond
			} else if isChains(req) {
				return 200 * time.Millisecond
			}
			return 0
		}
		began, callers := c.world.Now(), sched.NewGroup(c.driver)
		for _, r := range queue {
			a := c.newActor()
			a.timeout = 30 * time.Second
			callers.Go(func() { c.require("a rewind", &a.rewind(r).Call, check.OK) })
		}
		c.driver.Sleep(time.Second)
		for range 10 {
			c.driver.Sleep(60 * time.Millisecond)
			defer c.meanwhile(time.Millisecond, func(a *actor) {
				a.timeout = 20 * time.Second
				a.now()
				a.put("slow", "d")
			})()
		}
		callers.Wait()
		if took := c.world.Now() - began; took > 8*time.Second {
			c.fail("scenario", "%d rewinds took %v", len(queue), took)
		}
	})
}
