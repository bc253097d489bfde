package sim

import (
	"fmt"

	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

// checkStampOrder demands that a write which begins after another was acknowledged has a later timestamp. No fault
// excuses that. Rewinds and freezes count as writes. So do the answers of `ebb now`, but those may repeat a timestamp.
func (c *cluster) checkStampOrder() error {
	type stamped struct {
		*check.Call
		at        int64
		mayRepeat bool
	}
	var all []stamped
	add := func(call *check.Call, at int64, mayRepeat bool) {
		if at != 0 {
			all = append(all, stamped{call, at, mayRepeat})
		}
	}
	for _, t := range c.record.Txns {
		if len(t.Logged) > 0 {
			add(&t.Call, t.Logged[0], false)
		}
	}
	for _, r := range c.record.Rewinds {
		add(&r.Call, r.At, false)
	}
	for _, f := range c.record.Freezes {
		add(&f.Call, f.At, false)
	}
	for _, now := range c.nows {
		add(&now.Call, now.At, true)
	}
	for _, first := range all {
		if first.Outcome != check.OK {
			continue
		}
		for _, second := range all {
			if second.Invoked > first.Returned && (second.at < first.at || second.at == first.at && !second.mayRepeat) {
				return &check.Violation{Rule: "stamps reversed", Detail: fmt.Sprintf("%v is stamped %d µs before %v", second.Call, first.at-second.at, first.Call)}
			}
		}
	}
	return nil
}
