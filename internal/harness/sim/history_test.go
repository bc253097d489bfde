package sim

import (
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

// churn overwrites and deletes keys, which gives collection work.
func (c *cluster) churn() (stop func()) {
	return c.meanwhile(20*time.Millisecond, func(a *actor) { a.txn(&check.Txn{Then: a.branch()}) })
}

func TestSplitWhileDeletionsAreCollected(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		c.admin.txn(&check.Txn{Then: check.Branch{Clear: everything}})
		c.driver.Sleep(c.settings.Retention)
		for _, key := range keySpace[1:] {
			c.driver.Sleep(c.world.Between(0, 400*time.Millisecond))
			c.eventually("a split", func() error { return c.admin.split(key) })
			c.write(key)
			c.admin.scan(0, 0)
		}
	})
}

func TestReadsAtTheEdgeOfTheWindow(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		c.world.HiccupOdds = 200
		edge := func() int64 {
			return c.witness.clock - c.record.Retention + c.world.Between(-300*time.Millisecond, 100*time.Millisecond).Microseconds()
		}
		c.during(together(
			c.churn(),
			c.meanwhile(40*time.Millisecond, func(a *actor) { a.scan(edge(), c.world.Rand.IntN(4)) }),
			c.meanwhile(20*time.Millisecond, func(a *actor) { a.probeAll(edge()) }),
		), 6*time.Second)
		c.world.HiccupOdds = 0
	})
}

// The follower's policy still allows the timestamp when a snapshot without its history arrives.
func TestFollowerCatchesUpFromCollectedPeers(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		defer c.churn()()
		r := c.replicasOf("a")
		leader, follower := r[0], r[1]
		mend, at := c.isolate(follower), c.write("a")
		c.eventually("collection", func() error { return c.collectedPast(leader, "a", at) })
		mend()
		c.during(c.meanwhile(time.Millisecond, func(a *actor) { a.probe(follower, "a", at) }), time.Second)
	})
}

func TestPinHoldsHistoryUntilItExpires(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		defer c.churn()()
		at := c.write(keySpace...)
		p := c.admin.pin(everything, at, 8*time.Second)
		c.require("the pin", &p.Call, check.OK)
		c.during(c.powerOff(c.machines[0]), 3*time.Second)
		c.driver.Sleep(3 * time.Second)
		for replica := 1; replica <= 3; replica++ {
			r := c.admin.read(&check.Read{Query: check.Scan, Spans: everything, AsOf: at, Pin: &p.Pin}, replica)
			c.require("a read under the pin", &r.Call, check.OK)
		}
		c.within(8*time.Second, "collection to pass the pin", func() error { return c.collectedPast(c.machines[1], "a", at) })
	})
}

func TestDeadReadersPinExpires(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		a, at := c.newActor(), c.write("a")
		ctx, cancel := a.context()
		defer cancel()
		if _, err := a.client.Preview(ctx, client.RewindPlan{Spans: spansOf(everything), To: client.Timestamp(at)}); err != nil {
			c.fail("scenario", "preview: %v", err)
		}
		a.process.Kill()
		c.driver.Sleep(10 * time.Second)
		c.require("a read under the preview's pin", &c.admin.scan(at, 0).Call, check.OK)
		c.driver.Sleep(25 * time.Second)
		c.require("a read after it", &c.admin.scan(at, 0).Call, check.TooOld)
	})
}

func TestEveryWallClockADayAheadKeepsTheWindow(t *testing.T) {
	s := calm(3)
	s.settings.Retention = 10 * time.Second
	play(t, s, func(c *cluster) {
		at := c.write("a")
		c.write("a")
		c.mislead()
		c.stepEach(c.machines, 24*time.Hour)
		c.eventually("the operator's step", func() error { return c.stepClock(24 * time.Hour) })
		c.driver.Sleep(1500 * time.Millisecond)
		if after := c.write("b"); after-at < (23 * time.Hour).Microseconds() {
			c.fail("scenario", "cluster time went only from %d to %d", at, after)
		}
		c.require("a read from before the jump", &c.admin.get(at, "a").Call, check.OK)
	})
}

// The follower's disk has the history, and a policy that allows it.
func TestRestartedFollowerRefusesWhatExpiredMeanwhile(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		r := c.replicasOf("a")
		leader, follower := r[0], r[1]
		at := c.write("a")
		c.driver.Sleep(time.Second)
		start := c.stopCleanly(follower)
		c.eventually("collection", func() error { return c.collectedPast(leader, "a", at) })
		before := len(c.record.Reads)
		stop := c.meanwhile(time.Millisecond, func(a *actor) { a.probe(follower, "a", at) })
		start()
		c.during(stop, time.Second)
		for _, read := range c.record.Reads[before:] {
			read.Expired = true
		}
		c.require("an expired read", &c.admin.probe(follower, "a", at).Call, check.TooOld)
	})
}
