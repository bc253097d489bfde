package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/eager"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
	"github.com/ebbkv/ebb/internal/kv/route"
)

// Requests that arrive long after their senders have given up, or that a machine holds through a long pause.

func init() {
	faults = append(faults, fault{1, "requests held up for seconds", func(c *cluster, _ *machine) func() {
		return c.holdUp(10, time.Second, route.TryLife+2*time.Second)
	}})
}

// holdUp delays one request in odds, and one change in three, for between two times.
func (c *cluster) holdUp(odds int, least, most time.Duration) (undo func()) {
	c.network.Lag = func(req *pb.Request) time.Duration {
		if !c.world.OneIn(odds) && (req.Call == nil || !c.world.OneIn(3)) {
			return 0
		}
		c.counts["requests held up"]++
		return c.world.Between(least, most)
	}
	return func() { c.network.Lag = nil }
}

// lateRequests is a storm of nothing but lateness, in which some requests outlast every memory of them by minutes.
func (c *cluster) lateRequests() {
	w := c.world
	c.counts["fault requests held up for minutes"]++
	c.network.Weather.DuplicateOdds = pick(w, 3, 20)
	t := c.newTeam()
	var absent []*rewind
	stop := together(t.work(100*time.Millisecond), c.meanwhile(300*time.Millisecond, func(a *actor) {
		a.timeout = pick(w, 30*time.Millisecond, 300*time.Millisecond, time.Second)
		if r := a.anyRewind(); !a.startRewind(r) && r.Outcome == check.Unknown && a.saysNotOnRecord(r) {
			absent = append(absent, r)
		}
	}))
	clients := c.traffic(w.Now() + 4*time.Second)
	c.driver.Sleep(w.Between(0, time.Second))
	resume := c.freezeWith(func(req *pb.Request) bool { return req.Call != nil })
	release := c.holdUp(30, time.Second, pick(w, 8*time.Second, time.Minute, 150*time.Second))
	clients.Wait()
	stop()
	release()

	// Work that is newer than anything still on its way shows whether any of that can land.
	c.driver.Sleep(check.ChangeLife + time.Second)
	c.during(t.work(20*time.Millisecond), time.Second)
	c.driver.Sleep(w.Between(0, c.network.QuietAt()-min(w.Now(), c.network.QuietAt())+time.Second))
	resume()
	c.driver.Sleep(2 * time.Second)
	c.settle()
	c.eventually("the records to be read", func() error { return t.review(c.admin) })
	if i := slices.IndexFunc(absent, func(r *rewind) bool { return r.id != 0 }); i >= 0 {
		c.fail("rewind not on record ran", "%v became rewind %d", &absent[i].Call, absent[i].id)
	}
	c.counts["rewinds found not on record"] += len(absent)
}

// freezeWith freezes a machine, clocks and all, while it works on the next request that is wanted.
func (c *cluster) freezeWith(wanted func(*pb.Request) bool) (resume func()) {
	if _, m := c.await(time.Second, wanted); m != nil {
		c.driver.Sleep(c.world.Between(0, 8*c.weather.Latency))
		c.logf("sim", "%s freezes", m.address)
		if resume = c.freezeMachine(m); resume != nil {
			return resume
		}
	}
	return func() {}
}

// saysNotOnRecord reports whether a whole listing of the rewinds lacks one.
func (a *actor) saysNotOnRecord(r *rewind) bool {
	a.timeout = 3 * time.Second
	ctx, cancel := a.context()
	defer cancel()
	for job, err := range a.client.Rewinds(ctx) {
		if err != nil || job.Reason == r.Name {
			return false
		}
	}
	return true
}

// checkExpiry refuses a transaction that committed long after its sender had given up, or behind a rewind that came after that.
func (c *cluster) checkExpiry() error {
	for _, t := range c.record.Txns {
		if len(t.Logged) == 0 {
			continue
		}
		at := t.Logged[len(t.Logged)-1]
		if at > t.Clock+(route.TryLife+time.Second).Microseconds() {
			return &check.Violation{Rule: "expired write", Detail: t.String()}
		}
		for _, r := range c.record.Rewinds {
			rewound := func(w check.Write) bool { return eager.Covers(r.Spans, w.Key) && !r.Leaves(w.Key) }
			if t.Clock < r.At && r.At < at && slices.ContainsFunc(slices.Concat(t.Then.Writes, t.Otherwise.Writes), rewound) {
				return &check.Violation{Rule: "write behind a rewind", Detail: fmt.Sprintf("%v follows %v", t, &r.Call)}
			}
		}
	}
	return nil
}
