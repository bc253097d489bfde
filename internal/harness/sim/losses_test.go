package sim

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/sched"
)

func TestLossesAtOnceLeaveAMajority(t *testing.T) {
	play(t, calm(7), func(c *cluster) {
		c.write("a")
		c.driver.Sleep(5 * time.Second)
		two := c.replicasOf("a")[:2]
		starts := []func(){c.powerOff(two[0]), c.powerOff(two[1])}
		c.driver.Sleep(3 * time.Second)
		var refused []int
		sched.Parallel(c.admin.process, 2, 2, func(i int) {
			ctx, cancel := c.admin.process.WithTimeout(context.Background(), 10*time.Second)
			defer cancel()
			if err := c.admin.client.SetNodeState(ctx, two[i].id, client.Lost); errors.Is(err, client.ErrConflict) {
				refused = append(refused, i)
			}
		})
		if len(refused) != 2 {
			c.fail("lost range", "%d of the two losses were refused", len(refused))
		}
		starts[0]()
		c.wipe(two[1])()
	})
}
