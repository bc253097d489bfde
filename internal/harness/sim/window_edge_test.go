package sim

import (
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

// A tag has been writing for longer than the window, so the time that a start finds is at its very edge. Pins are
// granted slowly, and the request that records the job takes longer than the whole window.
func TestStartThatFindsItsTimeOutlastsTheWindow(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		defer c.meanwhile(50*time.Millisecond, func(a *actor) { a.put("bad", "a", "k") })()
		c.driver.Sleep(2 * c.settings.Retention)
		starts := 0
		c.network.Sturdy = true
		c.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
			req, _ := message.(*pb.Request)
			resp, _ := message.(*pb.Response)
			if req.GetStartRewind().GetTicket() != 0 {
				starts++
				return c.settings.Retention + 500*time.Millisecond, false
			}
			if resp.GetPin() != nil || req.GetPutPin() != nil && req.TimeoutMs <= 1000 {
				return 1100 * time.Millisecond, req != nil
			}
			return 0, false
		}
		c.admin.timeout = 30 * time.Second
		r := rewindOf(everything, 0, "bad")
		r.FindsTo = true
		c.require("the rewind", &c.admin.rewind(r).Call, check.OK)
		if c.network.Divert = nil; starts == 0 {
			c.fail("scenario", "no start was held up")
		}
	})
}

// A scan near the window's edge takes a pin, and the horizon, which pins go by, moves only once a second.
func TestScanJustOutsideTheWindowIsRefused(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		c.write("a")
		c.driver.Sleep(2 * c.settings.Retention)
		for i := range 10 {
			c.driver.Sleep(time.Duration(i) * 130 * time.Millisecond)
			at := c.admin.now() - (c.settings.Retention + 200*time.Millisecond).Microseconds()
			r := c.admin.read(&check.Read{Query: check.Scan, Spans: everything, AsOf: at}, 1+i%3)
			c.require("the scan", &r.Call, check.TooOld)
		}
	})
}

// The node's saved policy is from before the time left the window, and it can hear no other.
func TestRestartedNodeServesNothingOutsideTheWindow(t *testing.T) {
	s := calm(3)
	s.settings.Retention = 10 * time.Second
	play(t, s, func(c *cluster) {
		m, at := c.machines[0], c.write("a", "b")
		p := c.admin.pin(points("b"), at, time.Hour)
		c.require("the pin", &p.Call, check.OK)
		c.write("a", "b")
		c.driver.Sleep(time.Second)
		c.handOverAndStop(m)
		c.driver.Sleep(3 * c.settings.Retention)
		mend := c.separate([]string{m.address}, []string{c.machines[1].address, c.machines[2].address})
		c.start(m)
		for range 20 { // its disk could be from before an erasure
			c.driver.Sleep(500 * time.Millisecond)
			c.require("a read outside the window", &c.admin.probe(m, "a", at).Call, check.Failed, check.TooOld)
			c.require("a read before it has caught up", &c.admin.probe(m, "b", at).Call, check.Failed)
		}
		// The same start once more, but with an operator's word for the disk.
		c.onAll(c.machines, c.powerOff)
		mend()
		c.start(m)
		c.trustSoon(m)
		var pinned *check.Read
		for range 20 {
			c.driver.Sleep(500 * time.Millisecond)
			c.require("a read outside the window", &c.admin.probe(m, "a", at).Call, check.Failed, check.TooOld)
			pinned = c.admin.probe(m, "b", at)
		}
		c.require("a read under the pin", &pinned.Call, check.OK)
	})
}

func TestCutOffNodeServesNothingUnderAnExpiredPin(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		m, at := c.at(c.others(c.having([]uint32{c.metaRoute().Leader})...)[0]), c.write("a", "b")
		c.require("the short pin", &c.admin.pin(points("a"), at, 6*time.Second).Call, check.OK)
		c.require("the long pin", &c.admin.pin(points("b"), at, time.Hour).Call, check.OK)
		c.write("a", "b")
		c.driver.Sleep(time.Second)
		// It keeps its neighbours' packets, without which it would give no history at all.
		defer c.loseWhile(func(from, _ string, message any) bool {
			_, asks := message.(*pb.Request)
			return asks && from == m.address
		})()
		c.driver.Sleep(10 * time.Second)
		c.require("a read under the expired pin", &c.admin.probe(m, "a", at).Call, check.Failed, check.TooOld)
		c.require("a read under the other", &c.admin.probe(m, "b", at).Call, check.OK)
	})
}
