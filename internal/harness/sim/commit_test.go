package sim

import (
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

// hold delays the requests that match, or loses them if d is 0, until undo is called.
func (c *cluster) hold(d time.Duration, match func(*pb.Request) bool) (undo func()) {
	c.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
		if req, ok := message.(*pb.Request); ok && match(req) {
			return d, d == 0
		}
		return 0, false
	}
	return func() { c.network.Divert = nil }
}

func isResolve(r *pb.Request) bool { return r.GetResolve() != nil }
func isFence(r *pb.Request) bool   { return r.GetPrepare().GetLock().GetFence() != nil }

// A transaction has committed, but its other ranges stay locked for longer than any deadline, split meanwhile, and lose its coordinator.
func TestLocksOutliveTheirCoordinator(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		defer c.meanwhile(20*time.Millisecond, func(a *actor) { a.probeAll(pick(c.world, 0, c.witness.clock-200_000)) })()
		coordinator := c.replicasOf("a")[0]
		release := c.hold(0, func(r *pb.Request) bool { return isResolve(r) || r.GetDecide() != nil })
		c.admin.put("", "a", "f", "h", "k", "m")
		_, _ = c.admin.split("g"), c.admin.split("l") // they may wait for the locks
		c.during(c.powerOff(coordinator), time.Second)
		c.during(release, 12*time.Second)
		c.succeed(10*time.Second, "a scan", func() *check.Call { return &c.admin.scan(0, 0).Call })
	})
}

// Prepares arrive long after their senders gave up on them and sent others.
func TestLateDuplicatePrepares(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		defer c.transfers()()
		for _, delay := range []time.Duration{500 * time.Millisecond, 5 * time.Second} {
			c.during(c.hold(delay, func(r *pb.Request) bool { return r.GetPrepare() != nil && c.world.OneIn(3) }), 2*time.Second)
		}
		c.driver.Sleep(4 * time.Second)
	})
}

// The first copy of a prepare arrives when its transaction has been resolved and its key written again.
func TestPrepareArrivesAfterItsTransactionResolved(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		for range 4 {
			first := true
			release := c.hold(700*time.Millisecond, func(r *pb.Request) bool {
				late := first && r.GetPrepare() != nil
				first = first && !late
				return late
			})
			c.write("a", "f", "k")
			c.write("f")
			c.write("k")
			c.during(release, 1500*time.Millisecond)
			c.admin.get(0, "f", "k")
		}
	})
}

// Every other answer to a transaction is lost while ranges split and leaders change.
func TestRetriesApplyOnce(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		c.network.Divert = func(_, to string, message any) (time.Duration, bool) {
			resp, ok := message.(*pb.Response)
			return 0, ok && resp.GetTxn() != nil && c.at(to) == nil && c.world.OneIn(2)
		}
		defer together(c.churn(), c.transfers(), c.meanwhile(20*time.Millisecond, (*actor).conditional))()
		for _, key := range []string{"c", "g", "l"} {
			_ = c.admin.split(key) // it need not succeed
			c.during(c.powerOff(c.replicasOf(key)[0]), 500*time.Millisecond)
			c.driver.Sleep(time.Second)
		}
	})
}

func TestRewindUnderRestartsAndSplits(t *testing.T) {
	s := calm(5)
	s.settings.Retention, s.settings.RangeBytes = 5*time.Second, 2<<10
	play(t, s, func(c *cluster) {
		defer c.transfers()()
		r := rewindOf(everything, c.write(keySpace...), "")
		for range 3 {
			c.driver.Sleep(300 * time.Millisecond)
			if !c.admin.startRewind(r) {
				return
			}
			restart := func() {}
			if from, to := c.await(time.Second, pick(c.world, isFence, isResolve)); from != nil {
				restart = c.powerOff(pick(c.world, from, to))
			}
			c.during(restart, c.world.Between(0, time.Second))
			c.succeed(10*time.Second, "the rewind", func() *check.Call { c.admin.awaitRewind(r); return &r.Call })
			c.admin.scan(r.Told-1, 0)
			c.admin.scan(r.Told, 0)
			r = undoOf(r)
		}
	})
}

func TestRewindWithAReplicaDownLeavesNoFence(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		c.network.Weather.Latency = 20 * time.Millisecond
		down := c.machines[2]
		start := c.powerOff(down)
		c.write(keySpace...)
		to := c.write(keySpace...) - 1
		c.require("the rewind", &c.admin.rewind(rewindOf(everything, to, "")).Call, check.OK)
		c.require("a scan", &c.admin.scan(0, 0).Call, check.OK)
		start()
		c.eventually("recovery", c.recovered)
		for _, m := range c.machines[:2] {
			c.eventually("a drain", func() error { return c.setState(m.id, client.Draining) })
		}
		c.driver.Sleep(2 * time.Second)
		c.admin.scan(c.write(keySpace...)-1, 0)
	})
}

func TestTransactionOpenAcrossARewind(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		at := c.write("a", "k")
		c.require("the rewind", &c.admin.rewind(rewindOf(points("a"), at-1, "")).Call, check.OK)
		for _, test := range []check.Test{check.WrittenAt, check.UnchangedSince} {
			t := c.admin.txn(&check.Txn{
				Conditions: []check.Condition{{Test: test, Span: check.Point("a"), At: at}, {Test: test, Span: check.Point("k"), At: at}},
				Then:       check.Branch{Writes: []check.Write{{Key: "k", Value: c.admin.value()}}},
			})
			if c.require("the transaction", &t.Call, check.OK); t.Succeeded {
				c.fail("scenario", "%v committed on a read that the rewind had undone", t)
			}
		}
	})
}
