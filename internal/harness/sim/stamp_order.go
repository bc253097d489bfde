package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

// checkStampOrder demands that a write which begins after another was acknowledged has a later timestamp.
// It allows only for the time that two nodes can have lost where the first write's node could not see it.
func (c *cluster) checkStampOrder() error {
	type commit struct {
		*check.Call
		at int64
		// by is the node that stamped it, or 0 if any may have.
		by uint32
	}
	var commits []commit
	for _, t := range c.record.Txns {
		if len(t.Logged) > 0 {
			commits = append(commits, commit{&t.Call, t.Logged[0], c.witness.stampers[t]})
		}
	}
	for _, r := range c.record.Rewinds {
		if r.At != 0 {
			commits = append(commits, commit{&r.Call, r.At, 0})
		}
	}
	for _, first := range commits {
		if first.Outcome != check.OK {
			continue
		}
		for _, second := range commits {
			if second.Invoked > first.Returned && second.at <= first.at && second.at+c.unseen(first.Call, second.by).Microseconds() <= first.at {
				return &check.Violation{Rule: "stamps reversed", Detail: fmt.Sprintf("%v is stamped %d µs before %v", second.Call, first.at-second.at, first.Call)}
			}
		}
	}
	return nil
}

// estrangement is what can set some nodes' clocks behind the others' without either side knowing.
type estrangement struct {
	// frozen has the pauses of machines with their clocks, and parted the partitions with several machines on each side.
	frozen, parted, starts []*outage
	slews                  []slew
}

// slew is an order to a node to gain time, or to lose it.
type slew struct {
	node   uint32
	at, by time.Duration
}

// outage is a span of true time, of a node or of the network. It has no end while it lasts.
type outage struct {
	node     uint32
	from, to time.Duration
}

func (o *outage) meets(from, to time.Duration) bool {
	return o.from <= to && (o.to == 0 || o.to >= from)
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

// unseen returns how far a node's clock, and that of its quorum, may rightly have been behind a write's timestamp as its call returned.
// In a partition the two sides' clocks run and slew at their own rates, and a side may start by wall clocks that are wrong.
func (c *cluster) unseen(call *check.Call, node uint32) time.Duration {
	since := call.Invoked
	var apart time.Duration
	for _, o := range c.parted {
		switch {
		case !o.meets(call.Invoked, call.Returned):
		case c.misled != 0 && c.misled <= call.Returned:
			return sched.Forever / 2
		default:
			since, apart = min(since, o.from), max(apart, 2*(call.Returned-o.from)*time.Duration(c.maxDrift)/1e6+c.slewedApart(node, o.from, call.Returned))
		}
	}
	return apart + c.lostByTwo(node, since, call.Returned)
}

// slewedApart returns how far a node, or any if that is 0, has been told to slew back in a span, and any node forward.
func (e *estrangement) slewedApart(node uint32, from, to time.Duration) time.Duration {
	back, forward := map[uint32]time.Duration{}, map[uint32]time.Duration{}
	var mostBack, mostForward time.Duration
	for _, s := range e.slews {
		if s.at >= from-slewLingers && s.at <= to {
			back[s.node], forward[s.node] = back[s.node]+max(-s.by, 0), forward[s.node]+max(s.by, 0)
			if mostForward = max(mostForward, forward[s.node]); s.node == node || node == 0 {
				mostBack = max(mostBack, back[s.node])
			}
		}
	}
	most := (to - from) / hlc.SlewShare
	return min(mostBack, most) + min(mostForward, most)
}

// lostByTwo returns the most time that a node, or any if that is 0, has lost in pauses of a span while another has lost as much.
// One that starts may take its time from one that was paused.
func (e *estrangement) lostByTwo(node uint32, from, to time.Duration) (most time.Duration) {
	lost, longest := map[uint32]time.Duration{}, time.Duration(0)
	for _, o := range e.frozen {
		if o.meets(from, to) {
			lost[o.node] += cmp.Or(o.to, to) - o.from
			longest = max(longest, lost[o.node])
		}
	}
	for _, o := range e.starts {
		if o.meets(from, to) {
			lost[o.node] = longest
		}
	}
	for a := range lost {
		for b := range lost {
			if a != b && (a == node || node == 0) {
				most = max(most, min(lost[a], lost[b]))
			}
		}
	}
	return most
}
