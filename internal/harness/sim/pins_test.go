package sim

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

func TestPinHoldsOnlyItsOwnKeys(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		pinned := points("b", "d")
		at := c.write("a", "b", "c", "d")
		p := c.admin.pin(pinned, at, time.Hour)
		c.require("the pin", &p.Call, check.OK)
		c.require("a put", &c.admin.putBytes("a", 16<<10).Call, check.OK)
		c.require("a put", &c.admin.putBytes("b", 32<<10).Call, check.OK)
		c.require("a delete", &c.admin.txn(&check.Txn{Then: check.Branch{Clear: everything}}).Call, check.OK)
		for _, m := range c.machines {
			c.awaitStore(m, "the other keys to be collected", func(s *pb.StoreState) bool { return s.CollectedBytes > 16<<10 })
			c.eventually("their history to be refused", func() error { return c.collectedPast(m, "a", at) })
		}
		readAll := func() {
			for replica := 1; replica <= 3; replica++ {
				for _, r := range []*check.Read{{Query: check.Scan, AsOf: at}, {Query: check.Activity, Since: at, AsOf: c.admin.now()}} {
					r.Spans, r.Pin = pinned, &p.Pin
					c.succeed(10*time.Second, "a read under the pin", func() *check.Call {
						again := *r
						return &c.admin.read(&again, replica).Call
					})
				}
			}
		}
		readAll()
		c.eventually("a split", func() error { return c.admin.split("c") })
		c.during(together(c.churn(), c.powerOff(c.machines[0])), 4*time.Second)
		readAll()
		c.onAll(c.machines, c.powerOff)()
		readAll()
		c.succeed(10*time.Second, "a rewind to the pin", func() *check.Call { return &c.admin.rewind(rewindOf(pinned, at, "")).Call })
		c.write("b")

		before := c.storeOf(c.machines[1]).CollectedBytes
		c.driver.Sleep(2 * c.settings.Retention)
		c.admin.unpin(p)
		c.awaitStore(c.machines[1], "the pinned keys to be collected", func(s *pb.StoreState) bool { return s.CollectedBytes > before+32<<10 })
	})
}

// Of the two keys that are left, one is pinned with the damage and the other has lost its history.
func TestRepairUnderAPinOfOnlyTheDamage(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		to := c.write("a", "b", "f", "k")
		c.require("the pin", &c.admin.pin(points("a", "b", "f"), to, time.Hour).Call, check.OK)
		for _, keys := range [][]string{{"a", "f"}, {"b", "k"}} {
			c.require("a bad write", &c.admin.put("bad", keys...).Call, check.OK)
		}
		c.require("a write that leaves no trace", &c.admin.put("worse", "a", "g").Call, check.OK)
		last := c.write("g")
		for _, m := range c.machines {
			c.eventually("the history to go", func() error { return errors.Join(c.collectedPast(m, "k", to), c.collectedPast(m, "g", last-1)) })
		}
		repair := func(tag string, leave ...string) *rewind {
			r := rewindOf(points("a", "b"), to, tag)
			r.Leave = leave
			c.admin.preview(r)
			return c.admin.rewind(r)
		}
		if r := repair("worse", "f", "g", "k"); !errors.Is(r.Err, client.ErrRefused) {
			c.fail("scenario", "the repair that cannot be checked ends with %v", r.Err)
		}
		r := repair("bad", "f", "k")
		c.require("the repair", &r.Call, check.OK)
		job, err := c.admin.client.GetRewind(context.Background(), r.id)
		if a := job.Account; err != nil || a.Undone != 1 || a.Kept != 1 || a.Cut != 0 {
			c.fail("scenario", "it counts %+v: %v", a, err)
		}
	})
}
