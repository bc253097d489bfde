package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/eager"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

func TestRefusedRetryIsNotInDoubt(t *testing.T) {
	refuseRetry(t, client.ErrFrozen, func(c *cluster) (undo func()) {
		f := c.admin.freeze([]check.Span{{Start: "a", End: "b"}}, eager.Filter{}, time.Hour)
		return func() {
			if err := c.admin.unfreeze(f); err != nil {
				c.fail("scenario", "the release failed: %v", err)
			}
		}
	})
}

func TestRetryThatAFullDiskRefusesIsNotInDoubt(t *testing.T) {
	refuseRetry(t, client.ErrDiskFull, func(c *cluster) (undo func()) {
		defer c.driver.Sleep(2 * time.Second)
		return c.onAll(c.machines, func(m *machine) func() { return c.leaveFree(m, fullDisk) })
	})
}

// refuseRetry holds up a write's first try until its retry has been refused and the cause has gone.
func refuseRetry(t *testing.T, refusal error, cause func(*cluster) (undo func())) {
	const delay = 5 * time.Second
	play(t, longMemory(3), func(c *cluster) {
		c.admin.timeout = 2 * delay
		for _, keys := range [][]string{{"a"}, {"a", "k"}, {"k", "a"}} {
			c.write(keys...)
			undo, held := cause(c), false
			c.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
				if req, _ := message.(*pb.Request); req.GetTxn().GetTag() == "late" && req.GetTxn().Attempt == 0 {
					held = true
					return delay, false
				}
				return 0, false
			}
			if err := c.admin.put("late", keys...).Err; !held || !errors.Is(err, refusal) || errors.Is(err, client.ErrUnknownOutcome) {
				c.fail("scenario", "a write to %q, whose first try was held up (%t), got %v", keys, held, err)
			}
			c.network.Divert = nil
			undo()
			c.driver.Sleep(delay)
			c.admin.get(0, "a", "k") // the checker knows that a refused write is not there
		}
	})
}
