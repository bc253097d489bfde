package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/consensus"
	"github.com/ebbkv/ebb/internal/pb"
	"github.com/ebbkv/ebb/internal/sim/check"
)

// putLarge writes a value of about a simulated snapshot's piece.
func (a *actor) putLarge(key string) *check.Txn {
	return a.txn(&check.Txn{Then: check.Branch{Writes: []check.Write{{Key: key, Value: a.value() + strings.Repeat("~", 1<<10)}}}})
}

// The range is idle but for one write, which lands while the follower is stopped for a snapshot.
func TestWriteWhileASnapshotIsInstalled(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		follower := c.replicasOf("a")[1]
		c.onRangeMessage(c.routeOf("a").Range.Id, func(m *pb.RangeMessage) bool {
			return consensus.NodeOf(m.To) == follower.id && len(m.Entries) > 0
		})
		c.write("a")
		stop := c.meanwhile(10*time.Millisecond, func(a *actor) { a.putLarge("f") }) // to shorten the log
		if _, to := c.await(10*time.Second, func(r *pb.Request) bool { return r.GetSnapshotChunk().GetLast() }); to != follower {
			c.fail("scenario", "no snapshot went to the follower")
		}
		c.driver.Sleep(5 * time.Millisecond)
		at := c.write("a")
		for range 20 {
			c.driver.Sleep(25 * time.Millisecond)
			c.admin.probe(follower, "a", at)
		}
		stop()
		c.network.Divert = nil
	})
}

// Sending a snapshot takes longer than the writes meanwhile take to fill the log.
func TestSnapshotSlowerThanTheLog(t *testing.T) {
	s := calm(3)
	s.settings.Retention = 3 * time.Second
	play(t, s, func(c *cluster) {
		follower := c.replicasOf("a")[1]
		defer c.meanwhile(30*time.Millisecond, func(a *actor) { a.putLarge("a") })()
		c.during(c.isolate(follower), 4*time.Second)
		defer c.hold(25*time.Millisecond, func(r *pb.Request) bool { return r.GetSnapshotChunk() != nil })()
		c.succeed(20*time.Second, "the follower to catch up", func() *check.Call {
			return &c.admin.probe(follower, "a", c.witness.clock-250_000).Call
		})
	})
}

// One range always answers long after the other has grown tired of its lock.
func TestTransactionWithOneSlowRange(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		c.eventually("three leaders", func() error {
			if leaders := []uint32{c.routeOf("f").Leader, c.routeOf("k").Leader}; slices.Contains(leaders, c.routeOf("a").Leader) {
				return pb.Errorf(pb.Code_UNAVAILABLE, "the anchor's leader is one of %v", leaders)
			}
			return nil
		})
		defer c.hold(700*time.Millisecond, func(r *pb.Request) bool {
			spans := r.GetPrepare().GetLock().GetSpans()
			return len(spans) > 0 && string(spans[0].Start) == "k"
		})()
		c.admin.timeout = 20 * time.Second
		c.require("the transaction", &c.admin.put("", "a", "f", "k").Call, check.OK)
	})
}
