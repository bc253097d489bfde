//go:build integration

package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

// One of twenty nodes is seconds late with every page that another asks it for. It keeps its leaderships, since its heartbeats are on time.
func TestRepairDoesNotWaitForOneNodesPages(t *testing.T) {
	const delay = 2 * time.Second
	s := longMemory(20)
	s.splitKeys = nil
	for i := range 60 {
		s.splitKeys = append(s.splitKeys, fmt.Sprintf("f/%03d", i))
	}
	play(t, s, func(c *cluster) {
		c.record.Keys = slices.Sorted(slices.Values(slices.Concat(keySpace, s.splitKeys)))
		good := c.write(s.splitKeys...)
		c.require("the damage", &c.admin.put("bad", s.splitKeys...).Call, check.OK)
		late, held := c.replicasOf(s.splitKeys[30])[0], 0
		nodes := c.others(late)
		c.network.Divert = func(from, to string, message any) (time.Duration, bool) {
			if req, _ := message.(*pb.Request); to == late.address && req.GetPage() != nil && slices.Contains(nodes, from) {
				held++
				return delay, false
			}
			return 0, false
		}
		defer c.meanwhile(20*time.Millisecond, func(a *actor) { a.put("", pick(c.world, keySpace...)) })()
		began := c.world.Now()
		c.require("the repair", &c.admin.rewind(rewindOf(everything, good, "bad")).Call, check.OK)
		if took := c.world.Now() - began; took >= delay || held == 0 {
			c.fail("scenario", "the repair took %v, and %d pages were held up", took, held)
		}
		c.network.Divert = nil
	})
}
