package sim

import (
	"fmt"
	"time"

	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

// checkStampOrder demands that a write which begins after another was acknowledged has a later timestamp.
// It excuses only a first write that was under way while two machines were paused with their clocks.
func (c *cluster) checkStampOrder() error {
	type commit struct {
		*check.Call
		at int64
	}
	var commits []commit
	for _, t := range c.record.Txns {
		if len(t.Logged) > 0 {
			commits = append(commits, commit{&t.Call, t.Logged[0]})
		}
	}
	for _, r := range c.record.Rewinds {
		if r.At != 0 {
			commits = append(commits, commit{&r.Call, r.At})
		}
	}
	for _, first := range commits {
		if first.Outcome != check.OK || c.twoFrozenDuring(first.Call) {
			continue
		}
		for _, second := range commits {
			if second.Invoked > first.Returned && second.at <= first.at {
				return &check.Violation{Rule: "stamps reversed", Detail: fmt.Sprintf("%v is stamped %d µs before %v", second.Call, first.at-second.at, first.Call)}
			}
		}
	}
	return nil
}

// outage is a span of true time. It has no end while it lasts.
type outage struct{ from, to time.Duration }

func (c *cluster) twoFrozenDuring(call *check.Call) bool {
	frozen := 0
	for _, o := range c.frozen {
		if o.from <= call.Returned && (o.to == 0 || o.to >= call.Invoked) {
			frozen++
		}
	}
	return frozen >= 2
}
