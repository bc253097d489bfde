package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

// checkStampOrder demands that a write which begins after another was acknowledged has a later timestamp.
// It excuses a first write that was under way while two machines were paused with their clocks. Across a partition
// with several machines on each side, it allows for what has moved the two sides' clocks apart.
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
		allowed := c.apartDuring(first.Call).Microseconds()
		for _, second := range commits {
			if second.Invoked > first.Returned && second.at+allowed <= first.at {
				return &check.Violation{Rule: "stamps reversed", Detail: fmt.Sprintf("%v is stamped %d µs before %v", second.Call, first.at-second.at, first.Call)}
			}
		}
	}
	return nil
}

// outage is a span of true time. It has no end while it lasts.
type outage struct{ from, to time.Duration }

func (o *outage) meets(call *check.Call) bool {
	return o.from <= call.Returned && (o.to == 0 || o.to >= call.Invoked)
}

func (c *cluster) noteParting(a, b []string) (end func()) {
	machines := func(addresses []string) int {
		return len(slices.DeleteFunc(slices.Clone(addresses), func(address string) bool { return c.at(address) == nil }))
	}
	o := &outage{from: c.world.Now()}
	if machines(a) >= 2 && machines(b) >= 2 {
		c.parted = append(c.parted, o)
	}
	return func() { o.to = c.world.Now() }
}

// apartDuring returns how far the clocks on the two sides of a partition may have been apart when a call returned.
func (c *cluster) apartDuring(call *check.Call) (apart time.Duration) {
	for _, o := range c.parted {
		switch {
		case !o.meets(call):
		case c.misled != 0:
			return sched.Forever / 2
		default:
			apart = max(apart, 2*(call.Returned-o.from)*time.Duration(c.maxDrift)/1e6+c.behind)
		}
	}
	return apart
}

func (c *cluster) twoFrozenDuring(call *check.Call) bool {
	frozen := 0
	for _, o := range c.frozen {
		if o.meets(call) {
			frozen++
		}
	}
	return frozen >= 2
}
