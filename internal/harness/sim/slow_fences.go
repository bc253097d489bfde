package sim

import (
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

func init() { faults = append(faults, fault{3, "slow fences", (*cluster).slowFences}) }

// slowFences holds up some fences for long enough that writes reach the ranges which were spared, and rewinds meanwhile.
func (c *cluster) slowFences(*machine) (undo func()) {
	if c.network.Lag != nil {
		return nil
	}
	c.network.Lag = func(req *pb.Request) time.Duration {
		if req.GetPrepare().GetSpare() != nil && c.world.OneIn(4) {
			return c.world.Between(0, 800*time.Millisecond)
		}
		return 0
	}
	return together(func() { c.network.Lag = nil }, c.meanwhile(200*time.Millisecond, (*actor).repair))
}
