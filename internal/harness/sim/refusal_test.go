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

// A frozen write's first try is held up until its retry has been refused and the freeze has gone.
func TestRefusedRetryIsNotInDoubt(t *testing.T) {
	const delay = 5 * time.Second
	play(t, longMemory(3), func(c *cluster) {
		c.admin.timeout = 2 * delay
		for _, keys := range [][]string{{"a"}, {"a", "k"}, {"k", "a"}} {
			c.write(keys...)
			f := c.admin.freeze([]check.Span{{Start: "a", End: "b"}}, eager.Filter{}, time.Hour)
			held := false
			c.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
				if req, _ := message.(*pb.Request); req.GetTxn().GetTag() == "late" && req.GetTxn().Attempt == 0 {
					held = true
					return delay, false
				}
				return 0, false
			}
			if err := c.admin.put("late", keys...).Err; !held || !errors.Is(err, client.ErrFrozen) || errors.Is(err, client.ErrUnknownOutcome) {
				c.fail("scenario", "a write to %q, whose first try was held up (%t), got %v", keys, held, err)
			}
			c.network.Divert = nil
			if err := c.admin.unfreeze(f); err != nil {
				c.fail("scenario", "the release failed: %v", err)
			}
			c.driver.Sleep(delay)
			c.admin.get(0, "a", "k") // the checker knows that a refused write is not there
		}
	})
}
