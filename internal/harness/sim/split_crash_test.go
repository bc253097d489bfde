package sim

import (
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/eager"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

// The range from "e" to "j" splits at "h", with every kind of record on both sides. A replay of the split, or a reading
// of what it stored, must give each half its share.
func TestRestartJustAfterASplitOfEveryKindOfRecord(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*cluster) (start func()){
		"a power cut":  func(c *cluster) func() { return c.onAll(c.machines, c.powerOff) },
		"a kill":       func(c *cluster) func() { return c.kill(c.replicasOf("f")[0]) },
		"a clean stop": func(c *cluster) func() { return c.onAll(c.machines, c.stopCleanly) },
	} {
		t.Run(name, func(t *testing.T) {
			s := calm(3)
			s.settings.Retention = 30 * time.Second
			play(t, s, func(c *cluster) { c.restartAfterASplit(end) })
		})
	}
}

func (c *cluster) restartAfterASplit(end func(*cluster) func()) {
	sides, both := []string{"f", "i"}, []check.Span{{Start: "e", End: "j"}}
	before := c.write(sides...)
	pin := c.admin.pin(both, before, time.Hour)
	c.require("a pin", &pin.Call, check.OK)
	c.write(sides...)
	c.driver.Sleep(2 * c.settings.Retention) // so that the range stores the pin

	for _, m := range c.machines {
		m.disk.Free.Store(900 << 20) // too little to settle a marker
	}
	c.driver.Sleep(3 * time.Second)
	to := c.write(sides...)
	c.require("a bad write", &c.admin.put("bad", sides...).Call, check.OK)
	c.require("a repair", &c.admin.rewind(rewindOf(both, to, "bad")).Call, check.OK)
	to = c.write("g")
	c.write(sides...)
	c.require("a rewind", &c.admin.rewind(rewindOf(both, to, "")).Call, check.OK)
	c.require("a freeze", &c.admin.freeze(both, eager.Filter{Tags: []string{"bad"}}, time.Hour).Call, check.OK)
	keyed := c.newActor()
	keyed.becomeResender()
	for _, key := range []string{"g", "h"} {
		c.require("a write with an idempotency key", &keyed.put("good", key).Call, check.OK)
	}
	c.loseRequests(func(_ string, req *pb.Request) bool { return req.GetResolve() != nil })
	c.require("a write that leaves a lock", &c.admin.put("good", "a", "g", "h").Call, check.OK)
	held := c.admin.ask(c.replicasOf("f")[0], &pb.Request{Op: &pb.Request_ListRanges{ListRanges: &pb.ListRanges{Span: &pb.Span{Start: []byte("f"), End: []byte("g")}}}})
	if ranges := held.GetRanges().GetRanges(); len(ranges) != 1 || ranges[0].Locks == 0 || ranges[0].Markers == 0 {
		c.fail("scenario", "the range lacks a lock or a marker: %v", held)
	}

	c.eventually("a split", func() error { return c.admin.split("h") })
	c.driver.Sleep(c.world.Spread(time.Microsecond, 50*time.Millisecond))
	end(c)()
	c.network.Divert = nil

	c.succeed(patience, "a read", func() *check.Call { return &c.admin.get(0, "a", "f", "g", "h", "i").Call })
	for _, key := range sides {
		c.require("a frozen write", &c.admin.put("bad", key).Call, check.Frozen)
	}
	for _, sent := range keyed.resender.sent {
		c.require("a write that is sent again", &keyed.sendCopy(sent).Call, check.OK)
	}
	for replica := 1; replica <= 3; replica++ {
		c.require("a scan", &c.admin.scan(c.admin.now(), replica).Call, check.OK)
		c.require("a scan under the pin", &c.admin.read(&check.Read{Query: check.Scan, Spans: both, AsOf: before, Pin: &pin.Pin}, replica).Call, check.OK)
	}
	for _, m := range c.machines {
		m.disk.Free.Store(0)
	}
}
